"""A task with a batch function. batch_test.go has the same task in Go."""

import furrow


@furrow.stateful(dict)
def emit_result(context, state, message):
    context.emit("", context.batch_result or message.timer)


@emit_result.on_batch(max_size=3, max_wait_seconds=0.25)
def describe_batch(messages):
    keys = [message.key for message in messages]
    if "short" in keys:
        return keys[1:]
    errors = {"fail": ValueError("bad tile"), "retry": furrow.Retry("no route")}
    return [errors.get(key, f"{key}/{len(keys)}") for key in keys]


emit_result.run()
