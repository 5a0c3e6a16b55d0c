"""Like the stock handler count. With the config value faults, some payloads make it fail."""

import ctypes
import time
from collections import Counter

import furrow


@furrow.stateful(Counter)
def count(context, counts, message):
    counts[message.key] += 1
    if "faults" in context.config.settings:
        print("received", message.payload.decode())
        if message.payload == b"raise":
            raise ValueError("bad tile")
        if message.payload == b"crash":
            ctypes.string_at(0)
        if message.payload in (b"allocate", b"hang"):
            counts["ballast"] = b"x" * (200 << 20 if message.payload == b"allocate" else 0)
            time.sleep(3600)
    context.emit(message.key, b"%d %s" % (counts[message.key], message.payload))


count.run()
