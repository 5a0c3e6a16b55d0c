# A task started without isolation when its node was short of descriptors

**Found by** a trial of other systems' public bug reports, with a limit of 64 descriptors on a kernel without Landlock.

**Cause.** Any failure of the namespace probe counted as a kernel without namespaces, so EMFILE selected the next weaker mechanism.

**Fix.** Only a refusal does: EPERM, EACCES, EINVAL, ENOSYS, ENODEV, EOPNOTSUPP, EROFS or SIGSYS, from the clone or from the probe's mount, and ENOSPC
if the namespace limit is 0. Every other failure fails the start, which the runner retries. A list of transient errors was rejected,
because an unknown error would then remove the isolation. A Landlock rule that cannot be added for lack of descriptors also fails the start;
it had left that path forbidden.

**Test.** `TestOnlyARefusedProbeSelectsAWeakerMechanism`.
