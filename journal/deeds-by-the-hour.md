# A deed covers one hour of one satellite

## The problem
The first plan lets a deed cover several hours. Ground and satellite must agree on holdings while seeing different deeds in
different orders, a revocation must be able to unpick them, and old ones must be forgotten. With deeds that span hours,
one late deed ties all its hours together, and through them every deed that rests on it.

## The choice
One deed, one hour. Each hour of each satellite is then a page that is judged, replayed and dropped by itself. The price
is more signatures. A crisis that moves six hours of twelve satellites from six lenders needs 432 deeds in place of 72.

## Three things that were not obvious
- **Order and funding are different links.** At first a deed simply named the deeds before it. But "what rests on a
  fallen deed falls" would then poison an honest lender's page for good, since each of its deeds names the last. So
  `after` only orders, and only `funded_by` passes a fall on.
- **Funds count only the credits that a deed names.** If they counted all that happened to have arrived, two honest books
  could disagree about whether a deed was funded.
- **A deed must name the credits that its giver's own orders need, too.** Take a share of 10, all claimed and on board.
  The nation borrows 5 and lends 5. The gift needs no credit, so the satellite could learn of the debit alone, see a
  balance of 5, and refuse orders that were sound. `Draft` therefore funds claims and gift together.

A fallen deed is not checked at all. It credits no one, so it can harm only its giver, and this lets a satellite take in
a nation's real deeds next to those that a thief signed with its key.

## Two limits that disagreed
A satellite kept at most 256 kB of one giver's deeds for an hour. A ledger counted only their number, 256. We thought that no
honest giver came near either. But each deed names the credits that fund it, so quota that goes to and fro makes ever longer ones.
An experiment in [pushing quota](lending-ahead.md) did that on a starved machine. After some 210 deeds the satellite dropped the rest
without a word, and refused orders that had been granted on them. Two drills in eleven failed `no_overlap` so, with 2 and 35 orders.
Nothing overlapped, but a grant is meant to run.

We spent a long time on the wrong suspect, that day's change to proofs. Counting deeds by hour in a failed run's record took a
minute. Both limits are now the book's, which ground and satellite share, so a giver can't make the deed that would be dropped. Top-ups
also stop after 48 deeds of an hour.
