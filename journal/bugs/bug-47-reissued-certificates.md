# Bug 47: one voter stalled every ledger by reissuing a certificate, or raised its cut

## How it showed
A voter signed one vote after another, each with a lower cut, and put each in a certificate. All honest nations saved and published every one, and judged all the
revoked nation's deeds again: 2,000 made 2,000 rulings, and no orders were granted meanwhile. And a voter that named a late deed had it honoured, though a majority had voted without it.

## Cause
Any certificate with a lower cut replaced the known one, and a voter has 2^64 cuts to choose from. A ledger's own count took the highest cut of all the votes, however many there were.

## Fix
Certificates for one motion are merged. A ruling's limits are the lowest that any majority of its votes gives. A voter that has signed two different votes counts as having seen
nothing, so it can change a ruling only twice. To ignore certificates after the first few would have left nations with different cuts for good.

While a motion has no majority without the liar, its vote still sets the cut. That gains it nothing over not voting, which leaves every deed honoured, and the next honest vote ends it.

## Tests
`TestReissuedCertificatesCostALedgerLittle`, `TestOneVoterCannotMakeEndlessRulings`, `TestOneVoterCannotRaiseTheCutOfAMajority` and `TestRulingsAreFewAndAgreeWhateverVotersSign`.

## Cost
A certificate may have every nation's vote, and two of a liar's. With more votes than a majority, a deed that too few of the voters saw falls, as it did before whenever
some nation counted a majority without them. The signatures of a reissued certificate are still checked, like those of any other notice.

## Review
Merging was tried with votes that are months apart, in any order, and against a replica that has only the saved certificates (`TestRulingsAgreeHoweverFarApartTheirVotesAre`).
It let lapsed votes lower the limits, which is mended under [bug 43](bug-43-old-votes.md). A liar whose vote is needed still sets the cut, which gains it nothing over not voting.

## Since then
[Countersigning](../countersigning.md) did away with cuts and fallen deeds, so the tests above that were about those are gone.
