# HANG-68: fixed timeouts restarted transfers on slow links

**Found by** an independent model tester of field use, as leads. A model developer reproduced them on real processes at 500 kbit/s and a round trip of 400 ms.

**Symptom.** Without any fault, an output, a publish or an artifact of 2 MB did not complete in 280 s, and an export failed with `CONFLICT`.

**Cause.** Only a whole message counted as progress, and one takes up to tens of seconds on such a link.

**Fix.** The transport reports when the oldest large message of a peer last advanced (`platform.Progress`), and timeouts start there.

| Transfer | What the timeout did | Now |
| --- | --- | --- |
| Writes to a follower | Replaced it after 16 s, or when the writes delayed its probes | It stays while they advance. |
| Repairs and reads | Sent them again after 1 to 16 s | After a minute, if the link advances. The first copy still counts. |
| Artifacts and snapshots | Changed the source, or discarded all chunks, after 3 s | The source stays. An artifact keeps its chunks for 10 minutes without one. |
| Offers and queries of artifacts | Waited behind the writes of logs | They are urgent. |
| Pages of an export | Requested them again at each poll, and ended the export after a minute | The gateway waits, and the export allows for the page's size. |
| Uploads of the Go client | Started again after 1.4 s without a response from the node, whose link was full | After a slow upload, that is up to 8 s. |
| Downloads of the Go client | Started again when a lost packet held back the stream for 1.4 s | Any data on the connection counts as a response. |

**Failed attempts.** Without a limit, the traffic of other logs could hide a lost read for good. Repeating a read every 4 s sent
most replies twice, because the request arrived just as the reply left the queue.

**Not changed.** On a relayed route, progress covers only the first hop. A publish above 500 KiB is sent again below 100 kbit/s,
and the restoration of a damaged entry asks every second; both accept the first copy.

**Cost.** A follower that receives writes but answers no probe stays until their window is full, for at most 16 s. A Go call with a request of 64 KiB needs 8 s to
leave a failed node, and so may a stream whose last large request took over 3 s.

**Tests.** `slow_link_test.go` in `replog` and `client`, `slow_transfer_test.go` in `simulator`, `slow_export_test.go` in `gateway` and `runner`, and `TestLargeUploadOutlastsDelayedProbes`.
