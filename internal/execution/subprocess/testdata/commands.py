"""A task that executes the key of each message as a command. backend_test.go has the same task in Go."""

import os
import time

import furrow

committed = []


@furrow.stateful(dict)
def execute_command(context, state, message):
    state["count"] = state.get("count", 0) + 1
    if message.key == "fail":
        raise ValueError("bad tile")
    if message.key == "crash":
        os.write(2, b"panic: bad pointer\n")
        os._exit(2)
    if message.key in ("allocate", "hang"):
        state["ballast"] = b"x" * (200 << 20 if message.key == "allocate" else 0)
        time.sleep(3600)
    if message.key == "retry":
        raise furrow.Retry("no route", delay_seconds=1.5)
    if message.key == "commit":
        context.on_commit(lambda: committed.append(message.payload))
    if message.key == "failing callback":
        context.on_commit(lambda: int("bad callback"))
    if message.key == "committed":
        context.emit("", b"".join(committed))
    if message.key == "effects":
        recorded = context.record(lambda: message.payload).decode()
        setting = context.config.settings["crop"]
        context.emit("", f"{recorded} {context.now().timestamp():.0f} {context.epoch} {setting}", stage="next")
        context.set_timer("window", 1.5)
        context.cancel_timer("old")
    context.emit(message.key, str(state["count"]))


execute_command.run()
