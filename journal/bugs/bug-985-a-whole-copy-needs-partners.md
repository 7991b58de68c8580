# Bug 985: a nation whose stations have its whole copy still needs its partners' vote (open)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** A nation that loses most of its disks grants nothing until partners vote it a new life, so not in a cut, though its stations have all that it confirmed. Its open orders then expire, and it is no witness for four days' hours.

**Cause.** [A new life](../a-new-life.md) was designed when the copy could lack the last second, so it assumes the worst, and takes a new mandate. That ends the old mandate's orders. The copy has no record of what the nation countersigned. If most nations are lost at once, nobody is left to vote.

**Why it is no limit.** Since [bug 502](bug-502-the-last-second.md), nothing leaves a nation before most of its stations have it. A copy that held all of the ledger could bring it back as it was. The brief wants a cut-off nation to go on.

**Left to try.** No fix was tried. The copy needs the witness's records, the deeds and the state of each lane, and sealing the keepers must fence an old site with no new mandate. That is a change of protocol. A vote would remain for a nation that has lost its stations too.

**Expected to fail.** `TestACutOffNationGrantsAgainFromItsStationsCopy`, `TestAnOrderForLaterRunsThoughItsNationLostItsDisks`, `TestPartnersTransferQuotaThoughTheirWitnessLostItsDisks`.

## Fixed

A nation now [goes on from its keepers' log](../a-recovery-needs-no-partner.md). A new life keeps the costs above, and is needed only if that log can't be had.
