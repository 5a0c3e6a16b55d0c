# An unreadable keyed entry counted as absent, and was overwritten

- **Found by:** an independent model tester of the clients and SDKs.
- **Symptom:** after an update whose `__setstate__` read a missing field, `state.setdefault` started a count again without an
  error.
- **Cause:** the `KeyError` of `pickle.loads` reached the mapping methods, which take it for a missing name.
- **Fix:** it becomes an `UnpicklingError`, as do `AttributeError` and `StopIteration`, which `getattr` and `next` would hide.
- **Cost:** none.
- **Test:** `sdk/python/tests/test_unreadable_entry.py`.
