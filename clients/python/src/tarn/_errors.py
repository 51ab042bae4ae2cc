class TarnError(Exception):
    """A call failed. Unless it is an OutcomeUnknownError, nothing was written."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class OutcomeUnknownError(TarnError):
    """Each write of the call may or may not have been saved."""
