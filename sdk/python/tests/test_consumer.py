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

    def test_acknowledgement_has_one_cursor_for_each_partition(self) -> None:
        connection = mock.MagicMock()
        positions = [(0, 7), (1, 3), (0, 9), (0, 8)]
        results = [Result(f"task{index}/{number}", "", b"", "output", index, number) for index, number in positions]
        Consumer(connection, "survey", "", "report", False).acknowledge(iter(results))
        cursors = connection.call_procedure.call_args.args[1]["cursors"]
        self.assertEqual(positions[2:0:-1], [(cursor["partition"], cursor["sequence"]) for cursor in cursors])
