# OTHER-10: a vehicle that started out of range advertised another interface for good

**Found by** an independent model tester of field conditions.

**Symptom.** It advertised the address of `docker0` after its mesh interface had got one.

**Cause.** The node chose its only network at the start, and followed that interface alone.

**Fix.** When a derived address has rivals, the source of the route to a join address decides.

**Cost.** A node without a join address still needs `advertise` in that case.

**Test.** `TestDerivedAddressMovesToTheNetworkThatReachesTheCluster`.
