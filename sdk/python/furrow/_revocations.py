"""The nodes to which a client sends nothing, although their certificates are still valid."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any


def _get_common_name(certificate: Any, field: str) -> str:
    return str(dict(attributes[0] for attributes in certificate[field])["commonName"])


class RevocationList:
    """Each line of the file is AUTHORITY/NODE. The Go client uses the same file."""

    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._entries = set(path.read_text(errors="replace").splitlines() if path and path.exists() else ())

    def add_names(self, names: Iterable[str], peer_certificate: Any) -> None:
        added = {f"{_get_common_name(peer_certificate, 'issuer')}/{name}" for name in names} - self._entries
        self._entries |= added
        if added and self._path:
            with suppress(OSError), self._path.open("a") as file:  # The directory may be read-only.
                # The first line is empty, because a power cut may have left the last one incomplete.
                file.writelines(f"{entry}\n" for entry in ["", *sorted(added)])

    def verify_peer(self, certificate: Any) -> None:
        name = _get_common_name(certificate, "subject")
        if f"{_get_common_name(certificate, 'issuer')}/{name}" in self._entries:
            raise ConnectionError(f'node "{name}" is revoked')
