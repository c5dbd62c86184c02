"""Split learning with private heads and one shared, replicated tail."""

import importlib
from typing import TYPE_CHECKING

from cutlayer.protocol.cache_records import ErasureReport
from cutlayer.protocol.errors import (
    AmbiguousStepError,
    AuthenticationError,
    BatchTooLargeError,
    ConfigurationError,
    CutlayerError,
    FormatVersionError,
    InvalidBatchError,
    InvalidRequestError,
    OutcomeUnknownError,
    StepConflictError,
    StepExpiredError,
    StepGapError,
    UnavailableError,
)

if TYPE_CHECKING:
    from cutlayer.admin.client import Admin, AsyncAdmin
    from cutlayer.client.async_client import AsyncClient
    from cutlayer.client.client import Client
    from cutlayer.client.steps.pending_step import PendingStep, StepResult
    from cutlayer.clinic.trainer import Trainer
    from cutlayer.clinic.whitened_muon import WhitenedMuon

__all__ = [
    "Admin",
    "AmbiguousStepError",
    "AsyncAdmin",
    "AsyncClient",
    "AuthenticationError",
    "BatchTooLargeError",
    "Client",
    "ConfigurationError",
    "CutlayerError",
    "ErasureReport",
    "FormatVersionError",
    "InvalidBatchError",
    "InvalidRequestError",
    "OutcomeUnknownError",
    "PendingStep",
    "StepConflictError",
    "StepExpiredError",
    "StepGapError",
    "StepResult",
    "Trainer",
    "UnavailableError",
    "WhitenedMuon",
]

# Imported on first use, so that the admin commands start without torch.
_MODULES_BY_NAME = {
    "Admin": "admin.client",
    "AsyncAdmin": "admin.client",
    "AsyncClient": "client.async_client",
    "Client": "client.client",
    "PendingStep": "client.steps.pending_step",
    "StepResult": "client.steps.pending_step",
    "Trainer": "clinic.trainer",
    "WhitenedMuon": "clinic.whitened_muon",
}


def __getattr__(name: str) -> object:
    if name not in _MODULES_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"cutlayer.{_MODULES_BY_NAME[name]}"), name)
