"""Carries the record of the trained patients and epochs along with a head from `--head-weights`."""

from pathlib import Path

import msgspec

from cutlayer.client.state import StateDirectory
from cutlayer.clinic.checkpoint import CheckpointStore, HeadOrigin
from cutlayer.clinic.scans.training_record import TrainingRecord
from cutlayer.clinic.tensor_file import decode_tensor_file, is_tensor_file
from cutlayer.model.safetensors_file import read_safetensors
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.public_files import compute_file_digest


class _TrainedIdsHeader(msgspec.Struct, frozen=True):
    """A model file has `trained_ids`, a kept head has `model`, and a checkpoint has neither."""

    trained_ids: frozenset[int] | None = None
    model: "_TrainedIdsHeader | None" = None


def import_head_record(state_directory: Path, head_weights: Path | None) -> None:
    """Store the origin of a new head. For a trained head, only complete an unknown origin."""
    store = CheckpointStore(state_directory)
    with store.lock():
        stored = store.read_origin()
        if store.read_checkpoint() and not (
            head_weights and stored.unknown_digest == _compute_digest(head_weights)
        ):
            return
        origin = _import_origin(state_directory, head_weights) if head_weights else HeadOrigin()
        # An earlier head has trained the tail too, so its IDs stay.
        origin = HeadOrigin(
            origin.trained_ids | stored.trained_ids,
            origin.is_incomplete or stored.is_incomplete,
            origin.unknown_digest,
        )
        if origin != stored:
            store.save_origin(origin)


def import_schedule(state_directory: Path, head_weights: Path, session: SessionReply) -> None:
    """Give a new state directory the schedule of `head_weights`, if it planned this ledger."""
    source = StateDirectory(head_weights.resolve().parent.parent)
    if not _is_same_client(source, state_directory) or source.direct_steps_file.exists():
        return
    store = CheckpointStore(state_directory)
    with store.lock():
        if (
            store.read_schedule() is None
            and (schedule := CheckpointStore(source.path).read_schedule())
            and schedule.known_ids <= store.read_origin().trained_ids
            and schedule.recovery_number == session.recovery_number
            and 0 < session.sample_count <= (schedule.max_sample_count or 0)
        ):
            store.save_schedule(schedule)


def _is_same_client(source: StateDirectory, state_directory: Path) -> bool:
    try:
        configs = source.read_config(), StateDirectory(state_directory).read_config()
    except (CutlayerError, OSError):
        return False
    return len({(config.name, config.server_ca_fingerprint) for config in configs}) == 1


def _import_origin(state_directory: Path, path: Path) -> HeadOrigin:
    if not is_tensor_file(file := read_safetensors(path)):
        return HeadOrigin()  # A plain state dict, like the task's own weights, is pretrained.
    header = decode_tensor_file(file, _TrainedIdsHeader)[0]
    trained_ids = (header.model or header).trained_ids
    directory = path.resolve().parent
    source = CheckpointStore(directory.parent)
    # A model file is not part of a state directory, even if it lies in one.
    is_state_file = header.trained_ids is None and directory.name in ("training", "releases")
    if is_state_file and source.read_schedule():
        TrainingRecord(state_directory).import_record(directory.parent)
        return HeadOrigin(
            source.read_trained_ids().union(trained_ids or ()),
            source.is_record_incomplete(),
            source.read_origin().unknown_digest,
        )
    if trained_ids is None:
        return HeadOrigin(unknown_digest=compute_file_digest(file.content))
    return HeadOrigin(trained_ids, is_incomplete=True)


def _compute_digest(path: Path) -> str:
    return compute_file_digest(path.read_bytes())
