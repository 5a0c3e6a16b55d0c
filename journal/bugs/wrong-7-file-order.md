# WRONG-7: `publish --file a/* --file b/*` reordered the files

**Found by** an independent model tester of the clients.

**Symptom.** The files arrived as a0 b0 a1 a2 b1 b2.

**Cause.** All values of the flag preceded all positional arguments.

**Fix.** Each `--file` first takes the positional arguments that were parsed before it.

**Cost.** None.

**Test.** `TestStandardStreamsAndFiles/FilesKeepTheOrderOfTheCommandLine`.
