from ._types import Trace


class TarnError(Exception):
    """A call failed. Unless it is an OutcomeUnknownError, nothing was written."""

    def __init__(self, code: str, message: str, trace: Trace | None = None) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.trace = trace

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class OutcomeUnknownError(TarnError):
    """Each write of the call may or may not have been saved."""
