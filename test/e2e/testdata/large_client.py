"""Usage: large_client.py publish|spool|consume PIPELINE PATH COUNT ADDRESS. Each message is the content of PATH."""

import sys
from pathlib import Path

from furrow.client import Client

operation, pipeline, path, count_text, address = sys.argv[1:]
payload, count, client = Path(path).read_bytes(), int(count_text), Client.from_config()
if operation == "publish":
    with client.open_producer(pipeline) as producer:
        producer.publish_all([("", payload)] * count)
elif operation == "spool":
    with client.open_spool(pipeline, address=address) as spool:
        spool.spool_all([("", payload)] * count)
else:
    consumer = client.create_consumer(pipeline, "reader")
    while count > 0:
        results = consumer.fetch(min(count, 100), wait_seconds=10)
        if any(result.payload != payload for result in results):
            sys.exit("a result differs from its message")
        consumer.acknowledge(results)
        count -= len(results)
