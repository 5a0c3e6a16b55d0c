import itertools
import unittest
from collections import defaultdict
from dataclasses import dataclass, field

import furrow
from furrow.testing import Driver


@furrow.stateful(lambda: defaultdict(lambda: 0, initial=1))
def count_window(context, counts, message):
    if message.timer:
        context.emit("total", f"{sum(counts.values())} at {context.now():%M:%S}")
        counts.clear()
        context.set_timer("window", 60)
    elif message.payload == b"stop":
        context.cancel_timer("window")
    else:
        counts[message.key] += 1
        int(message.payload)


@count_window.on_start
def start_window(context, counts):
    context.set_timer("window", 60)


class TaskTest(unittest.TestCase):
    def test_timers_and_state_survive_failover(self):
        driver = Driver(count_window)
        self.assertEqual([furrow.Output("total", b"1 at 01:00")], driver.advance_time(90))
        driver.process("1", key="a")
        driver.fail_over()
        driver.process("1", key="b")
        self.assertEqual([furrow.Output("total", b"2 at 02:00")], driver.advance_time(30))
        driver.process("stop")
        self.assertEqual([], driver.advance_time(600))

    def test_failed_step_leaves_state_unchanged(self):
        driver = Driver(count_window)
        driver.process("1", key="a")
        self.assertRaises(ValueError, driver.process, "not a number", key="a")
        self.assertEqual(1, driver.state["a"])

    def test_replay_repeats_logged_values(self):
        readings = itertools.count()

        @furrow.stateful(list)
        def sample(context, values, message):
            values += context.record(lambda: next(readings)), context.rand().random(), context.now(), context.epoch
            with self.assertRaisesRegex(furrow.RecordError, "ZeroDivisionError"):
                context.record(lambda: 1 / 0)

        driver = Driver(sample)
        driver.process("")
        expected = list(driver.state)
        driver.advance_time(5)
        driver.fail_over()
        self.assertEqual(expected, driver.state)
        driver.process("")
        for first, second in zip(expected, driver.state[4:], strict=True):
            self.assertNotEqual(first, second)

    def test_update_may_rename_and_extend_a_dataclass(self):
        @dataclass(slots=True)
        class OldState:
            count: int = 0

        @dataclass
        class NewState:
            count: int = 0
            keys: list = field(default_factory=list)

        def increment(context, state, message):
            state.count += 1

        driver = Driver(furrow.stateful(OldState)(increment))
        driver.process("")
        driver.update_code(furrow.stateful(NewState)(increment))
        driver.process("")
        self.assertEqual(NewState(2, []), driver.state)
        with self.assertRaisesRegex(TypeError, "expected list"):
            driver.update_code(furrow.stateful(list)(increment))

    def test_misuse_names_its_cause(self):
        with self.assertRaisesRegex(TypeError, "state of type int"):
            Driver(furrow.stateful(int)(print))
        with self.assertRaisesRegex(TypeError, "payload must be bytes or str, not int"):
            Driver(furrow.stateless(lambda context, message: context.emit("", 3))).process("")
