# The ledger replicates commands, not their effects

## The problem
Three replicas must hold the same orders, and any of them must answer. Deciding an order needs things that differ
between replicas: the time, which stations can be reached, what partners have free, floating-point orbits, and keys.

## Options
1. **The leader decides, and Raft carries the writes.** Followers do less work, and the leader may use anything it
   likes. But to decide the next order before the last is committed it must run ahead of the log, and throw that away
   when it loses an election. Followers would also have to forward every order.
2. **Raft carries commands, and every replica decides.** Nothing is ever undone, and a follower answers from its own
   copy. Every input that may differ has to be put into a command.

We built only the second. The first was rejected on paper: undoing is the kind of code that is wrong in rare cases.

## What it took
| input | how it gets in |
|---|---|
| time | each batch carries the time that a majority of replicas' clocks have reached |
| reachable stations | the leader's tick, ten times a second |
| partners' deeds, votes and contacts | their authority logs go through Raft. A credit must be as durable as the order that stands on it, and so must the third nation's deed that the credit rests on |
| who sees a target | the proposer works out the sightings, since floating point may differ between processors |
| partners' claims | they don't. A short order comes back unsaved, the proposer looks at its mirror, borrows, and proposes it again |
| signatures on deeds | a second command. If `Apply` signed, a replica that lacked a new mandate's key would part from the others |

Memory holds a small record without pointers for each live order. The whole order, with its history, is only on disk,
under one key while it is live and another once it has ended. So a start reads only the live ones, and a long listing
takes no lock.

## Costs that we accept
- A refusal takes two commits: one to learn that it is short, and one to make the no final.
- A deed leaves one commit later than it could.
