"""The counting stage with state_bytes of additional state. The argument is "stateful" or "keyed"."""

import sys
from dataclasses import dataclass, field

import furrow

ENTRY_BYTES = 4 << 10
ENTRIES_PER_INPUT = 16


@dataclass
class State:
    counts: dict[str, int] = field(default_factory=dict)
    entries: list[bytes] = field(default_factory=list)


def get_state_bytes(context: furrow.Context) -> int:
    return int(context.config.settings["state_bytes"])


@furrow.stateful(State)
def count_stateful(context: furrow.Context, state: State, message: furrow.Message) -> None:
    if not state.entries:
        state.entries = [bytes(ENTRY_BYTES) for _ in range(get_state_bytes(context) // ENTRY_BYTES)]
    count = state.counts[message.key] = state.counts.get(message.key, 0) + 1
    context.emit(message.key, b"%d %s" % (count, message.payload))


@furrow.keyed(int)
def count_keyed(context: furrow.Context, state: furrow.KeyedState[int], message: furrow.Message) -> None:
    state.value += 1
    if int.from_bytes(message.payload[:8], "big") < get_state_bytes(context) // (ENTRY_BYTES * ENTRIES_PER_INPUT):
        for index in range(ENTRIES_PER_INPUT):
            state[f"{state.value}/{index}"] = bytes(ENTRY_BYTES)
    context.emit(message.key, b"%d %s" % (state.value, message.payload))


if __name__ == "__main__":
    (count_keyed if sys.argv[1] == "keyed" else count_stateful).run()
