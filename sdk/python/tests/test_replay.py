import itertools
import random
import sys
import unittest
from collections import defaultdict
from dataclasses import dataclass, field

import furrow
from furrow._checksum import compute_checksum
from furrow._set_order import has_address_order
from furrow.testing import Driver


@dataclass(frozen=True)
class Plot:
    name: str


@dataclass
class Survey:
    plots: set = field(default_factory=set)


class Track:
    """Hashed by its address."""

    def __init__(self, number):
        self.number = number
        self.neighbors = set()


ELEMENT_FACTORIES = {
    "str": lambda index: f"plot{index}",
    "bytes": lambda index: b"plot%d" % index,
    "int": lambda index: index * 7919,
    "tuple": lambda index: (index, "north", None),
    "frozenset": lambda index: frozenset([f"plot{index}"]),
    "dataclass": lambda index: Plot(f"plot{index}"),
}
STATE_SHAPES = {
    "set": (set, lambda state: state),
    "dataclass": (Survey, lambda state: state.plots),
    "defaultdict": (lambda: defaultdict(set), lambda state: state["north"]),
}


class ChecksumTest(unittest.TestCase):
    def test_only_the_content_of_a_set_counts(self):
        for create_element in *ELEMENT_FACTORIES.values(), Track:
            forward, backward = (set(map(create_element, order)) for order in (range(99), range(98, -1, -1)))
            self.assertEqual(compute_checksum([forward]), compute_checksum([backward]))
            self.assertEqual(99, len({compute_checksum([forward - {element}]) for element in forward}))

    def test_cycle_through_a_set_has_a_checksum(self):
        track = Track(1)
        track.neighbors.add(track)
        self.assertNotEqual(0, compute_checksum(track))

    def test_large_value_has_no_checksum(self):
        self.assertEqual(0, compute_checksum([bytes(2 << 20)]))


class AddressOrderTest(unittest.TestCase):
    def test_elements_hashed_by_value_are_accepted(self):
        for create_element in ELEMENT_FACTORIES.values():
            is_expected = create_element is ELEMENT_FACTORIES["tuple"] and sys.version_info < (3, 12)  # It holds None.
            self.assertEqual(is_expected, has_address_order([{create_element(1)}, {Track(1): None}]))

    def test_nested_address_is_found_in_a_large_state(self):
        for element in Track(1), (1, Track(1)), frozenset([Track(1)]), Plot(Track(1)), float("nan"):
            self.assertTrue(has_address_order([bytes(2 << 20), Survey({"north", element})]))


class ReplayTest(unittest.TestCase):
    def check_each_element_is_popped_once(self, elements, create_state, get_set):
        @furrow.stateful(create_state)
        def pop_element(context, state, message):
            if message.key == "add":
                get_set(state).update(elements)
            else:
                context.emit("", str(elements.index(get_set(state).pop())))

        driver = Driver(pop_element)
        driver.process("", key="add")
        indexes = []
        for count in range(len(elements)):
            if count == 150:
                driver.take_checkpoint()
            elif count == 175:
                driver.fail_over()
            indexes.append(int(driver.process("")[0].payload))
        self.assertEqual(list(range(len(elements))), sorted(indexes))

    def test_each_set_element_is_popped_once(self):
        for element_type, shape in itertools.product(ELEMENT_FACTORIES, STATE_SHAPES):
            with self.subTest(element_type=element_type, shape=shape):
                elements = [ELEMENT_FACTORIES[element_type](index) for index in range(200)]
                self.check_each_element_is_popped_once(elements, *STATE_SHAPES[shape])

    def test_random_module_repeats_in_replay(self):
        @furrow.stateful(list)
        def draw_numbers(context, numbers, message):
            numbers += random.random(), context.record(random.random), random.random(), context.rand().random()

        driver = Driver(draw_numbers)
        driver.process("")
        driver.process("")
        expected = list(driver.state)
        driver.fail_over()
        self.assertEqual(expected, driver.state)
        self.assertEqual(8, len(set(expected)))

    def test_recorded_function_may_use_the_context(self):
        @furrow.stateful(list)
        def draw_numbers(context, numbers, message):
            numbers += context.record(lambda: (context.rand().random(), context.record(lambda: "inner")))
            numbers += context.rand().random(), context.record(lambda: "later")

        driver = Driver(draw_numbers)
        driver.process("")
        expected = list(driver.state)
        driver.fail_over()
        self.assertEqual(expected, driver.state)

    def test_iterator_of_a_default_factory_is_saved(self):
        @furrow.stateful(lambda: defaultdict(iter(range(10)).__next__))
        def assign_id(context, ids, message):
            context.emit("", str(ids[message.key]))

        driver = Driver(assign_id)
        driver.process("", key="north")
        driver.fail_over()
        self.assertEqual(b"1", driver.process("", key="south")[0].payload)

    def test_reference_to_the_state_survives_a_snapshot(self):
        @furrow.stateful(Survey)
        def add_track(context, survey, message):
            survey.plots.add(track := Track(1))
            track.survey, track.other_survey = survey, Survey()

        driver = Driver(add_track)
        driver.process("")
        driver.fail_over()
        [track] = driver.state.plots
        self.assertIs(driver.state, track.survey)
        self.assertEqual(Survey(), track.other_survey)

    def test_payloads_may_differ_unless_the_state_does(self):
        readings = itertools.count()

        @furrow.stateful(list)
        def emit_reading(context, values, message):
            reading = next(readings)
            values.append(reading if message.key == "store" else values)  # The state is cyclic.
            context.emit("", str(reading))

        driver = Driver(emit_reading)
        driver.process("")
        driver.fail_over()
        driver.process("", key="store")
        self.assertRaisesRegex(AssertionError, "reached another state", driver.fail_over)
