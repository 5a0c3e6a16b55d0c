# Defaults that lost data or let someone in

A rereading of the manual's warnings gave the cases below. Each has a test, most of them in
`test/e2e/defaults_test.go`.

## Cursors

Any read token could move or delete any cursor, and so release results that another consumer had not read.

- Prefixing cursor names with the token id needs no flag, but a replacement token silently gets a new cursor, and the
  old one fills the disks. Rejected.
- An owner stored with each cursor needs a transfer command. Like the prefix, it lets a token be the first consumer of a
  pipeline and release everything before the intended one starts. Rejected.
- The token names its consumers. It needs no state, and a mistake is an error that names the remedy. Chosen.

A publish token can still use or forget any producer id. It can publish arbitrary messages anyway.

## Task processes

| Option | Start of `true`, unprivileged, on a busy host | Verdict |
| --- | --- | --- |
| No isolation | 1.4 ms | |
| Another user id | | Needs root. |
| User and mount namespace | 10.1 ms | Hides exactly the chosen paths. AppArmor and containers may forbid it. First choice. |
| Landlock | 5.7 ms | Fallback. |

The first plan was Landlock alone. It has only rules that allow a subtree, so hiding `/tmp/field/node1.pem` forbids every
new file in `/tmp`. go-landlock restricts all threads, so it would need a launcher process too; restricting one temporary
thread takes three system calls. That thread must not be the main one, whose credentials guard `/proc/PID/mem`.

The unit now allows user and mount namespaces, for kernels without Landlock. That exposes more of the kernel to tasks.
No test runs the unit under systemd.

## Connections without a token

Refusing connections at a limit would let idle ones lock everybody out. Closing the oldest lets one host displace the
handshakes of others. So the busiest host loses its oldest, and a real client pays no further round trip. Each such
connection can still fill its flow-control window, 8 MiB with QUIC, and open 4,096 streams.

## Revocations

A wiped node knows only its credentials, so no list can protect it. `Bootstrap` therefore needs a role that no stored token
has, and the command signs one with the authority's key.

Clients receive the revoked node names with `Discover`, unless their hash is current. The list is not signed, because
`node revoke` would then need the offline key, at the moment when speed matters. So a stolen node that a client reaches
first can withhold the list, or name intact nodes. It has that client's token by then in any case.

## Peer records

Deleting a record resets its packet and message numbers. A process that returns from a long partition discards the lower
numbers as replays. A record id in the hello would fix that with a new wire version. Instead, new records continue after the
highest numbers of deleted ones. One retention of ten minutes for all peers without a known address broke the promise that
a sender can be answered, in two tests. So it applies to removed members only, and other unknown peers last a day.

## Pipeline size

A consensus command had to fit one WAL record, which refused definitions above 299 KiB. A record of 1 MiB does not fit the
smallest WAL segment, and compression has no worst-case bound, so a command now spans up to four records. With nine voters
on the emulated radio, submitting 295 KiB takes 1.7 to 2.0 s, and 1,023 KiB 5.2 to 5.3 s (9 and 30 nodes, one run each).

## Pipes

`consume --follow | program` acknowledged what was in the pipe when the program failed. Waiting for an empty pipe would
deadlock a parent that reads after the exit. So the cursor follows the reader while the command runs, and the rest is
acknowledged at the exit only if the pipe is still open.

## Left alone

A new consumer misses what all earlier ones have acknowledged: that is the rule by which logs are trimmed. The testbed's
worker connection is unauthenticated, but exists only with an explicit `--listen`.
