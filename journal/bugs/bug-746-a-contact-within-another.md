# Bug 746: a contact within another cost that one its earlier seconds of downlink

A model found it by reading `onboard/recorder.go`. In a test, links that lasted 130 s together brought down 80 s of data. Data could so come down later than its owner expected.

**Cause.** Data is counted as each link ends, from the end of the link before it. That is wrong if the earlier one to end began later.

**Fix.** The recorder keeps the seconds that recent links have used, and each link sends in all of its others. Data is dated no earlier than the inner link's end, since older data came down through that.

**Cost.** None.

**Test.** `TestALinkWithinAnotherCostsThatOneNoSeconds`.
