"""Like the stock handler count, with keyed state. A payload +NAME or -NAME also adds or deletes an entry."""

import furrow


@furrow.keyed(int)
def count(context, state, message):
    state.value += 1
    text = message.payload.decode()
    if text[0] == "+":
        state[text[1:]] = state.value
    elif text[0] == "-":
        del state[text[1:]]
        text = str(dict(state))
    context.emit(message.key, f"{state.value} {text}")


count.run()
