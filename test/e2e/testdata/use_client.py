"""Uses the cluster of the dev directory argv[1], and disables the node that it is connected to, twice."""

import json
import os
import signal
import sys
import unittest
from pathlib import Path

from furrow.client import Client, FurrowError

directory = Path(sys.argv[1])
pids = {node["api_address"]: node["pid"] for node in json.loads((directory / "cluster.json").read_text())["nodes"]}
check = unittest.TestCase()
messages = [("é" * (index % 40), bytes([index % 256]) * index) for index in range(300)]

with Client.from_config(directory / "client.yaml") as client:
    with client.open_producer("spread", "camera") as producer:
        producer.publish_all(messages[:100])
    with client.open_producer("spread", "camera") as producer:
        producer.publish_all(messages[:200])
        os.kill(pids[client._connection._addresses[0]], signal.SIGKILL)
        producer.publish_all(messages[200:])
    for other_messages in (messages[::-1], messages[:5]):
        with (
            check.assertRaisesRegex(FurrowError, "^PRODUCER_MISMATCH"),
            client.open_producer("spread", "camera") as run,
        ):
            run.publish_all(other_messages)
    with client.open_producer("spread") as producer:
        producer.publish("anonymous")
    with check.assertRaisesRegex(FurrowError, '^NOT_FOUND: pipeline "absent"'):
        client.create_consumer("absent", "reader").fetch()

    consumer, received = client.create_consumer("spread", "reader"), []
    paused_pid = pids[client._connection._addresses[0]]
    os.kill(paused_pid, signal.SIGSTOP)
    try:
        while len(received) <= len(messages):
            results = consumer.fetch(wait_seconds=60)
            check.assertTrue(results)
            received += [(result.key, result.payload) for result in results]
            consumer.acknowledge(results)
        check.assertEqual([], consumer.fetch())
    finally:
        os.kill(paused_pid, signal.SIGCONT)
    check.assertCountEqual([*messages, ("", b"anonymous")], received)

    late_consumer = client.create_consumer("spread", "late")
    with check.assertWarnsRegex(UserWarning, "^consumer 'late' missed 301 results"):
        check.assertEqual([], late_consumer.fetch())
    check.assertEqual(301, late_consumer.missed_count)
