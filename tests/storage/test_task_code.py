import os
import py_compile
import struct
from importlib.machinery import SourceFileLoader
from pathlib import Path

import pytest

from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.task import load_task
from cutlayer.storage.task_code import TaskCode, read_task_files


def test_a_file_name_that_is_not_utf_8_is_named_in_an_error(tmp_path):
    (tmp_path / "résumé.txt").touch()
    assert read_task_files(tmp_path) == {"résumé.txt": b""}
    (tmp_path / os.fsdecode("café.txt".encode("cp1252"))).touch()
    with pytest.raises(ConfigurationError, match=r"caf.*not UTF-8"):
        read_task_files(tmp_path)


def test_damaged_bytecode_of_an_intact_copy_is_not_run(tmp_path):
    (tmp_path / "task").mkdir()
    (tmp_path / "task/tail.py").write_text("SCALE = 0.125\n")
    code = TaskCode(load_task(), tmp_path / "task", tmp_path / "data")
    code.write_copy()
    source_file = str(code.directory / "tail.py")
    bytecode_file = Path(py_compile.compile(source_file))
    content = bytecode_file.read_bytes()
    bytecode_file.write_bytes(content.replace(struct.pack("<d", 0.125), struct.pack("<d", -0.125)))
    loader = SourceFileLoader("tail", source_file)
    assert -0.125 in loader.get_code("tail").co_consts
    code.write_copy()
    assert 0.125 in loader.get_code("tail").co_consts
