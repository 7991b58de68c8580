# Bug 583: a nation that is reinstated during a cut refuses its own quota (open)

A model saw it in three drills of one seed, with five nations. The nation hears of its revocation and its reinstatement from its satellites, and then refuses orders as `uncleared` until the cut ends.

**Cause.** A thief of the revoked key may have had deeds countersigned. So a reinstated nation uses an hour only once a quorum of witnesses has testified that there are none.
Satellites carry certificates, but testimonies travel only in the witnesses' logs.

**No fix has been tried.** Granting without testimony is unsafe after a theft, and a revocation doesn't say whether there was one. The testimonies could travel with the certificate, which changes the protocol.

`TestANationThatIsReinstatedDuringACutGoesOnTasking` is expected to fail. A routine change of key doesn't have the bug: `TestANationWhoseKeyIsChangedDuringACutGoesOnTasking` passes. Both have three nations.
