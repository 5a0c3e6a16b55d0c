"""Publishes the KEY,PAYLOAD lines of the file argv[1] as the producer camera, and prints argv[2] results."""

import sys
from pathlib import Path

from furrow.client import Client

with Client.from_config() as client:
    with client.open_producer("backlog", "camera") as producer:
        producer.publish_all(line.split(",") for line in Path(sys.argv[1]).read_text().splitlines())
    consumer, remaining_count = client.create_consumer("backlog", "test"), int(sys.argv[2])
    while remaining_count and (results := consumer.fetch(min(remaining_count, 1000), wait_seconds=60)):
        print(*(result.payload.decode() for result in results), sep="\n")
        consumer.acknowledge(results)
        remaining_count -= len(results)
