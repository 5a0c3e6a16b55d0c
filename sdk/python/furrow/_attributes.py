"""The attributes of a state that is saved without its type."""

import contextlib
import copyreg
import dataclasses
import types
from collections.abc import Iterator
from typing import Any

# The pickle methods of these modules save only attributes, items and the default_factory of a defaultdict.
_STANDARD_MODULES = (None, "collections", "dataclasses")


def has_custom_method(state: object, *names: str) -> bool:
    methods = (getattr(type(state), name, None) for name in names)
    return any(getattr(method, "__module__", None) not in _STANDARD_MODULES for method in methods)


def has_custom_reducer(state: object) -> bool:
    names = "__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__"
    return type(state) in copyreg.dispatch_table or has_custom_method(state, *names)


def _iterate_slot_names(state: object) -> Iterator[str]:
    for base in type(state).__mro__:
        if "__slots__" in vars(base):
            yield from (name for name, value in vars(base).items() if isinstance(value, types.MemberDescriptorType))


def is_own_attribute_dict(value: object) -> bool:
    """As after `self.__dict__ = self`."""
    return isinstance(value, dict) and type(value).__dictoffset__ != 0 and vars(value) is value


def read_attributes(state: Any) -> dict[str, Any]:
    """Return the __dict__ of state and its assigned slots, including inherited ones."""
    attributes = {} if is_own_attribute_dict(state) else dict(getattr(state, "__dict__", {}))
    slot_names = list(_iterate_slot_names(state))
    fields = dataclasses.fields(state) if dataclasses.is_dataclass(state) else ()
    for name in [field.name for field in fields if field.name in slot_names] + slot_names:
        with contextlib.suppress(AttributeError):
            attributes[name] = object.__getattribute__(state, name)
    return attributes


def write_attributes(state: Any, attributes: dict[str, Any]) -> None:
    """Restore the result of read_attributes. A __setstate__ receives it in the form that pickle uses."""
    if has_custom_method(state, "__setstate__"):
        slots = {name: attributes.pop(name) for name in _iterate_slot_names(state) if name in attributes}
        state.__setstate__((attributes or None, slots) if slots else attributes)
        return
    for name, value in attributes.items():
        if name in getattr(state, "__dict__", ()):
            vars(state)[name] = value  # A descriptor would convert the value a second time.
        else:
            object.__setattr__(state, name, value)
