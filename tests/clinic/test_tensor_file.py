"""A clinic's stored files under damage and concurrent replacement."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import msgspec
import safetensors.torch
import torch

from cutlayer.clinic.tensor_file import read_tensor_file, write_tensor_file
from cutlayer.protocol.errors import ConfigurationError


class PaddedHeader(msgspec.Struct):
    value: int
    padding: str = ""


def test_no_flipped_bit_changes_what_is_read(tmp_path):
    path = tmp_path / "head"
    tensors = {
        "matrix": torch.arange(6.0).reshape(2, 3),
        "half": torch.ones(2, dtype=torch.bfloat16),
        "scalar": torch.tensor(7),
        "mask": torch.tensor([True, False]),
        "empty": torch.zeros(0, 2),
    }
    write_tensor_file(path, PaddedHeader(6), {"head": tensors})
    content = path.read_bytes()
    assert read_tensor_file(path, PaddedHeader)[0] == PaddedHeader(6)
    for bit_index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        with path.open("r+b") as file:
            file.write(damaged)
        with contextlib.suppress(ConfigurationError):
            header, sections = read_tensor_file(path, PaddedHeader)
            assert header == PaddedHeader(6)
            torch.testing.assert_close(sections, {"head": tensors}, rtol=0, atol=0)


def test_file_of_release_0_5_0_without_a_checksum_opens(tmp_path):
    metadata = {"format_version": "1", "header": '{"value":6}'}
    safetensors.torch.save_file({"head/weight": torch.ones(2)}, tmp_path / "head", metadata)
    header, sections = read_tensor_file(tmp_path / "head", PaddedHeader)
    assert (header.value, sections["head"]["weight"].tolist()) == (6, [1, 1])


def test_reader_gets_the_header_and_the_tensors_of_one_write(tmp_path):
    path = tmp_path / "head"

    def write_files(values):
        for value in values:
            header = PaddedHeader(value, " " * (value % 2 * 64))
            write_tensor_file(path, header, {"head": {"weight": torch.full([64], value)}})

    write_files([0])
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_files, range(1, 200))
        while not writer.done():
            header, sections = read_tensor_file(path, PaddedHeader)
            assert sections["head"]["weight"].tolist() == [header.value] * 64
        writer.result()
