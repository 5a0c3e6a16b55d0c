"""One running copy of a task, and the snapshots of its state."""

import dataclasses
import pickle
from collections.abc import Callable
from typing import Any

from furrow._context import START_TIMER, Config, Context, Effects, Step

# Fixed, so that nodes with different Python versions read each other's snapshots.
_PICKLE_PROTOCOL = 5
_IMMUTABLE_TYPES = (int, float, complex, str, bytes, tuple, frozenset, type(None))


class Definition:
    def __init__(self, handler: Callable[..., None], create_state: Callable[[], Any] | None) -> None:
        self.handler = handler
        self.create_state = create_state
        self.start_handler: Callable[..., None] | None = None


class Instance:
    def __init__(self, definition: Definition, config: Config) -> None:
        self._definition = definition
        self._config = config
        self.is_stateless = definition.create_state is None
        self.has_start = definition.start_handler is not None
        self.state = self._create_state()

    def _create_state(self) -> Any:
        if self._definition.create_state is None:
            return None
        state = self._definition.create_state()
        if isinstance(state, _IMMUTABLE_TYPES):
            raise TypeError(f"a handler cannot modify a state of type {type(state).__name__}: use a dict or dataclass")
        return state

    def run_step(self, step: Step) -> Effects:
        effects = Effects()
        context = Context(self._config, step, effects)
        arguments = (context,) if self.is_stateless else (context, self.state)
        if step.message.timer != START_TIMER:
            self._definition.handler(*arguments, step.message)
        elif self._definition.start_handler is not None:
            self._definition.start_handler(*arguments)
        return effects

    def take_snapshot(self) -> bytes:
        """Save a dict or dataclass without its type, which a later version of the code may rename or extend."""
        if dataclasses.is_dataclass(self.state):
            names = getattr(self.state, "__dict__", None) or [field.name for field in dataclasses.fields(self.state)]
            saved: Any = {name: getattr(self.state, name) for name in names}
        else:
            saved = dict(self.state) if _is_plain_dict(self.state) else self.state
        return pickle.dumps(saved, _PICKLE_PROTOCOL)

    def restore_snapshot(self, snapshot: bytes) -> None:
        saved, state = pickle.loads(snapshot), self._create_state()
        if isinstance(saved, dict) and dataclasses.is_dataclass(state):
            for name, value in saved.items():
                object.__setattr__(state, name, value)
        elif type(saved) is dict and isinstance(state, dict):
            state.clear()
            state.update(saved)
        elif isinstance(saved, type(state)):
            state = saved
        else:
            raise TypeError(f"the snapshot holds a {type(saved).__name__}; expected {type(state).__name__}")
        self.state = state


def _is_plain_dict(state: object) -> bool:
    return isinstance(state, dict) and not getattr(state, "__dict__", None)
