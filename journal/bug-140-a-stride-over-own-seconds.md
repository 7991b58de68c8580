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
`TestAGiftThatCannotBeProvedHidesNoOwnSecondsFromAnOrderOnOtherCredit` is expected to fail. A stride that stops at the nation's next own second is left to try.
