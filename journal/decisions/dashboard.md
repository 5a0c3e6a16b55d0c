# A dashboard that a radio fleet can afford

## Problem

Task status is not replicated and not sent periodically. `GetClusterStatus` and `ListNodes` each query every node, and
rates need `GetPipelineStatus` for each pipeline. A page that refreshed these every 2 s on 600 nodes with 5,000 tasks
would make one node send 3,100 queries a second, for each open tab.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Poll the existing procedures slowly | Bursts of 600 queries and handshakes, multiplied by the tabs | Not built |
| Nodes push statistics up the control tree | Constant traffic while nobody looks | Not built |
| The serving node samples with a fixed budget | 10 queries a second, only while someone asks | Chosen |

The price is staleness: a pass over 600 nodes takes 60 to 120 s. So the page takes whatever it can from the local
control state, which is current and free: membership, owners, unplaced tasks and the timeline. The owners of the
selected pipeline get every second query, and the header shows the age of the oldest sample.

Measured on a generated state of 600 nodes and 5,000 tasks, with the real query protocol on the simulated network:

| Viewers | Queries in 90 s | Bytes of reports |
| --- | --- | --- |
| 1 | 900 | 482,199 |
| 10 | 946 | 508,283 |

That is 45 kbit/s into the serving node, without headers and the first handshakes. One response had 8,553 bytes with
gzip; generated names and equal rates compress better than real ones will. One poll, including the simulation of its 50
queries, took 4.6 ms on a loaded AMD EPYC (`go test -bench . ./internal/node/status/overview`).

## What went wrong

- I expected every node to be sampled within 90 s. With ten viewers, 421 tasks were still unknown: the selected
  pipeline's five owners are then due every second, and take their whole half of the budget. The bound is 120 s.
- The first version summed the rates that it had. During the first pass a busy fleet therefore showed "0/s". A sum now
  says when it is partial.

## Smaller decisions

- The timeline compares successive control records, and so needs no message. It has ages, not times, because nodes may
  not know the date. It is lost when the serving node restarts.
- No node knows when a fault began, so the page at first showed only the time from the assignment until the task ran.
  It now [includes the detection](pipeline-health.md#the-length-of-an-outage).
- No framework: each view is a function from the response to DOM nodes, and a small patch function keeps the focus and
  scroll positions. Trusted Types without a policy make the browser refuse `innerHTML` and the like.
- `furrow dev` could print a URL with the token in its fragment, but its output often goes to a log. It writes a
  redirecting file with mode 0600 instead. The browser's local history may still keep that URL, so the token has only
  the read role.
