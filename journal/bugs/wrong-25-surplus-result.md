# A surplus result was committed as that of the next message

- **Found by:** an independent model tester of access control and extreme input.
- **Symptom:** a program that sent one result twice turned the inputs 1, 2, 3 into the results 1, 1, 2, and kept running.
- **Cause:** results had no identity, and the node never looked for unread frames.
- **Fix:** in version 3 of the subprocess protocol, which both SDKs select, each result has the number of its step. A program of
  version 1 or 2 gets one step per request, and the node checks for unread bytes before each request and after each result.
- **Rejected:** checking only around a batch. Its last result may not have arrived when the surplus one completes it. Versions 1
  and 2 allow no other request to a stateless task, so no barrier is possible.
- **Limit:** in versions 1 and 2, a surplus result that is sent only after the next request, and well before its result, cannot be
  told from that result. The node ends the process when it finds the leftover one.
- **Cost:** one local round trip per step for programs of version 1 or 2, including Go programs until they are built again.
- **Test:** `TestSurplusResultIsNotThatOfTheNextStep`.

A model tester of the clients saw a late duplicate of protocol 3 make the next message a dead letter. A result with an earlier step's number now
restarts the process without using an attempt (`TestLateSurplusResultUsesNoAttemptOfTheNextStep`).

**No fix is possible for the rest.** A program that answers request 1, waits for request 2 and repeats its result sends the same bytes at
the same times as a correct program whose second result equals its first. They differ only later, after an unbounded time. Waiting for a
leftover result would stall every correct program.

**So new code may not use them.** From protocol 4, a submission or update stores a minimum version with each command, and the start of a program below it fails.
A command and artifact that the pipeline already has without a minimum keep that, also with another `config`, because stored state needs its code. Asking whether the
task has logged a step would have refused the new tasks of a rescale. Tests: `TestNewProgramOfVersion2IsRefused`, `TestOnlyStoredProgramsKeepEarlySubprocessVersions`.

**Counters of results.** A program of protocol 3 that numbers its results instead of its steps gives a surplus result the next step's number, and so has this bug.
The manual now excludes that explicitly. Both SDKs count once per step. A token that the program must copy would enforce it, but would change every implementation for a program that has two defects at once.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits). That concerns stored programs of versions 1 and 2.
