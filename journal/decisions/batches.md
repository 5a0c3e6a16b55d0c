# Batches for inference

## Problem

In a trial of the crop survey, a model took 10.75 ms for one frame, and 1.61 ms a frame in batches of 16. A handler got one message, and a buffer in its state
would have tied the results and failures of 16 messages to the step of the last.

## Options

| Design | Why, or why not |
| --- | --- |
| The handler takes a list of messages and contexts | Only a stateless task could use it. Keyed steps of one batch must see each other's writes, and a stateful replay would need the same boundaries, so the log would have to record them. Not built. |
| A step with several inputs | It changes the log format, ids and dead letters. Not built. |
| A batch function before ordinary steps | Chosen. It has no context and no state, so every kind of task can have one, and the log is unchanged. A stateful step logs its result as a record, which is required: a model's floating-point results can depend on the batch. Its standby also runs no model. |

- **Failures.** The node and the backend divide a call into the same groups, so the node knows whether a failure preceded a group's first result. It then uses no attempt, and runs that group's
  messages alone. Bisection needs fewer calls of the model, but a restart for each level, and a restart loads the model. The node cannot tell such a failure from one of the first message's handler; that costs one more run.
- **Results above the memory limit** run alone too. Otherwise a stateful task would repeat the same group forever, because none of its steps commits.
- **Limits.** The 1 MiB of inputs of an ordinary call would allow seven images of 224 by 224 pixels, so a call with groups may have 16 MiB. Its time and result limits apply only between groups.
- **`checkpoint: every_step`** gets batches of one instead of a refusal, because an update to it is the remedy for a diverged replay.

## Speed

`BenchmarkBatchRate`: a convolutional network in numpy with seeded weights and one thread. Three nodes, the client and the model shared two cores of a machine with a load of 30 to 80. The rate outside is the mean of 2 s before and after
each run; it varied by 20% between runs.

| Image; time for 16 outside | Ratio at first, one run | Ratio now, three runs | Messages a second | Share of the task's time in the model |
| --- | --- | --- | --- | --- |
| 12 KiB; 14 ms | 0.89 | 0.95, 0.90, 0.89 | 962 to 1,051; 136 with batches of one | 88% |
| 147 KiB; 55 ms | 0.82 | 0.68, 0.85, 0.79 | 224 to 229 | 90% |
| 12 KiB; 1.5 ms | 0.40 | 0.44, 0.48, 0.44 | 4,656 to 5,099 | 68% |

The target is 0.8. The second model is at it within the noise, and the third misses it: there the same two cores also encrypt, send and decrypt 60 MB/s. No run gave the nodes cores of their own machines.

The model is idle between two calls, for 1.8 ms in the first row. With the model on a core of its own, calls of 60 ms instead of 10, together with a request buffer of the right size, cut the idle time of a run from 0.50 to 0.35 s in the first row,
from 2.46 to 2.11 s in the second, whose calls have one group either way, and from 0.86 to 0.50 s in the third. Writing a large request without copying it was not measured alone.

In the second row, 2.0 ms of the remaining 4.7 pass before the next request starts, and 2.7 while the task reads it. Hiding both needs a second call in flight, which the rules for failed batches and for disk space do not allow today.

On three cores, an independent tester measured 0.89 for the second model, and 0.52 and 0.58 for the third. Timers in the task divided the third's 158 µs a message into 114 for the model, 20 for the SDK
(7.5 to write the result), 12 to wait for a request, and 12 to read it. The model takes 93 µs outside, where it reads the same 16 images again and no node runs beside it. Hiding all waits would thus give 0.69, and 0.8 would leave 2 µs for the SDK.
