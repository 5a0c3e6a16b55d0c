"""Tests of Consumer against a mocked connection."""

import unittest
from unittest import mock

from furrow.client import Consumer, Result


class ConsumerTest(unittest.TestCase):
    def test_acknowledgement_has_the_epoch_of_its_own_fetch(self) -> None:
        connection = mock.MagicMock()
        consumer = Consumer(connection, "survey", "", "report", False)
        for sequence, epoch in ((10, 100), (6, 1 << 32)):
            cursor = {"resultId": f"task/{sequence}", "sequence": sequence, "receivedEpoch": epoch}
            connection.call_procedure.return_value = {"cursors": [cursor]}
            consumer.fetch()
        consumer.acknowledge([Result("task/10", "", b"", "output", 0, 10)])
        self.assertEqual("100", connection.call_procedure.call_args.args[1]["cursors"][0]["receivedEpoch"])

    def test_missed_count_sums_the_partitions_of_all_responses(self) -> None:
        connection = mock.MagicMock()
        consumer = Consumer(connection, "survey", "", "report", False)
        for counts in ({"first/": 10}, {"first/": 10, "second/": 2}, {"third/": 3}):
            connection.call_procedure.return_value = {"missedCount": sum(counts.values()), "missedCounts": counts}
            with self.assertWarns(UserWarning):
                consumer.fetch()
        self.assertEqual(15, consumer.missed_count)
