# 541: a partner is carried to an address of its choice

**Found by** a model that read the code. Reproduced in virtual time, against a listener of the test's own.

**Cause.** `Carry` checked that it heard the wanted leader, which an old connection could show, and then dialled whatever the roster listed now. A partner could list an address of the carrier's own network, or point its name there, and have its bytes spliced through.

**Fix.** For a partner, `Carry` dials only the IP address and port of an open connection on which that leader has proved its key (`ProvenPath`).
The other calls that a roster can aim send only a TLS hello or one fixed byte.
Closing connections on a change of address, as bug 560 does, was not enough: a name can change with no roster.
Behind a nation's proxy, the proxy resolves names, so there it is the proxy that must refuse private addresses.

**Cost.** None that we could name: the carrier already had to hear that leader.

**Test.** `TestAPartnerIsNotCarriedToAnAddressOfItsChoice`.
