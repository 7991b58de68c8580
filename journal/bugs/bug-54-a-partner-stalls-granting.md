# Bug 54: a partner could stall a nation's granting, and bury the votes against it

## How it showed
- A partner borrowed a nation's seconds, gave them back one by one, and published 1,800 contacts of a second each hour. One order took 9 s in `Apply`, and a tick retried 256.
- It claimed seconds in 10,000 far-off hours. A small chunk that named them all then held up every order.
- It borrowed every other second. Its lenders' logs swelled, and their votes to revoke it lay 12 minutes back.

## Cause
The search for a window worked out a proof at every contact. The mirror loaded every hour that a chunk named, whole, under the lock that orders wait for.
A vote travelled only in its voter's log.

## Fix
- A partner's timetable may visit a satellite four times an hour. A planner makes three at most.
- A search works out at most 2 MiB of proofs in vain, and then takes only contacts with room for all their hours' deeds. Retries of the queue count
  their work and stop at a bound, and the next tick goes on from there. The leader's look at the queue for loans stops after 20 ms.
- The mirror's writer reads the store outside the lock. Once the cache is full, it reads only the satellites that change. No claim is refused for its date, which would rest on a clock.
- Each leader fetches its partners' open votes and certificates every second, on a connection of its own. Voters take turns in an answer.
- A borrower has a room at each lender: see [bug 56](bug-56-rooms.md).

## Tests
`TestScrapsAndTinyContactsDoNotStallAnOrder`, `TestATickTriesOnlyAFewCostlyOrdersAndStillGoesRoundTheQueue`, `TestAPartnersClaimsDoNotHoldUpThoseWhoAskTheMirror`,
`TestANationGoesOnGrantingWhateverAPartnerClaims`, `TestAVoteOvertakesABacklogOfAuthorityAndAForgedOneDoesNot`, `TestAFloodOfVotesCrowdsOutNobodyElses`, `TestABorrowerCannotBuryTheVotesToRevokeIt`.

## Cost
Under the worst attack that we built, an order takes 18 ms and a tick 19 ms. The bound is for one command, so a batch of such orders costs that many times as much.
A search that has used its bound can pass over a window whose proof would have fitted. A vote that claims deeds which no voter has yet still waits for them.
Each pair of nations has one more connection each way, and a small call a second. `BenchmarkReturn/large` went from 3.1 to 3.2 s. The wire and the ledger have new versions.

## Review
We took out each bound in turn: on contacts, on proofs, on the queue, the mirror's, and the fetching of votes. Each time a test failed.
Reading found no way to crowd out votes with large ones, since a vote can't be padded, and no honest timetable with over four visits.
A search that has used its bound is made again on the nation's own quota. So only a window that needs a proof can be passed over, as the stride could already do.

The changed tests are as strict as before.
- `TestNoGrantCountsOnARevokedNationsContacts` had to have fewer contacts, or its timetable would be refused for another reason. It fails if a revoked nation's contacts count.
- `TestARevocationOvertakesABacklogOfAuthorityAndAForgedOneDoesNot` now waits for a replica that is current, and ignores only the digest.
- `TestANationGoesOnGrantingWhateverAPartnerClaims` fails without the fix at real speed, and passes with it at its first speed of ten too.
- `TestABorrowerCannotBuryTheVotesToRevokeIt` had come to pass even if the room never filled. It requires that again.

A second review checked that test's new way to stop. A full room is no longer an error, so the old one could never be met. The lender raises the incident at the very ask that used to
get the error, so the flood is as long, and the incident is now required. It is stricter, and passed 13 of 13 on busy cores.
