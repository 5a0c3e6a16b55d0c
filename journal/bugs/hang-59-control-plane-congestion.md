# HANG-59: the control plane sustained its own congestion

**Found by** a model developer, who ran an existing test with the model of the real transport. On links of 1 Mbit/s, none of 100 simultaneous
requests completed in 90 s. On 300 real nodes of a saturated host, about 70% of the executed operations were duplicates, each voter had
30 to 90 children, and no submission succeeded for 200 s.

**Cause.** Five kinds of timeout each answered a delay with another copy of the payload.

| Copy | Fix |
| --- | --- |
| Consensus repeated the command in each retransmission, recovery reply and late commit, for four commands per voter. | A command above 512 bytes crosses each link once. A voter with 2 KiB in flight adds only failovers. |
| Each resend of a request went to another voter, which proposed it again. | A voter with a majority confirms the request, and then gets the resends. A queued request that has executed is dropped. |
| A child left a congested parent, and fetched the same entries from the next. A parent assumed 1 Mbit/s for each answer. | Both wait while the transfer progresses. |
| A whole subtree moved to the voters as soon as its root missed two polls. | The root gets eight ticks to find a parent. |
| An owner whose view lagged repeated its reports, witness changes and epoch renewals under a new id, after 2 to 30 s. | Each keeps its id for five minutes. |

Load reports now wait behind all other requests, and the timeouts of quorum checks and joins follow the response time.

| Variant, seeds 1 to 3 | Seconds for 100 requests, or the count after 90 s |
| --- | --- |
| Only one copy of each command | 9, 7 and 6 requests |
| Also the limit in flight | 66, 87 and 68 requests |
| Also the wait for progress | 45, 53 and 55 s |
| All | 33, 37 and 27 s |

These runs draw a new id after 30 s. At 500 kbit/s, or with 200 nodes and 15 voters, that alone exceeds the voters' links, and few requests complete.
With ids that last five minutes, all do, in 133 to 178 s.

**No gain, and dropped.** Deferring reports while a voter's children lag, which the other voters do not notice. A lower guaranteed window in the transport; commands as `ClassData`; no relay for a peer that is heard during the check.

**Cost.** A request whose voter fails after its confirmation moves one resend later, unless the verdict comes first. A child of a parent that is
cut off searches up to 2 s later. A large command that a voter discards without a reconnect is repeated after about 6 s. One voter commits one batch of 16 KiB at a time instead of four.

**Tests.** `TestBurstOfRequestsExecutesOnCongestedLinks`, `TestResendsStayWithAVoterThatHasTheRequest`,
`TestSubmissionPrecedesQueuedLoadReports`, `TestFetchIsAnsweredOnceAt500Kilobits`.
