# An export with a page above 500 KiB never finished

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** with keyed values of 1 MB, `state export` received no page at 20 Mbit/s.
- **Cause:** that of [the large request](hang-13-slow-large-request.md), for a reply. The answer to a poll overtook the page, so the gateway
  asked again under a new id, and discarded each page.
- **Fix:** such a request keeps its id, and the owner reports it as pending while it has data queued for that gateway.
- **Cost:** on a busy link, a page that was really lost is sent again only after its transfer time at 100 kbit/s.
- **Test:** `TestResentRequestForAPageKeepsItsID`.
