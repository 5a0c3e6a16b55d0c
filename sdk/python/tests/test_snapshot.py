import functools
import io
import pickle
import threading
import unittest
from collections import Counter, OrderedDict, defaultdict
from dataclasses import dataclass, field

import furrow
from furrow._instance import Instance
from furrow.testing import Driver


@dataclass(slots=True)
class SlotBase:
    values: list = field(default_factory=list)


@dataclass
class SlotsAndDict(SlotBase):
    name: str = ""


class PrivateSlotBase:
    __slots__ = ("__values",)

    def __post_init__(self):
        self.__values = []

    def get_values(self):
        return self.__values


@dataclass(slots=True)
class SlotWithoutField(PrivateSlotBase):
    name: str = ""


@dataclass(slots=True, frozen=True)
class FrozenSlots:
    values: list = field(default_factory=list)


@dataclass
class Plain:
    values: list = field(default_factory=list)


class AttributeDict(dict):
    def __init__(self):
        super().__init__(count=0)
        self.__dict__ = self


class WithLock(Plain):
    def __init__(self, *values):
        self.values, self.lock = list(values), threading.Lock()

    def __getstate__(self):
        return tuple(self.values)

    def __setstate__(self, values):
        self.__init__(*values)


class RenamedWithLock(WithLock):
    pass


class WithReduce(WithLock):
    def __reduce__(self):
        return WithReduce, (), tuple(self.values)


class Migrated(Plain):
    def __setstate__(self, saved):
        self.values = ["migrated", *saved["values"]]


@dataclass
class ExtendedDict(dict):
    name: str = ""


@dataclass
class ExtendedList(list):
    name: str = ""


class RenamedList(ExtendedList):
    def __init__(self):
        self.append("initial")


class DictWithSlots(dict):
    __slots__ = ("history",)

    def __init__(self):
        self.history = []


def get_attribute(state):
    return state.values


def get_item(state):
    return state.setdefault("values", [])


STATE_SHAPES = [
    *((create, get_attribute) for create in (Plain, SlotBase, SlotsAndDict, FrozenSlots, WithLock, WithReduce)),
    *((create, get_item) for create in (dict, OrderedDict, Counter, ExtendedDict, lambda: defaultdict(lambda: 0))),
    (SlotWithoutField, SlotWithoutField.get_values),
    (ExtendedList, lambda state: state),
    (DictWithSlots, lambda state: state.history),
]


def create_task(create_state):
    return furrow.stateful(create_state)(lambda context, state, message: None)


class SnapshotTest(unittest.TestCase):
    def test_values_and_references_to_the_state_survive(self):
        for create_state, get_values in STATE_SHAPES:
            with self.subTest(state_type=type(create_state())):
                driver = Driver(create_task(create_state))
                get_values(driver.state).extend([1, driver.state])
                driver.take_checkpoint()
                self.assertIs(type(create_state()), type(driver.state))
                number, reference = get_values(driver.state)
                self.assertEqual(1, number)
                self.assertIs(driver.state, reference)

    def test_deleted_attribute_stays_deleted(self):
        driver = Driver(create_task(Plain))
        del driver.state.values
        driver.take_checkpoint()
        self.assertEqual({}, vars(driver.state))

    def test_changed_default_factory_survives(self):
        driver = Driver(create_task(lambda: defaultdict(functools.partial(next, iter(range(9))))))
        for index in range(3):
            self.assertEqual(index, driver.state[index])
            driver.take_checkpoint()

    def test_new_code_may_rename_or_migrate_a_dataclass(self):
        for old_type, new_type, get_values, expected in [
            (WithLock, RenamedWithLock, get_attribute, [1]),
            (ExtendedList, RenamedList, lambda state: state, [1]),
            (Plain, SlotsAndDict, get_attribute, [1]),
            (Plain, Migrated, get_attribute, ["migrated", 1]),
        ]:
            with self.subTest(new_type=new_type):
                driver = Driver(create_task(old_type))
                get_values(driver.state).append(1)
                driver.update_code(create_task(new_type))
                self.assertIs(new_type, type(driver.state))
                self.assertEqual(expected, list(get_values(driver.state)))

    def test_snapshot_of_an_earlier_release_bypasses_setstate(self):
        instance = Instance(create_task(WithLock), furrow.Config(), None)
        instance.restore_snapshot(io.BytesIO(pickle.dumps({"values": [1]})))
        self.assertEqual([1], instance.state.values)

    def test_dict_is_restored_into_the_result_of_its_factory(self):
        totals = {}
        driver = Driver(create_task(lambda: totals))
        totals["north"] = {"parent": totals}
        driver.take_checkpoint()
        self.assertIs(totals, driver.state)
        self.assertIs(totals, totals["north"]["parent"])

    def test_dict_remains_its_own_attributes(self):
        for create_state, get_value in (AttributeDict, lambda state: state), (lambda: [AttributeDict()], list.pop):
            with self.subTest(create_state=create_state):
                driver = Driver(create_task(create_state))
                driver.take_checkpoint()
                value = get_value(driver.state)
                value.count += 1
                self.assertEqual({"count": 1}, value)

    def test_snapshot_of_a_dict_is_a_plain_pickle(self):
        shared = ["maize"]
        instance = Instance(create_task(lambda: {"north": shared, "south": shared}), furrow.Config(), None)
        instance.write_snapshot(stream := io.BytesIO())
        self.assertEqual(instance.state, pickle.loads(stream.getvalue()))
