# OTHER-16: oversized or malformed JSON requests had no error code

**Found by** an independent model tester of the clients.

**Symptom.** 25 MiB gave the HTTP status of `BACKPRESSURE`, and bad base64 a bare 400.

**Cause.** Connect refuses them before any interceptor.

**Fix.** The body's reader returns `TOO_LARGE` itself. The codec leaves its error in the request, where the interceptor finds it.

**Rejected and failed attempts.** A codec's own error does not work, because Connect wraps it without its metadata.

**Cost.** None.

**Test.** `TestRefusedJSONRequestsHaveAnErrorCode`.
