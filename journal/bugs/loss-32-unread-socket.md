# LOSS-32: `consume` acknowledged unread results in a socket pair

**Found by** an independent model tester of the clients.

**Symptom.** A parent such as Node.js connects its child with a socket pair. When it failed without reading, all results were
gone.

**Cause.** Only FIFOs were inspected.

**Fix.** `SIOCOUTQ` bounds the unread bytes of a socket. It is zero after the reader has closed, so the socket's error counts as
unread data.

**Cost.** The kernel counts its overhead, so results are acknowledged later than in a pipe.

**Test.** `TestStandardStreamsAndFiles/UnreadResultsInASocketAreNotAcknowledged`.

## TCP

**Cause.** There `SIOCOUTQ` falls to zero when the peer's kernel has the bytes. An independent model reviewer of the open bugs showed that, on one host, the kernel also reports the peer's receive queue.

**Fix.** An exact `NETLINK_SOCK_DIAG` query for the reversed address pair adds that queue. A peer that was found and then disappears has left its bytes unread, because it is gone before its reset
arrives; one that has read everything and closed stays visible for a minute. The kernel answers with a listener if it has no such connection, which is no peer.

**Rejected.** `SocketGet` of `vishvananda/netlink`: it dumps the socket table, compares only the ports, and misses the dual-stack peer of an IPv4 socket.

**Cost.** One query per inspection. A reader that waits for the exit gets the failure after 20 s, as with a pipe.

**Tests.** `TestUnreadBytesOfALocalTCPPeerAreCounted`, `TestListenerIsNoTCPPeer`, `TestUnreadResultsInATCPSocketAreNotAcknowledged`.

**What remains, and why.** A peer on another host, or in another network namespace, which an unprivileged process cannot query. Its kernel sends the same acknowledgements whether or not the
reader has read, until that closes. Waiting for the close would acknowledge nothing under `--follow`, and hang with a reader that waits for the exit
(`TestResultsAreAcknowledgedOnceARemoteTCPPeerHasReceivedThem` in `test/audit`).

## Independent review

An independent model reviewer agreed that the remote peer is [inherent](../../docs/guarantees.md#inherent-limits). The command could refuse such a socket, but a pipe
into a program that forwards the bytes loses the same results.

## macOS

There `inspectPipe` reported nothing. The fix follows the sources of XNU 12377.1.9, and **has only been compiled**, for lack of a Mac. `TestUnreadBytesOfAPipeAreCounted` is the same on both systems, and has run on Linux.

| Output | Unread bytes | Closed reader |
| --- | --- | --- |
| Pipe | `st_size` of the write end (`pipe_stat`). It is 0 once the reader has closed. | `POLLHUP`, checked afterwards. Nothing further is then acknowledged. |
| Unix socket | `st_blksize` minus `SO_SNDBUF` (`uipc_sense`, `uipc_send`). `SO_NWRITE` is always 0, because a send appends to the peer's buffer. | The same. |
| Named pipe | `EVFILT_READ` on the write end (`fifo_charcount`). Its `st_size` is that of the file system's node. | `EPIPE` from an empty write. |
| TCP | Refused. The peer's queue is only in an undocumented table of `sysctl`. | |

**Cost.** A reader that closes, as `head` does, gets the results again that it has read since the last inspection, up to 100 ms earlier.
