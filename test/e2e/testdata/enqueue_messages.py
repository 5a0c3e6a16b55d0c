"""Stores the messages a to e in the pipeline `enqueued` of the client.yaml argv[1], in several runs of one producer."""

import sys
import unittest

from furrow.client import Client, FurrowError

check = unittest.TestCase()

with Client.from_config(sys.argv[1]) as client:
    with client.open_producer("enqueued", "camera") as producer:
        producer.enqueue("a")
        producer.enqueue("b")
        check.assertEqual(0, producer.stored_count)
        producer.flush()
        producer.enqueue("c")
        check.assertEqual(2, producer.stored_count)
    check.assertEqual(3, producer.stored_count)
    check.assertFalse(producer.is_unconfirmed)

    with client.open_producer("enqueued", "camera") as producer:
        for payload in "abcd":
            producer.enqueue(payload)
            check.assertEqual(3, producer.stored_count)

    for payloads in ("ab", "abcx", "xbcdy"):
        with (
            check.assertRaisesRegex(FurrowError, "^PRODUCER_MISMATCH"),
            client.open_producer("enqueued", "camera") as run,
        ):
            for payload in payloads:
                run.enqueue(payload)

    with check.assertRaises(InterruptedError), client.open_producer("enqueued", "camera", append=True) as producer:
        producer.enqueue("never flushed")
        raise InterruptedError
    with client.open_producer("enqueued", "camera", append=True) as producer:
        check.assertEqual(4, producer.stored_count)
        producer.enqueue("e")
    check.assertEqual(5, producer.stored_count)
