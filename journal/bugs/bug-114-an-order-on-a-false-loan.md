# Bug 114: an order on a false loan took the quota of one within the share

## How it showed
The reviewer of the documents found it, while trying [a lead](../work-that-did-not-land.md#its-last-leads) about orders that get on board out of turn. A nation grants an order on its share. A partner gives it energy, unasked, and spends that on board.
The nation grants a second order on the gift, for an earlier window. That one ran, and the first expired as `over_budget`, though the guarantees call it safe.

## Cause
The satellite charges commands to one balance, as they come. They come in the order of their windows, and not of their grants.

## Fix
A command says how much its owner needed beyond its share when it granted that order. Its proof has always covered that. The satellite refuses the command unless it has that much
credit that was paid, or that the owner has given away again (`backed` in `onboard/command.go`). Credit on board only grows, so with honest lenders the rule refuses nothing.

To take a segment's commands in the order of their grants would not do, since the first may come in a later segment.

## Tests
`TestAnOrderOnAFalseLoanTakesNothingFromOneWithinTheShare` fails without the fix, for energy and for storage.

## Cost
Up to some 8 bytes for a command on borrowed budget, and a new wire version. A grant still allows 80 bytes for each command.
An order that needed the false loan is now refused even if quota happens to be left on board, as when an earlier order was cancelled or refused.

## Review
Nothing broke, and the test fails without the fix. The risk is that an honest order is refused. None was in [the run with gifts and cancellations](bug-111-a-gift-after-a-false-loan.md#review) on real processes.
An owner can get past the rule by claiming gifts that it never made, but is still held to its balance.
