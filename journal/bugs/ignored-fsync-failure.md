# A failed fsync was acknowledged on Linux 6.1

**Found by** an independent model tester, by reading, before any release had the code.

**Symptom.** With asynchronous commits, a node acknowledged a write whose `fdatasync` had failed, for example with EIO or ENOSPC. That breaks P1.

**Cause.** The chain of write, `fdatasync` and `statx` asked the kernel to skip the completions of successful requests. In some kernels, `io_fsync`
stores its error without marking the request as failed. They skip its completion, continue the chain, and report the successful `statx`.

**Evidence.** The package's existing tests sync `/dev/null` and a pipe, which fails with EINVAL. They ran in QEMU on Debian's kernels:

| Kernel | Before | After |
| --- | --- | --- |
| 6.1.170 (`6.1.0-47`) | Two tests fail: the commit returns no error. | Pass |
| `6.1.0-61`, 6.12.124, and the development machine's 7.3 | Pass | Pass |

So the kernels have been fixed, but a vehicle's kernel may never be updated. We did not find out which other versions have the defect.

**Fix.** The `fdatasync` always has a completion, and a commit ends with the first error of its chain. The second completion follows within microseconds; its cost was not measured.

**Test.** `TestEachFailedRequestEndsItsCommitOnce` on an affected kernel, and `TestCommitNeverSkipsTheCompletionOfItsSync` on any.
