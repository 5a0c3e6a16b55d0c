# An artifact upload in a minority took minutes to be refused

**Suspected by** an independent model tester of the control plane, from reading, and then shown in the simulator.

**Cause.** The upload tried three unreachable members every 3 s, until none was left.

**Fix.** A node that has a silent holder and no contact with a quorum answers `NO_QUORUM`.

**Test.** `TestArtifactUploadInAMinorityIsRefused`.
