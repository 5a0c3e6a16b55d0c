"""A reader of client.yaml. It accepts top-level keys whose values are scalars, literal blocks or lists of scalars."""

import re
from pathlib import Path

_REQUIRED_KEYS = ("addresses", "token", "authority")
_KEYS = (*_REQUIRED_KEYS, "disable_discovery")


def read_config_file(path: Path) -> dict[str, list[str]]:
    """Return the elements or lines of each key's value."""
    values: dict[str, list[str]] = {}
    key = ""
    for number, raw_line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        line = re.sub(r"(^|\s)#.*", "", raw_line).rstrip()
        if line in ("", "---"):
            continue
        if match := re.fullmatch(r"(\w+):\s*(?:\|[-+]?)?(.*)", line):
            key, line = match.groups()
        if key not in _KEYS:
            raise ValueError(f"{path}, line {number}: expected one of the keys {', '.join(_KEYS)}")
        text = line.strip().removeprefix("- ")
        elements = text[1:-1].split(",") if text.startswith("[") and text.endswith("]") else [text]
        values.setdefault(key, []).extend(element.strip(" '\"") for element in elements if element.strip())
    for key in _REQUIRED_KEYS:
        if not values.get(key):
            raise ValueError(f"{path} has no value for the key {key}")
    return values
