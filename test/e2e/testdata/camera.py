"""Publishes the frames from argv[1] until before argv[2], and prints a line before and after each call."""

import os
import sys

from furrow.client import Client

KEY_COUNT = 7

with Client.from_config() as client, client.open_producer("survey", "camera", append=True) as producer:
    for number in range(int(sys.argv[1]), int(sys.argv[2])):
        os.write(1, b"called %d\n" % number)
        producer.publish(f"{number:<1000}", key=f"key{number % KEY_COUNT}")
        os.write(1, b"returned %d\n" % number)
    os.write(1, b"stored %d\n" % producer.stored_count)
