# The checksum of a stage's code depended on Go's Unicode tables

- **Found by** an independent model reviewer, by reading. No release was affected: all were built with Unicode 15.0.
- **Cause.** `computeCodeChecksum` and the ids of timers hashed the output of `%q`, which escapes what the Go release does not know as printable. A later Go would
  compute another checksum for a setting with a newer character, and stop the task as if a forced recovery had undone its update.
- **Fix.** `stablequote` prints only characters that were assigned in Unicode 15.0, by the versioned tables of `golang.org/x/text`.
- **Tests.** `TestEveryCharacterIsQuotedAsInUnicode15` has the checksum of all code points, so it also fails if a later Unicode changes a category. `TestCodeChecksumEqualsThatOfEarlierReleases`.
