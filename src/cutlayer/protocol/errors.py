"""The typed errors, and their form on the wire."""

from typing import ClassVar

import msgspec


class CutlayerError(Exception):
    """Base class of every error that cutlayer raises.

    Of the steps that `submit_step` has returned, `unapplied_step_ids` were certainly not applied,
    and `unknown_step_ids` may have been or may still be.
    """

    code: ClassVar[str] = "error"
    http_status: ClassVar[int] = 500
    unapplied_step_ids: tuple[int, ...] = ()
    unknown_step_ids: tuple[int, ...] = ()


class UnavailableError(CutlayerError):
    """The request was certainly not applied. It is safe to send again."""

    code = "unavailable"
    http_status = 503


class OutcomeUnknownError(CutlayerError):
    """The request may have been applied. Send the same request again."""

    code = "outcome_unknown"
    http_status = 504


class StepExpiredError(OutcomeUnknownError):
    """The step ID was used so long ago that its payload is unknown. A resend cannot help."""

    code = "step_expired"
    http_status = 410


class InvalidRequestError(CutlayerError):
    """The request is malformed or names something that does not exist. Nothing changed."""

    code = "invalid_request"
    http_status = 400


class InvalidBatchError(InvalidRequestError):
    """The batch does not fit the task. It used up no step ID."""

    code = "invalid_batch"


class BatchTooLargeError(InvalidBatchError):
    """The batch exceeds `max_batch_size`."""

    code = "batch_too_large"
    http_status = 413


class StepConflictError(CutlayerError):
    """The step ID was already used for another payload."""

    code = "step_conflict"
    http_status = 409


class StepGapError(InvalidBatchError, StepConflictError):
    """The step ID is more than one past the client's last step."""

    code = "step_gap"
    http_status = 409


class AmbiguousStepError(CutlayerError):
    """A batch without a step ID may resend step `step_id` or be a new step. It was not sent."""

    code = "ambiguous_step"
    http_status = 409
    step_id = 0


class AuthenticationError(CutlayerError):
    """The certificate or invitation is not accepted, or the client is not active."""

    code = "authentication"
    http_status = 403


class FormatVersionError(CutlayerError):
    """A request or a stored file has a format version that this release does not read."""

    code = "format_version"
    http_status = 400


class ConfigurationError(CutlayerError):
    """A task file, a directory or an option is invalid."""

    code = "configuration"
    http_status = 400


class ErrorReply(msgspec.Struct, frozen=True):
    """An error as a JSON body or a stream frame."""

    code: str
    message: str

    @classmethod
    def from_error(cls, error: CutlayerError) -> "ErrorReply":
        return cls(error.code, str(error))

    def to_error(self) -> CutlayerError:
        return _ERRORS_BY_CODE.get(self.code, CutlayerError)(self.message)


_ERRORS_BY_CODE = {
    error.code: error
    for error in list(globals().values())
    if isinstance(error, type) and issubclass(error, CutlayerError)
}
