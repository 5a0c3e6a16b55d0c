"""Usage: small_client.py publish|spool|consume PIPELINE PAYLOAD COUNT ADDRESS. The messages have 1,000 keys."""

import sys

from furrow.client import Client

operation, pipeline, text, count_text, address = sys.argv[1:]
payload, count, client = text.encode(), int(count_text), Client.from_config()
messages = ((f"plot-{index % 1000}", payload) for index in range(count))
if operation == "publish":
    with client.open_producer(pipeline) as producer:
        producer.publish_all(messages)
elif operation == "spool":
    with client.open_spool(pipeline, address=address) as spool:
        spool.spool_all(messages)
else:
    consumer = client.create_consumer(pipeline, "reader")
    while count > 0:
        results = consumer.fetch(wait_seconds=10)
        if not results or any(result.payload != payload for result in results):
            sys.exit("a result is missing, or differs from its message")
        consumer.acknowledge(results)
        count -= len(results)
