import itertools
import unittest

import furrow
from furrow.testing import Driver


def create_task():
    @furrow.stateful(list)
    def collect(context, state, message):
        state.append(context.batch_result)

    return collect


class BatchTest(unittest.TestCase):
    def test_replay_uses_the_logged_results(self):
        task, numbers = create_task(), itertools.count()
        task.on_batch(max_size=4)(lambda messages: [next(numbers) for _ in messages])
        driver = Driver(task)
        driver.process("a")
        driver.process("b")
        driver.fail_over()
        self.assertEqual(driver.state, [0, 1])

    def test_results_without_an_order_are_refused(self):
        for results in (None, {"a": 1}, {1}, "a"):
            task = create_task()
            task.on_batch(max_size=4)(lambda messages, results=results: results)
            with self.assertRaisesRegex(TypeError, "expected a list"):
                Driver(task).process("a")

    def test_invalid_definitions_are_refused(self):
        task = create_task()
        for limits in ({"max_size": 0}, {"max_size": 1.5}, {"max_size": 2, "max_wait_seconds": float("nan")}):
            with self.assertRaises(ValueError):
                task.on_batch(**limits)
        task.on_batch(max_size=2)(list)
        with self.assertRaisesRegex(TypeError, "twice"):
            task.on_batch(max_size=2)(list)
