import contextlib
import pickle
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

import furrow
from furrow._keyed import KeyedState
from furrow.testing import Driver


class OverlapDetector:
    """An EntryReader whose first request waits for a concurrent one."""

    def __init__(self):
        self.barrier = threading.Barrier(2, timeout=0.2)
        self.has_overlap = False

    def read_value(self, key, name):
        with contextlib.suppress(threading.BrokenBarrierError):
            self.barrier.wait()
            self.has_overlap = True
        return pickle.dumps(name)

    def list_names(self, key):
        self.read_value(key, "")
        return []


class ThreadTest(unittest.TestCase):
    def test_requests_for_entries_do_not_overlap(self):
        for read_state in lambda state: state["south"], lambda state: state.value, len:
            state = KeyedState(reader := OverlapDetector(), "key", str)
            with ThreadPoolExecutor() as pool:
                future = pool.submit(read_state, state)
                self.assertEqual("north", state["north"])
                future.result()
            self.assertFalse(reader.has_overlap)

    def test_concurrent_records_fail_only_a_step_that_needs_replay(self):
        def record_concurrently(context, *_):
            has_started, may_finish = threading.Event(), threading.Event()
            with ThreadPoolExecutor() as pool:
                pool.submit(context.record, lambda: has_started.set() or may_finish.wait())
                has_started.wait()
                try:
                    context.record(int)
                finally:
                    may_finish.set()

        Driver(furrow.stateless(record_concurrently)).process("")
        driver = Driver(furrow.stateful(dict)(record_concurrently))
        self.assertRaisesRegex(RuntimeError, "concurrent", driver.process, "")

    def test_recorded_function_may_record_in_threads(self):
        @furrow.stateful(list)
        def record_in_pool(context, values, message):
            with ThreadPoolExecutor() as pool:
                values += context.record(lambda: list(pool.map(context.record, [int, str] * 8)))

        driver = Driver(record_in_pool)
        driver.process("")
        driver.fail_over()
        self.assertEqual([0, ""] * 8, driver.state)
