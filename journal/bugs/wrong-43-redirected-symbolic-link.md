# WRONG-43: a symbolic link in an artifact named another file on the node

**Found by** an independent model tester, on real nodes. With `current -> real/deep`, the link `current/../f` names `real/f`. The task got a link to `f`.

**Cause.** Targets are cleaned lexically, so that no chain of links leaves the artifact. That changes the meaning of `..` after a link. `bbb3013` cleans them too.

**Fix.** The commands and the Go client refuse a link whose cleaned target is another file. An archive that another program has packed is still cleaned.

**Test.** `TestLinkThatCleaningWouldRedirectIsRefused`.
