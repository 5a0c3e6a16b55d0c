# WRONG-30: after a rescale, acknowledged results returned after newer ones

**Found by** an independent model tester of the clients.

**Symptom.** A program acknowledged the last result of each stage and partition of one `fetch`. Results from before a rescale were
delivered again, after newer ones of their keys.

**Cause.** One response had results of the old and the new tasks, which have the same partition numbers but their own cursors.

**Fix.** A response has one generation of each stage. The next follows once the earlier one is acknowledged.

**Rejected.** Adding a generation to each result, which existing programs would ignore.

**Cost.** One more `Fetch` for each rescale.

**Test.** "fetch serves one generation of a stage" in `TestClients`.
