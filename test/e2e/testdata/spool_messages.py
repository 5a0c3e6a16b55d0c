"""Spools COUNT messages of SIZE bytes for a benchmark: spool_messages.py PIPELINE ADDRESS COUNT SIZE [single]."""

import os
import sys

from furrow.client import Client

pipeline, address, count, size, *is_single = sys.argv[1:]
payload = os.urandom(int(size))
with Client.from_config() as client, client.open_spool(pipeline, address=address) as spool:
    send_message = spool.spool if is_single else spool.enqueue
    for _ in range(int(count)):
        send_message(payload)
