# Bug 246: a replica whose mirror's writes hung refused orders that a partner would have lent for

## How it showed
A reviewer read it in the code. In a test, one write to a leader's mirror was held, and a partner then cancelled a large order. The leader refused an order `no_energy`, for good.

## Cause
Nothing timed the mirror's writes, and no lease runs out while a chunk is being taken in. So the partner seemed abreast, and was judged by a mirror that stood still.

## Fix
`feed/stall.go` counts for how long writes have been under way with none ending. It counts its own beats, so a pause of the process adds nothing.
- After 2 s, and until a second after a write ends, an order that would be refused for want of quota waits for the mirror (`plan` in `node/submit.go`). It gets 503 if its time runs out.
- After 10 s the replica logs an error, is blind as in [bug 171](bug-171-refusals-for-want-of-a-mirror.md), and counts no partner as reached, so a sibling takes the lead.

Blindness alone would not do: it gives 503 only if the mirror says that somebody could lend. The mirror is not thrown away, since it is sound, and in a cut can't be fetched again.
The replica goes on lending, since its witnesses' silence may be its own: under load the test showed a partner's order refused for that. If every mirror hangs, the leader stays, and the nation's own quota is granted as ever.

## Tests
`TestALeaderWhoseMirrorHangsRefusesNothingAndMakesWay` and `TestANationWhoseMirrorsAllHangGrantsItsOwnQuotaAndLends` fail without it. Their replicas and stations share one process.
`TestASlowMirrorIsNotTakenForOneThatHangs` holds the limits.

## Cost
While its writes hang, a replica gives 503 even where a refusal would have been right. Its lists lack partners' new orders, and name those partners as `unheard`.
If it is also cut off from its witnesses, it makes loans that stay pending.
For the first 2 s it judges by the mirror as it is. A read of the mirror that hangs is not timed.

## Review
A tester saw both tests fail without the wait for the mirror, and the second without the rule on lending. They passed 40 times each, and 20 with the race detector. No hang was tried on real processes.
To see why a healthy replica refuses in them, 16 to 24 copies ran on one core. Nearly all refusals came while the lender had been silent for seconds, mostly for want of a leader, which counts as a cut.
With 24 copies the leader often did not make way within the test's 30 s.

One refusal was wrong. By its state and the code, a lender's silence during the hang was counted against it, and it took over the one second allowed to be heard again.
Now every partner is given 3 s when the writes go on, as after a stall (`TestALenderIsExpectedAgainWhenAMirrorThatHungGoesOn`). In a real cut, that holds up refusals for as long.
A second reader found nothing wrong in the review's mend, by the code.
