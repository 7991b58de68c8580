# Bug 13: a revoked mandate's command ran after the satellite lost its disk

## How it showed
Nation 1 voted to revoke nation 0, and was cut off. Nation 2 voted too, made the certificate and took it on board. The satellite then
lost its disk. Nations 0 and 1 ended its safe mode, and it ran nation 0's order. Nobody lied.

## Cause
Safe mode ended once any majority was heard, because two majorities share a nation. But that nation has only *voted* for the
revocation. It need not have seen the certificate.

## Fix
A segment lists its sender's open votes to end a mandate, which a grant of the next one does too (`votesToEnd` in `ledger/segment.go`).
Safe mode now ends mandate by mandate (`onboard/safemode.go`): a mandate stands once no motion's voters, together with the nations not
yet heard, are a majority. Votes are counted by motion, so votes that have not carried stop nobody once enough nations are heard.
An order on borrowed quota also waits for the mandates under which its hour's deeds were made, since a lost certificate may have felled them.
A vote that lapses is still listed until every partner's log has been read past that time (`ledger/lapsed.go`), since the voter may have been cut off all along.

The auditor's `stale_never_runs` excused this. It now does so only if a nation has lost its ledger as well.

## Tests
`TestARevocationOutlivesTheSatellitesDisk`, `TestARevocationOutlivesTheSatellitesDiskAndTheVote` and `TestALoanThatARevocationFelledStaysFallenWithoutTheSatellitesDisk` fail without the fix.
`TestVotesThatHaveNotCarriedKeepNobodyInSafeMode`, `TestALapsedVoteIsForgottenOnceAllPartnersAreHeard` and `TestFalseVotesDoNoMoreThanSilence` keep it from costing more than it must.

## Cost
After a restart, each nation with an open vote against a mandate means one more nation to hear before that mandate's orders run.
That lasts 33 days from a vote that doesn't carry, and longer while some partner is not heard.
Segments to a satellite that has ever restarted grow by 40 bytes for each nation that their sender has an open vote against. To keep that
bound, several votes against one nation go as one, which counts for any motion. The wire version is 4.

## Review
False votes, replays and new keys did no more than silence does. A voter that hides its vote still defeats the rule, which `TestARevocationOutlivesTheDiskThoughAVoterHidesItsVote`
shows as an expected failure. The story `an-old-disk` only logs a line earlier: two nations had been heard by then.

## Why the rest stays
Among three nations, a satellite with an empty disk hears nations 0 and 1. Neither shows a vote, and nation 2 is cut off. It sees the same in two histories:
- Nobody has voted. The brief wants nation 0's order to run, since owners must be able to act while others are offline.
- Nations 1 and 2 revoked nation 0, and nation 1 hides that. The brief wants the command refused.

In general, let a certificate take *m* of *n* votes, and safe mode end once *h* nations are heard. The unheard may all have voted, so *m* + *h* − *n* hidden votes defeat the rule.
Among seven that is one for four heard, two for five, and three for six. So only hearing all seven holds against any minority of liars. Then one nation that is cut off stops all the others on
every satellite that restarts, and one liar can do that by silence.

We tried one more nation than a majority, which is a change of one line. The test above then holds, but among three that is everybody. In the simulator's runs with a restored nation, which is silent, the other nations' orders expired after
undisturbed contacts (`grants_run`, seeds 1 and 3). One false vote also stopped an honest nation though all three were heard (`TestFalseVotesDoNoMoreThanSilence`). It was not kept.

## Five of seven
Among seven or more, safe mode now allows for one hidden vote (`hiddenVotes`), so it takes five nations and not four. That ends once all are heard, or a minority's open votes would stop a nation.
`TestOneHiddenVoteEndsNoSafeModeAmongSeven` fails without it. Two liars still defeat it, and so does one among six or fewer. So does a last voter that shows its certificate to the satellite alone.

A nation that is cut off is still heard through its own stations, so a cut only makes safe mode last longer. In a split of four from three, a satellite now needs a contact with each side.
The real cost is that three nations that are down, or silent on purpose, keep a restarted satellite in safe mode, where it took four (bug 14). Each open vote counts as one of those, as before.
We kept it, since that only loses windows, and says so. The simulator was made to draw seven nations for seeds 1 to 20. All passed, with 72 restarts of satellites, and 817 orders ran where 820 had.

A review of this saw the test fail without it. With real processes and seven nations, a satellite with no disk resumed nobody while three were down, and all five that it heard once one was back.
Among an even number, a majority already allows for one hidden vote, so it takes no more. The documents now say so.

## Since then
[Countersigning](../countersigning.md) did away with cuts and fallen deeds, so the tests above that were about those are gone.
