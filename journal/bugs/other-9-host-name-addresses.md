# OTHER-9: only the first address of a host name was dialed

**Found by** an independent model tester of field conditions.

**Symptom.** A name whose second address had the node could be neither joined nor used by a client.

**Cause.** `net.ResolveUDPAddr` returns one address.

**Fix.** The dialer hedges over all of them, IPv4 first.

**Cost.** None.

**Test.** `TestEveryAddressOfAHostNameIsDialed`.
