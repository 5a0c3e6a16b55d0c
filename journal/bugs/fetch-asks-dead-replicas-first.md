# A read asked dead replicas before the live one

**Found by** a study of mass failures in the simulator: when an owner and its standby were lost together, the new owner's
first read took 830 ms longer than needed.

**Cause.** The fetcher indexed its list of sources by the attempt count, but that list is sorted by health. A read that had gone
to the standby before its verdict found the live replica at index 0 afterwards, and so asked the standby again, then the dead
owner, and only then the live replica. It also waited for its timeout although the verdict had arrived.

**Fix.** A fetch remembers which sources it has asked, and takes the best other one. A verdict about its source ends the attempt at once.

**Test.** `TestReadAsksTheLiveReplicaAsSoonAsItsSourceFails`.
