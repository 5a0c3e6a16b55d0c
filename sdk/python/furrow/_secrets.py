"""Keeps the secrets of a stage out of recorded errors, which the node must log exactly as the task has seen them."""

import base64
import json
import os
from urllib.parse import quote, quote_plus

_KEYS_VARIABLE = "FURROW_TASK_SECRETS"
_PLACEHOLDER = "[secret]"
_MIN_PART_BYTES = 8


def _list_forms() -> list[str]:
    """Return each value in its common encodings, and its long lines, the longest first."""
    forms: set[str] = set()
    for key in os.environ.get(_KEYS_VARIABLE, "").split(","):
        if value := os.environ.get(key, "").strip():
            encoded = os.fsencode(value)
            forms |= {value, repr(value)[1:-1], repr(encoded)[2:-1], json.dumps(value)[1:-1]}
            forms |= {quote(encoded), quote(encoded, safe=""), quote_plus(encoded)}
            for original in encoded, os.fsencode(os.environ[key]):
                forms.add(base64.b64encode(original).decode().rstrip("="))
            parts = [line.strip() for line in value.split("\n")]
            if len(words := value.split()) == 2:  # As in "Bearer TOKEN".
                parts.append(words[1])
            forms |= {part for part in parts if len(os.fsencode(part)) >= _MIN_PART_BYTES}
    return sorted(forms, key=lambda form: (-len(form), form))


_FORMS = _list_forms()  # The task may delete its variables later.


def redact_text(text: str) -> str:
    for form in _FORMS:
        text = text.replace(form, _PLACEHOLDER)
    return text
