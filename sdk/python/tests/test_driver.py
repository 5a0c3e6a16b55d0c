import itertools
import unittest

import furrow
from furrow.testing import Driver


class DriverTest(unittest.TestCase):
    def test_replay_with_other_keys_or_another_output_count_is_reported(self):
        for list_keys in lambda count: [str(count)], lambda count: [""] * count:

            @furrow.stateful(dict)
            def emit_keys(context, state, message, list_keys=list_keys):
                for key in list_keys(int(context.is_replay)):
                    context.emit(key, "")

            driver = Driver(emit_keys)
            driver.process("")
            self.assertRaisesRegex(AssertionError, "emitted the keys", driver.fail_over)

    def test_divergence_of_a_large_state_is_reported(self):
        readings = itertools.count()

        def store_reading(context, values, message):
            values.append(next(readings))
            context.emit("", str(values[-1]))

        for create_state in lambda: [bytes(2 << 20)], lambda: [bytes(2 << 20)] * 2000:
            driver = Driver(furrow.stateful(create_state)(store_reading))
            driver.process("")
            self.assertRaisesRegex(AssertionError, "reached another state", driver.fail_over)

    def test_commit_callback_runs_neither_after_a_retry_nor_in_replay(self):
        committed = []

        @furrow.stateful(list)
        def upload(context, payloads, message):
            payloads.append(message.payload)
            context.on_commit(lambda: committed.append(message.payload))
            if message.payload == b"down":
                raise furrow.Retry("no route")

        driver = Driver(upload)
        driver.process("first")
        self.assertRaisesRegex(furrow.Retry, "no route", driver.process, "down")
        driver.fail_over()
        self.assertEqual(committed, [b"first"])
        self.assertEqual(driver.state, [b"first"])
