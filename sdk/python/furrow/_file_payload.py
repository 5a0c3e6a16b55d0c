"""A payload that stays in its file until it is sent."""

import os
from pathlib import Path

from furrow._error import FurrowError

# An earlier attempt may have stored the message, so it can neither be dropped nor replaced.
_REMEDY = "flush cannot send it, so open the producer or the spool again"


def _identify_content(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_ino, status.st_size, status.st_mtime_ns


class FilePayload:
    """Has a length and slices, like bytes. Each slice opens the file, so pending messages need no descriptors."""

    def __init__(self, path: Path) -> None:
        self._path = path.absolute()
        self._status = self._path.stat()

    def __len__(self) -> int:
        return self._status.st_size

    def __getitem__(self, selected: slice) -> bytes:
        start, end, _ = selected.indices(len(self))
        try:
            with self._path.open("rb") as file:
                file.seek(start)
                data, status = file.read(end - start), os.fstat(file.fileno())
        except OSError as error:
            raise FurrowError("INVALID_ARGUMENT", f"read the payload: {error}; without the file, {_REMEDY}") from error
        if _identify_content(status) != _identify_content(self._status):
            cause = f"file {self._path} has changed while it was being published"
            raise FurrowError("INVALID_ARGUMENT", f"{cause}; {_REMEDY}")
        return data
