# HANG-80: a spool upload blocked an artifact download

- **Found by** an independent model tester of the core, on four real nodes without a fault. It was a regression of [HANG-68](hang-68-fixed-timeouts-on-slow-links.md).
- **Symptom.** Five of eight tasks waited for their artifacts for as long as three vehicles uploaded to their node.
- **Cause.** Any bulk message from the source postponed the timeout of a download, without a limit. A request that the source had dropped was never repeated.
  Control and consensus snapshots use the same code.
- **Fix.** After two timeouts without a chunk, the download repeats its last request once. If that chunk arrives first, it repeats the earlier ones.
  After a minute without a chunk, the timeout applies regardless of the link.
- **Rejected.** Repeating the whole window would multiply the traffic on a slow link. The limit alone would cost a minute for each dropped request.
- **Cost.** Where one chunk takes over two timeouts (below about 90 kbit/s per artifact), there is up to one duplicate per chunk. Below 9 kbit/s, the source changes each minute.
- **Test.** `TestOtherBulkMessagesDoNotHideLostRequests`. The tester's script passes.
