import contextlib
import dataclasses
import datetime
import decimal
import functools
import os
import pickle
import random
import subprocess
import sys
import threading
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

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
            state = KeyedState(reader := OverlapDetector(), "key", str, {})
            with ThreadPoolExecutor() as pool:
                future = pool.submit(read_state, state)
                self.assertEqual("north", state["north"])
                future.result()
            self.assertFalse(reader.has_overlap)

    def test_concurrent_records_reach_their_callers_in_any_order(self):
        @furrow.stateful(list)
        def read_sensors(context, values, message):
            barrier = threading.Barrier(4)

            def read_sensor(index):
                return context.record(lambda: (barrier.wait(), index, os.urandom(4)))

            with ThreadPoolExecutor(3) as pool:
                indexes = [2, 1, 0] if context.is_replay else [0, 1, 2]
                futures = {index: pool.submit(read_sensor, index) for index in indexes}
                values += read_sensor(3), *(futures[index].result() for index in range(3)), random.random()

        driver = Driver(read_sensors)
        driver.process("")
        expected = list(driver.state)
        driver.fail_over()
        self.assertEqual(expected, driver.state)

    def test_recorded_function_may_record_in_threads(self):
        @furrow.stateful(list)
        def record_in_pool(context, values, message):
            with ThreadPoolExecutor() as pool:
                values += context.record(lambda: list(pool.map(context.record, [int, str] * 8)))

        driver = Driver(record_in_pool)
        driver.process("")
        driver.fail_over()
        self.assertEqual([0, ""] * 8, driver.state)

    def test_sequential_records_of_a_thread_keep_their_order(self):
        buffer, remaining_count = [], 0

        def read_sample():
            nonlocal remaining_count
            buffer.extend([] if buffer else [os.urandom(4) for _ in range(3)])
            remaining_count = len(buffer) - 1
            return buffer.pop()

        @furrow.stateful(list)
        def store_samples(context, samples, message):
            with ThreadPoolExecutor() as pool:
                samples += [pool.submit(context.record, read_sample).result() for _ in range(2)]

        driver = Driver(store_samples)
        driver.process("")
        driver.process("")
        expected = list(driver.state)
        driver.fail_over()
        self.assertEqual(expected, driver.state)

    def test_only_work_that_a_recorded_function_starts_is_nested(self):
        def run_in_thread(function, *arguments):
            results = []
            (thread := threading.Thread(target=lambda: results.append(function(*arguments)))).start()
            thread.join()
            return results[0]

        @furrow.stateful(list)
        def store_samples(context, samples, message):
            with ThreadPoolExecutor(1) as pool:
                for run in run_in_thread, lambda *arguments: pool.submit(*arguments).result():
                    read_sample = functools.partial(run, context.record, lambda: os.urandom(4))
                    samples += context.record(read_sample), read_sample()
                is_recording = threading.Event()
                number = pool.submit(lambda: is_recording.wait() and context.rand().random())
                context.record(lambda: is_recording.set() or number.result())
                is_recording.set()
                samples.append(number.result())

        driver = Driver(store_samples)
        driver.process("")
        expected = list(driver.state)
        driver.fail_over()
        self.assertEqual(expected, driver.state)

    def check_replay_in_reverse_order(self, sensors):
        @furrow.stateful(dict)
        def store_samples(context, samples, message):
            samples.update(dict.fromkeys(range(2)))
            for index in (1, 0) if context.is_replay else (0, 1):  # As threads may be scheduled.
                with ThreadPoolExecutor() as pool:
                    samples[index] = pool.submit(context.record, sensors[index].read_sample).result()

        driver = Driver(store_samples)
        driver.process("")
        expected = dict(driver.state)
        driver.fail_over()
        self.assertEqual(expected, driver.state)

    def test_frozen_objects_tell_records_apart(self):
        self.check_replay_in_reverse_order([Sensor("north"), Sensor("south")])

    def test_immutable_values_of_the_standard_library_tell_records_apart(self):
        for create_value in decimal.Decimal, datetime.date.fromordinal, lambda number: uuid.UUID(int=number):
            self.check_replay_in_reverse_order([Sensor(create_value(1)), Sensor(create_value(2))])

    def test_executor_job_is_recognized_before_the_first_record(self):
        script = """
import concurrent.futures, furrow, furrow.testing, furrow._record_scope
furrow.testing.Driver(furrow.stateful(list)(print))
assert concurrent.futures.ThreadPoolExecutor().submit(furrow._record_scope.is_in_executor).result()"""
        subprocess.run([sys.executable, "-c", script], check=True, cwd=os.path.dirname(furrow.__path__[0]))

    def test_recorded_function_may_draw_numbers_in_existing_threads(self):
        @furrow.stateful(list)
        def draw_numbers(context, numbers, message):
            with ThreadPool(1) as pool:
                numbers.append(context.record(lambda: pool.apply(lambda: context.rand().random())))
            numbers.append(context.rand().random())

        driver = Driver(draw_numbers)
        driver.process("")
        expected = list(driver.state)
        driver.fail_over()
        self.assertEqual(expected, driver.state)

    def test_equal_records_in_another_order_are_a_divergence(self):
        with self.assertRaisesRegex(AssertionError, "another state"):
            self.check_replay_in_reverse_order([Sensor("north"), Sensor("north")])

    def test_random_module_during_the_record_of_another_thread_is_a_divergence(self):
        @furrow.stateful(list)
        def draw_number(context, numbers, message):
            has_drawn = threading.Event()
            with ThreadPoolExecutor() as pool:
                future = pool.submit(context.record, has_drawn.wait)
                if context.is_replay:  # A replayed record returns at once.
                    future.result()
                numbers.append(random.random())
                has_drawn.set()

        driver = Driver(draw_number)
        driver.process("")
        with self.assertRaisesRegex(AssertionError, "another state"):
            driver.fail_over()


@dataclasses.dataclass(frozen=True)
class Sensor:
    name: str

    def read_sample(self):
        return os.urandom(8)
