"""Adds up the number that starts each payload, per key. Each result has the step's operands and the key's state."""

import json
import os
import zlib
from dataclasses import dataclass, field

import furrow

FACTOR = 1  # An update replaces this value.


@dataclass
class Account:
    numbers: set[int] = field(default_factory=set)
    checksum: int = 0
    total: int = 0
    noise_total: int = 0


@dataclass
class Ledger:
    accounts: dict[str, Account] = field(default_factory=dict)
    tick_count: int = 0


@furrow.stateful(Ledger)
def add_entry(context, ledger, message):
    if message.timer:
        ledger.tick_count += 1
        schedule_tick(context, ledger)
        return
    number = int(message.payload.split()[0])
    noise = context.rand().randrange(1000) + context.record(lambda: os.urandom(1))[0]
    account = ledger.accounts.setdefault(message.key, Account())
    account.numbers.add(number)
    account.checksum = zlib.crc32(message.payload, account.checksum)
    account.total += number * FACTOR
    account.noise_total += noise
    state = {**vars(account), "numbers": len(account.numbers)}
    entry = {"number": number, "factor": FACTOR, "noise": noise, "tick_count": ledger.tick_count, "state": state}
    context.emit(message.key, json.dumps(entry))


@add_entry.on_start
def schedule_tick(context, ledger):
    context.set_timer("tick", 0.1)


add_entry.run()
