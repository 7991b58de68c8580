# Room on the uplink for small nations' proofs

**The problem.** At full size the smallest nations were the slowest, and the worst filled 55%. A grant must fit its owner's part of its last contact, with all the deeds that it rests on.
A share of 0.25% had 5 kB, which is about a dozen deeds. So it borrowed windows that it couldn't prove, and borrowed again.

[Pieces](small-shares.md) had since given every share at least 1/48 of a contact. We asked what was still lost.

## The options

These are single runs of `bench/lending`, with no faults, to mission second 4,000. The shares are 1, 2, 17, 30, 50, 100 and 200, and the hungriest nations have the smallest.
The last column adds 17 nations that order nothing, and stops at 2,800. The model has no satellites, so no deed is ever on board already, and its proofs are longer than real ones.

| fill: overall, hot, worst nation | `crisis` 11 | `crisis-many` 12 | the same among 24 |
|---|---|---|---|
| at least 1/48 | 95.9, 92.7, 92.9 | 98.3, 96.9, 95.2 | 94.1, 90.6, 90.4 |
| that, and one countersignature's bytes in place of four | 97.9, 96.4, 96.6 | 98.5, 97.3, 97.4 | 95.2, 92.4, 92.0 |
| that, and a quarter of the contact dealt equally | 98.1, 96.8, 96.9 | 98.5, 97.3, 97.4 | |
| that, and half | 98.1, 96.8, 97.0 | 98.5, 97.3, 97.4 | 94.9, 92.0, 92.0 |
| **three quarters equally, in its place** | 98.1, 96.8, 97.0 | 98.5, 97.3, 97.4 | 95.0, 92.1, 92.6 |
| all equally | | | 95.2, 92.4, 91.8 |

`region` 13 filled 97.2% with any of them, since its deeds are spread over the fleet.

The second row only counted fewer bytes, to see what signatures that add up would be worth. They gain no more than a fairer deal, and need new cryptography on board. So we didn't build them.

We kept three quarters. Among 36 nations the smallest then has 2.1% of a contact, where it had 1.4%, and a share of 50% has 15%, or some 2,800 commands. With all of it equal, that nation would have room for 500.

**Only a charter with `small_shares: pieces` has it,** so no running Accord changes. Stations and owners must agree on the parts, and a granted order counts on its owner's.

## What is left

Among 24 nations the uplink explains only one point of the six that are lost, and 1% of loans still take a second ask. We have not found why.
A borrower still can't tell a proof's size before it asks, beyond one least deed. With this much room that seldom shows: the p99.9 of all waits in `crisis` 11 was 143 ms in every row.
