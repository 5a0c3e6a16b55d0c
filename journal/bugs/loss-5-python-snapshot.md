# A Python checkpoint changed state that pickle saves correctly

- **Found by:** an independent model tester of task code.
- **Symptom:** without any fault, counts started again at each checkpoint if a dataclass had inherited slots, or stopped rising if
  a `dict` state had a reference to itself. A dataclass whose `__getstate__` omits a lock failed at its first checkpoint.
- **Cause:** to let new code rename a class, the SDK replaced pickle's protocol with a copy of either `__dict__` or the fields.
- **Fix:** a dataclass is saved with its `__dict__` and all slots, or through its own `__getstate__` and `__setstate__`, still
  without its type. References to a `dict` state go through pickle's memo. A state with its own reducer is left to pickle. The same mistake lost
  the items of a dataclass that extends `dict` or `list`, the slots of a `dict` subclass, a changed `default_factory`, and the
  deletion of an attribute.
- **Rejected:** calling `__setstate__` for every snapshot. Earlier releases never called `__getstate__`, so their snapshots have
  another form. A second pickle, which they ignore, now marks a snapshot and lists the deleted attributes.
- **Cost:** a dataclass with its own `__reduce__` can no longer be renamed.
- **Test:** `sdk/python/tests/test_snapshot.py`.
- **Regression:** the first fix adopted the unpickled `dict`. A tester of the fix showed that a factory which returns a global
  `dict` then lost its counts, so it is restored in place again.

**Gap.** An independent model tester suspected that `self.__dict__ = self` does not survive. After a checkpoint, the attributes and the items
of such a dict were indeed separate. The state is now saved by its items alone, and a nested one with that assignment
(`test_dict_remains_its_own_attributes`). That costs one Python call per pickled object of a class that is not built in.
