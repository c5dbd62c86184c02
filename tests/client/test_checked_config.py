"""No flipped bit in a state directory's JSON files changes what the client reads."""

import contextlib
import types

import msgspec
import pytest

from cutlayer.client.releases import PinnedRelease, PinStore
from cutlayer.client.state import ClientConfig, DirectSteps, StateDirectory
from cutlayer.protocol.errors import ConfigurationError, FormatVersionError
from cutlayer.protocol.records import InputScaling, ServerAddress
from cutlayer.protocol.releases import Release
from cutlayer.protocol.task import TaskSettings


def write_client_config(state):
    config = ClientConfig(
        name="north",
        server_ca_fingerprint="ab",
        invitation_digest="cd",
        servers=(ServerAddress("127.0.0.1", 7000),),
        has_left=True,
    )
    state.write_config(config)
    return config, state.read_config


def write_direct_steps(state):
    steps = DirectSteps(first_sample_count=1 << 62, first_step_id=1 << 62, boot_time=1.8e9 + 0.25)
    for index in range(100):
        steps = steps.add_step(1 << 62, bytes([index] * 16), 1 << 55)
    state.write_direct_steps(steps)
    assert state.direct_steps_file.stat().st_size == 512
    return steps, state.read_direct_steps


def write_pin(state):
    release = Release("first", 64 * "a", 100, 5, 7, 56, 1.8e9, True, "request")
    pinned = PinnedRelease(
        release=release,
        task=TaskSettings("unused:tail", (2,), class_count=2),
        label_counts=(120, 35),
        input_scaling=InputScaling(0.25),
    )
    store, session = PinStore(state.path), types.SimpleNamespace(releases=[release])
    store.save_pin(pinned, session)
    return pinned, lambda: store.pin_release(session, release, allow_later_steps=False)


@pytest.mark.parametrize("write_file", [write_client_config, write_direct_steps, write_pin])
def test_flipped_bit_is_refused_or_changes_nothing(tmp_path, write_file):
    expected, read_file = write_file(StateDirectory(tmp_path))
    (path,) = tmp_path.rglob("*.json")
    content = path.read_bytes()
    assert read_file() == expected
    with path.open("r+b", buffering=0) as file:
        for bit_index in range(8 * len(content)):
            damaged = bytearray(content)
            damaged[bit_index // 8] ^= 1 << bit_index % 8
            file.seek(0)
            file.write(damaged)
            with contextlib.suppress(ConfigurationError, FormatVersionError):
                assert read_file() == expected
    path.write_bytes(msgspec.json.encode(expected))  # Release 0.5.0 wrote no checksum.
    assert read_file() == expected
