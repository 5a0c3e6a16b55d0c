import asyncio
import functools
import unittest
import warnings

import furrow
from furrow.testing import Driver


async def emit_async(context, *_):
    await asyncio.sleep(0)
    context.emit("", "done")


def yield_output(*_):
    yield "output"


async def yield_output_async(*_):
    yield "output"


def list_wrappers(function):
    class CallableObject:
        def __call__(self, *arguments):
            return function(*arguments)

    async def return_unawaited(*arguments):
        return function(*arguments)

    return [function, functools.partial(function), CallableObject(), return_unawaited]


def run_as_start_handler(callback):
    task = furrow.stateless(lambda context, message: None)
    task.on_start(callback)
    return Driver(task).advance_time(0)


RUNNERS = [
    lambda callback: Driver(furrow.stateless(callback)).process(""),
    lambda callback: Driver(furrow.stateful(dict)(callback)).process(""),
    run_as_start_handler,
]


class CallbackTest(unittest.TestCase):
    def test_coroutines_run(self):
        for run in RUNNERS:
            for callback in list_wrappers(emit_async):
                self.assertEqual([furrow.Output("", b"done")], run(callback))

    def test_generators_fail_with_the_cause(self):
        for run in [*RUNNERS, lambda callback: Driver(furrow.stateful(callback)(print))]:
            for callback in list_wrappers(yield_output) + list_wrappers(yield_output_async):
                self.assertRaisesRegex(TypeError, "returns a generator", run, callback)

    def test_state_factory_may_be_a_coroutine_function(self):
        async def create_state():
            return [1]

        self.assertEqual([1], Driver(furrow.stateful(create_state)(print)).state)

    def test_record_rejects_a_function_whose_body_has_not_run(self):
        for compute in functools.partial(emit_async, None), yield_output, yield_output_async:
            driver = Driver(furrow.stateless(lambda context, message, compute=compute: context.record(compute)))
            with warnings.catch_warnings():
                warnings.simplefilter("ignore", RuntimeWarning)
                self.assertRaisesRegex(TypeError, "expected a computed value", driver.process, "")

    def test_unawaited_asyncio_task_fails_the_step(self):
        @furrow.stateless
        async def start_task(context, message):
            context.pending = asyncio.create_task(emit_async(context))

        self.assertRaisesRegex(RuntimeError, "start_task returned before 1 asyncio", Driver(start_task).process, "")

    def test_context_of_an_earlier_step_is_rejected(self):
        contexts = []

        @furrow.stateless
        def emit_to_first_context(context, message):
            contexts.append(context)
            contexts[0].emit("", "")

        driver = Driver(emit_to_first_context)
        driver.process("")
        self.assertRaisesRegex(RuntimeError, "after its handler returned", driver.process, "")
