"""A keyed task whose start step appends its partition to the value of the empty key."""

import furrow


@furrow.keyed(str)
def append(context, state, message):
    state.value += message.payload.decode()
    context.emit("", state.value)


@append.on_start
def start(context, state):
    state.value = ""  # Must not replace a moved value.
    state.value += str(context.config.partition)
    context.emit("", state.value)


append.run()
