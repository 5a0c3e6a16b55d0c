"""The error of the client."""


class FurrowError(Exception):
    """An error with a stable code, such as NOT_FOUND."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code, self.message = code, message
