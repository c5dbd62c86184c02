"""Writes the history as TensorBoard event files."""

import contextlib
import io
import re
from pathlib import Path

import xxhash

from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.quality import HistoryReply, Series

EVENT_FILE_NAME = "events.out.tfevents.cutlayer"


def write_event_files(history: HistoryReply, output_directory: Path) -> None:
    """Write one run for the network and one for each client. A step is a Unix second.

    The files of an earlier call are deleted, so that a client that has left does not remain.
    """
    runs = {Path("network"): history.network} | {
        Path("clients", _format_run_name(name)): series for name, series in history.clients.items()
    }
    contents = {run: _encode_events(series) for run, series in runs.items() if series}
    for path in list(output_directory.glob(f"clients/*/{EVENT_FILE_NAME}")):
        path.unlink()
        with contextlib.suppress(OSError):
            path.parent.rmdir()
    for run, content in contents.items():
        (output_directory / run).mkdir(parents=True, exist_ok=True)
        (output_directory / run / EVENT_FILE_NAME).write_bytes(content)


def _encode_events(series: dict[str, Series]) -> bytes:
    try:
        from tensorboard.compat.proto.event_pb2 import Event
        from tensorboard.summary.writer.record_writer import RecordWriter
    except ImportError:
        raise ConfigurationError(
            'TensorBoard is not installed; run `pip install "cutlayer[tensorboard]"`'
        ) from None
    points = sorted((time, tag, value) for tag, each in series.items() for time, value in each)
    writer = RecordWriter(output := io.BytesIO())
    writer.write(Event(wall_time=points[0][0], file_version="brain.Event:2").SerializeToString())
    for time, tag, value in points:
        event = Event(wall_time=time, step=int(time))
        event.summary.value.add(tag=tag, simple_value=value)
        writer.write(event.SerializeToString())
    return output.getvalue()


def _format_run_name(name: str) -> str:
    """Return a directory name that differs for each client, also where letter case is ignored."""
    safe_name = re.sub(r"[^\w-]", "_", name)[:48]
    return (
        name
        if re.fullmatch("[a-z0-9_-]+", name)
        else f"{safe_name}.{xxhash.xxh32_hexdigest(name.encode())}"
    )
