# Bug 583: a nation that was reinstated during a cut refused its own quota

A model saw it in three drills of one seed, with five nations. The nation heard of its revocation and its reinstatement from its satellites, and then refused orders as `uncleared` until the cut ended.

**Cause.** A thief of the revoked key may have had deeds countersigned. So a reinstated nation uses an hour only once a quorum of witnesses has testified that there are none.
Satellites carried certificates, but testimonies travelled only in the witnesses' logs.

**Fix.** Each satellite relays the testimonies for its own hours (`ledger/relay.go`, `onboard/testimony.go`). It asks the witnesses as it learns of the reinstatement, and again whenever the nation says that it awaits them.
The nation takes the satellite's word for who testified, if that was under the witness's present mandate. The rule for clearing an hour is unchanged.

To grant without testimony is unsafe after a theft, and a revocation doesn't say whether there was one. Testimonies in booked segments would take room that grants have counted on, so they go up only in replies.

**Cost.** Each satellite needs a contact with a quorum of the witnesses, and then one with the nation. A testimony has some 75 bytes for each hour in which the nation has lent, and goes up only if it fits a quarter of the witness's share of a contact.
A satellite or a witness of wire 12 takes no part. While a witness is down, each contact hails it, for up to five days.

**Tests.** `TestANationThatIsReinstatedDuringACutGoesOnTasking`, `TestRelayedTestimonyClearsNoHourThatAThiefHasUsed`, `TestTestimonyIsRelayedAgainAfterARestart`.
A routine change of key never had the bug: `TestANationWhoseKeyIsChangedDuringACutGoesOnTasking`.
