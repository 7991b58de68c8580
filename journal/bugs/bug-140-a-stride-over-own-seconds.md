# Bug 140: a gift whose proof was too large hid the nation's own seconds

## How it showed
Reading the search for a window, while tracing a `no_pass` in the simulator. That refusal was true: the contact was full. This one was not.
A partner gave a nation one second, just before a block of the nation's own, in a deed that came after 80 others. An order whose range held both was refused `no_pass`.

## Cause
The search tries borrowed seconds too. If a window's proof doesn't fit the contact, it strides on by 150 s or more, and so passed the nation's own block.
It looked again at the nation's own quota alone only if it had found a window on deeds, or had worked out 2 MiB of proofs.

## Fix
It looks again whenever it has passed over a window (`placeCounting` in `ledger/place.go`).

## Tests
`TestAGiftThatCannotBeProvedHidesNoOwnSeconds`.

## Cost
One more search for an order that meets a full contact. Not measured.

## Review
The fix is not whole. The second search looks only at the nation's own quota, so an order that needs those seconds and some borrowed energy is still refused. Without the unprovable gift it is granted.
`TestAGiftThatCannotBeProvedHidesNoOwnSecondsFromAnOrderOnOtherCredit` showed that.

## The rest of the fix
A stride now stops at the next seconds that are the nation's own, or that came from a giver on whose seconds no window has failed in that hour and after that contact (`ledger/stride.go`).
That test passes, as does `TestAGiftThatCannotBeProvedHidesNoOtherPartnersSeconds`; both fail without it. It costs up to one try more for each giver, within the same 2 MiB of proofs.
A stride could still pass a provable gift that came just after an unprovable one from the same giver ([bug 216](bug-216-a-stride-over-the-same-givers-gift.md)).

## Second review
Both new tests fail without the stride. By reading, it always moves on, and the bound on proofs still ends it. Nothing new was found. No uplink was filled with real processes.
