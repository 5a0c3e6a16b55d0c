# One definition of health

## Problem

A trial with 200 pipelines had one hung, one 100 minutes late, one without a consumer and one that dead-lettered everything.
All looked healthy in the dashboard, because every task was `running`. Each interface also derived its own summary, and turned
missing data into zeros: without a quorum it showed "5 of 5 voters live".

## Who assesses a task

| Option | Verdict |
| --- | --- |
| Each interface compares two of its own samples | Not built. A command has only one sample, and the dashboard's are up to two minutes apart on 600 nodes. |
| Owners write health to the control state | Not built. A flapping task would cost consensus commands, and nothing would change without a quorum. |
| **The owner assesses, and returns the result with the task's status** | Chosen. It sends nothing until someone asks; a test counts 0 status packets during 400 messages. |

Metrics follow from that: each node exports the worst health among its own tasks, and voters add the tasks without an owner.
`max by (pipeline)` is then the pipeline's health. That costs two series per pipeline and node that owns one of its tasks.

## What lag is

| Option | Verdict |
| --- | --- |
| Age of the oldest waiting message | Not built. Nodes may not know the date, and a timestamp would add bytes to every message. |
| Size of the backlog | The earlier alert, at 1,000 messages. That is 50 ms for one stage and hours for another. |
| **Backlog divided by the recent rate, and at least the time without progress** | Chosen. It needs only counts, sampled every 5 s. |

Repeating the trial on five real nodes with 201 pipelines, `pipeline list` took 65 ms and marked all four. For 1,186 messages at
5 s each (99 minutes) it gave 95 minutes. The prices: a new owner starts without history, which the alert rules bridge with
`keep_firing_for`, and a source stage sees only what its producers have sent, 365 of 1,200 messages in that trial.

The first remedy for a late stage was "raise `parallelism`". Following it in the trial changed nothing, because all messages
had one key. The remedy now says so.

## Alerts

`FurrowDiskFilling` fired at 80% of the capacity, but flow control blocked publishing at 53%. It now divides by
`furrow_disk_backpressure_bytes`, which comes from the flow control's own rule. The mistake had survived because the test only
checked that each metric in the rules exists. The tests now give the metrics of real nodes to `promtool`, and require the
alerts to fire. They hold the values constant for ten minutes, so they do not test `keep_firing_for`.

## The length of an outage

The timeline showed only the time from the assignment until the task ran. The standby is told of a suspicion together with the
length of the silence, so it can measure the rest on its own clock. In one simulated failover, an outage of 465 ms was reported
as 509 ms; the earlier figure would have been 61 ms. It errs upward because the silence starts at the last heartbeat. If no new
owner was told, or a task is still stranded, the entry says "at least".

## Commands that misled

| Situation | Cause | Change | Not chosen |
| --- | --- | --- | --- |
| `NO_QUORUM` at the start of a partition | A node's report of its quorum is about a second stale, so the client chose the minority. | After a refusal, which takes 2 s, it probes again and repeats once if a node has a quorum. | Sending to several nodes at once, after which no refusal is definite. Repeating without limit, which delays a true refusal. |
| `publish` fails, and its message is delivered later | Sent messages stay queued at a paused or starting task. | The error has the cause, and the producer's random name for a safe repetition. | Withdrawing the messages, which cannot be certain when the owner is unreachable. |
| A drain never ends | A constraint pins a task. | The command names it with the unmet requirement. `--cancel` is a procedure of its own. | A flag in `DrainNode`: a node of the earlier release would ignore it, and start a drain. |
| New credentials of a revoked name never work | Revocation is by name, and enrollment is offline. | `node enroll` reads the revocations that clients have stored, and the agent logs the remedy. | Ending the agent, which would let one stolen node stop the others by claiming that they are revoked. |

## Importing the Go module

No server has the module's path, so users needed a `replace` directive, which a library cannot pass on to its own users.
`go work` has the same limit. A path that ends in `.git` with Git's `insteadOf` would rename every import. A release now contains
the module as a `file://` proxy, made with `git archive`. Compiling a program against it took 115 s on a loaded host, so the
test only resolves all imports, in 4 s.

## The dashboard on a phone

Screenshots at 390 px showed what the assertions on overflow had passed: task names broke at their hyphens, and one failover
filled the whole timeline. Links to other nodes were the first five by name, which may share a zone with the serving node.
They now take each zone in turn.
