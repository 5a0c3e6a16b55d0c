import unittest

import furrow
from furrow.testing import Driver


@furrow.keyed(int)
def group(context, state, message):
    if message.timer:
        context.emit(message.key, f"{state.value} {dict(state)}")
        state.clear()
        return
    if message.payload == b"cancel":
        del state["x"], state.value
        context.cancel_timer("flush")
        return
    state.value += 1
    state.setdefault(message.payload.decode(), []).append(state.value)
    context.set_timer("flush", 1)


@furrow.keyed(int)
def expire(context, state, message):
    command, name = message.payload.decode().split()
    if command == "delete":
        del state[name]
    elif command != "expire":
        state[name] = command
    if command in ("expiring", "expire"):
        state.set_expiry(10, name)
    elif command == "lasting":
        state.cancel_expiry(name)


class KeyedStateTest(unittest.TestCase):
    def test_expiry_outlasts_changes_but_no_deletion(self):
        driver = Driver(expire)
        for command in ["expiring a", "expiring b", "expiring c", "changed a", "lasting b", "delete c", "changed c"]:
            driver.process(command)
        driver.advance_time(9)
        self.assertEqual(list(driver.get_keyed_state("").range("a", "c")), [("a", "changed"), ("b", "lasting")])
        self.assertEqual(driver.advance_time(1), [])
        self.assertEqual(list(driver.get_keyed_state("")), ["b", "c"])

    def test_expiry_of_a_missing_entry_has_no_effect(self):
        driver = Driver(expire)
        for command in ["expire a", "changed a", "changed b", "expire b"]:
            driver.process(command)
        driver.advance_time(10)
        self.assertEqual(list(driver.get_keyed_state("")), ["a"])

    def test_each_key_has_its_own_entries_and_timers(self):
        driver = Driver(group)
        for _ in range(2):
            for key, payload in ["ay", "bx", "ax", "ay"]:
                driver.process(payload, key=key)
                driver.fail_over()
            outputs = [output[:2] for output in driver.advance_time(1)]
            self.assertEqual(outputs, [("a", b"3 {'x': [2], 'y': [1, 3]}"), ("b", b"1 {'x': [1]}")])

    def test_deletions_affect_only_their_key(self):
        driver = Driver(group)
        for key, payload in ["ax", "ay", "bx", ("a", "cancel")]:
            driver.process(payload, key=key)
        self.assertEqual([output[:2] for output in driver.advance_time(1)], [("b", b"1 {'x': [1]}")])
        state = driver.get_keyed_state("a")
        self.assertEqual((state.value, dict(state)), (0, {"y": [2]}))

    def test_failed_step_writes_nothing(self):
        driver = Driver(group)
        driver.process("x", key="a")
        with self.assertRaisesRegex(TypeError, "entry name '' must be"):
            driver.process("", key="a")
        self.assertEqual(driver.get_keyed_state("a").value, 1)

    def test_unknown_attribute_is_an_error(self):
        with self.assertRaises(AttributeError):
            Driver(group).get_keyed_state("a").count = 1
