import pickle
import unittest

from furrow._keyed import KeyedState


class Plot:
    def __getstate__(self):
        return {"area": 1}

    def __setstate__(self, saved):
        self.crop = saved["crop"]


class PlotReader:
    def read_value(self, key, name):
        return pickle.dumps(Plot())


class UnreadableEntryTest(unittest.TestCase):
    def test_unreadable_entry_is_not_absent(self):
        state = KeyedState(PlotReader(), "north", int, {})
        for method in state.get, state.setdefault, state.pop, state.__contains__:
            self.assertRaisesRegex(pickle.UnpicklingError, "KeyError", method, "plot")
