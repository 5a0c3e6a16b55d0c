"""Prints and acknowledges argv[3] results of pipeline argv[1] as the consumer argv[2], as JSON lines."""

import json
import sys

from furrow.client import Client

with Client.from_config() as client:
    consumer, remaining_count = client.create_consumer(sys.argv[1], sys.argv[2]), int(sys.argv[3])
    while remaining_count and (results := consumer.fetch(min(remaining_count, 300), wait_seconds=60)):
        for result in results:
            print(json.dumps({"stage": result.stage, "key": result.key, "payload": result.payload.decode()}))
        consumer.acknowledge(results)
        remaining_count -= len(results)
