"""Runs one producer or consumer. argv[1] configures it, and each line of standard input is one call, in JSON."""

import base64
import json
import sys
from contextlib import ExitStack

from furrow.client import Client, FurrowError, Result


def decode_message(message):
    key = base64.b64decode(message["Key"] or "").decode("utf-8", "surrogateescape")
    return key, base64.b64decode(message["Payload"] or "")


def encode_result(result):
    key, payload = result.key.encode("utf-8", "surrogateescape"), result.payload
    return {**result._asdict(), "key": base64.b64encode(key).decode(), "payload": base64.b64encode(payload).decode()}


class Driver:
    def __init__(self, config):
        self.config, self.producer_block = config, ExitStack()
        self.client = Client(config["Addresses"], config["Token"], config["Authority"], use_discovery=False)
        self.consumer = self.client.create_consumer(
            config["Pipeline"], config["Name"], dead_letters=config["DeadLetters"]
        )

    def open_producer(self, _):
        block = self.client.open_producer(self.config["Pipeline"], self.config["Name"], append=self.config["Append"])
        self.producer = self.producer_block.enter_context(block)
        self.send_all = self.producer.publish_all

    def open_spool(self, _):
        block = self.client.open_spool(
            self.config["Pipeline"],
            self.config["Name"],
            append=self.config["Append"],
            address=self.config["Addresses"][0],
            min_spooled_count=self.config["MinSpooledCount"],
        )
        self.send_all = self.producer_block.enter_context(block).spool_all

    def publish_messages(self, messages):
        self.send_all(map(decode_message, messages))

    def close_producer(self, _):
        self.producer_block.close()

    def get_unconfirmed(self, _):
        return [{"id": str(self.producer.is_unconfirmed)}]

    def fetch_results(self, count):
        return [encode_result(result) for result in self.consumer.fetch(count, wait_seconds=1)]

    def acknowledge_results(self, results):
        self.consumer.acknowledge(
            Result(item["ID"], *decode_message(item), item["Stage"], item["Partition"], item["Sequence"])
            for item in results
        )


driver = Driver(json.loads(sys.argv[1]))
for line in sys.stdin:
    method, argument = json.loads(line)
    try:
        reply = {"results": getattr(driver, method)(argument)}
    except FurrowError as error:
        reply = {"error": str(error)}
    print(json.dumps(reply), flush=True)
