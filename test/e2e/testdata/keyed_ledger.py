"""Gives the results of ledger.py with keyed state, and with one timer for each key."""

import json
import os
import zlib

import furrow

FACTOR = 1  # An update replaces this value.


@furrow.keyed(int)
def add_entry(context, state, message):
    if message.timer or "account" not in state:
        context.set_timer("tick", 0.1)
    if message.timer:
        state.value += 1
        return
    number = int(message.payload.split()[0])
    noise = os.urandom(1)[0]
    account = state.get("account", dict.fromkeys(["numbers", "checksum", "total", "noise_total"], 0))
    account["numbers"] += 1
    account["checksum"] = zlib.crc32(message.payload, account["checksum"])
    account["total"] += number * FACTOR
    account["noise_total"] += noise
    state["account"] = account
    entry = {"number": number, "factor": FACTOR, "noise": noise, "tick_count": state.value, "state": account}
    context.emit(message.key, json.dumps(entry))


add_entry.run()
