# Bug 53: a partner could make another nation's orders expire

## How it showed
In four ways, each against orders within their owner's share.

1. **Replies.** After a satellite's restart, a partner sent it rubbish in the owner's name, and the owner's orders were `missed`.
2. **One segment** of commands for 72 hours each held a satellite for 8 s, and others' windows passed.
3. **An unasked gift.** Orders were put on it, and its giver then showed the satellite another deed under that number, or was revoked. The scenario `revoke` lost 4 to 7 orders so.
4. **Invented contacts.** Orders were granted on their strength, even after the partner's revocation.

## Cause
1. The satellite answers such rubbish with a report, and the owner replies. A station took 16 replies from each owner, and sent them in turn, behind the partner's long one. All were stale by then.
2. Checking a command takes as long as its window is, and the satellite read its clock only between segments.
3. An order took the first free seconds, whoever gave them. And a deed that passed a credit on was paid from its giver's share if the satellite's copy of that credit was smaller,
   so merely giving back a false loan cost a nation its own quota.
4. A ledger checked only a timetable's form.

## Fix
1. A reply that still waits gives way to its owner's next, and costs nothing. Those that only give the time go first, and have their own allowance (`station/replies.go`).
2. The satellite starts due orders between the certificates, deeds and commands of a segment, since signatures alone can take most of a second. And it checks one segment's commands
   for no more seconds than the horizon has.
3. An order takes quota that a deed brought only if its whole range has no room on the nation's own (`ledger/own.go`). A deed's word that it is a loan counts for nothing.
   A deed says how much of it comes out of its credits. If a book's credits are smaller, the deed falls, and that much is not taken from the share.
4. The proposer checks a partner's timetables against the orbits. No new grant counts on a revoked nation's stations, though segments still go there for earlier grants.

Two things remain, and are among the known issues. An order that doesn't fit its nation's share may rest on a liar's deed, asked for or not, which is bug 49.
And a partner in good standing can publish a true pass and not keep it, for which [see below](#passes-that-are-not-kept).

## Tests
1. `TestAPartnerCannotKeepAnOwnersTimeFromASatellite`, `TestRepliesThatNeverWentUpCostTheirOwnerNothing`, `TestLongRepliesLeaveRoomForTheTime`.
2. `TestAPartnersSegmentMakesNobodyElseMissAWindow`, `TestWindowsOpenOnTimeWhileASegmentIsChecked`, `TestASegmentIsCheckedForNoMoreSecondsThanThereAre`.
3. `TestAnUnaskedGiftSpoilsNoOrderWithinTheCharterShare`, `TestUnaskedEnergySpoilsNoOrderWithinTheCharterShare`, `TestGivingBackAFalseLoanCostsNoneOfTheShareOnBoard`,
   `TestAnOrderForAPlaceTakesAGiftOnlyWhenNoOtherSightingIsLeft`, `TestAnOrderForAPlaceLooksBeyondAnUnaskedGift`.
4. `TestNoGrantCountsOnARevokedNationsContacts`, `TestAnInventedContactIsLeftOut`, `TestNoPlannedContactIsOutOfSight`.

## Cost
- An order with a wide range may run later than a gift or a loan would allow, and move its lane that far. Seconds that were lent and came back count as a partner's too.
- An order that rests on a deed is searched for twice. One for a place, with more sightings than the first few, may take a second trip through Raft.
- A revocation takes that nation's stations from new grants, so earliest windows can be later.
- Deeds, and the commands `Submit` and `Hear`, have new fields, so the wire version rose.

## Review
The third fix moved hungry nations' lanes past all that they had borrowed, and `crisis` filled 81% ([bug 21](bug-21-refusals-that-saved-messages.md#review)). So it has one exception (`ledger/asked.go`).
A `now` order for a satellite takes a lender's quota before the nation's own, if the nation has asked that lender for that hour, and has used half of its own share of it. A lender that was asked, and lies,
can then spoil an order that would have fitted the share later in its range, which is bug 49. An unasked gift still can't (`TestAnOrderGoesOnALoanBeforeItsOwnQuotaOnlyIfThatLenderWasAsked`).

- **Starting orders within a segment.** We found no way to a second run, a late one, or one after a confirmed cancellation: an order that starts there has the same checks as any, and is saved before any report leaves.
  Nothing tested that the satellite's process asks for it. `TestAnOrderThatFallsDueWithinASegmentEndsOnceAndOnTime` does, with a repeat and a cancellation in the segment.
- **Timetables.** Only the proposer uses floating point, and its verdict is in the command, so replicas agree. None of 58,512 planned contacts was refused, in Accords of three sizes and up to 24 years on.
- **The reproductions** of the first two ways fail without their fixes, and so do `TestAnInventedContactIsLeftOut` and `TestNoGrantCountsOnARevokedNationsContacts`.

Changed tests:
- `TestNoOrderIsGrantedOnAProofThatCannotGoUp` was not changed, but could no longer fail, since its order now took own quota. It now also asks for the gift alone.
- The three tests that got deadlines need them to keep their orders on a gift, and assert what they did. `TestLeftoversGoToTheLeastGreedy` now sends each reply, since only those that went up count. All are as strict.
- The check from outside no longer wants a grant on a revoked partner's contact. That is looser, by just what the fourth way forbids. A nation's own stations and other partners' still count.

## Passes that are not kept
Nothing shows beforehand that a pass won't be kept, and a partner that has kept all so far can drop the next. So no record of the past would do.
A window now comes after a contact over the nation's own stations, or after those of two different partners (`assuredFrom`). No one partner can then spoil it.
An order for a place prefers such a sighting. `TestAPartnerThatKeepsNoContactMakesNoOrderExpire` and `TestAGrantWaitsForASecondPartnersContactOnlyIfItsRangeAllows` fail without that.

**Cost.** By the reference charter's timetables, for every nation and satellite over eight hours, this is how soon a window can be:

| a grant counts on | median | 90% | 99% |
|---|---|---|---|
| any one contact, as before | 26 min | 46 | 53 |
| its own, or two partners' | 29 min | 49 | 58 |
| only its own, which we did not take | 42 min | 81 | 101 |

A `now` order moves its lane that much further, so an urgent order that follows it may be refused `behind_lane`. An order whose first window is too early is searched for twice.
The ledger's version rose.

**Still open** (`TestAnUrgentOrderRunsThoughAPartnerKeepsNoContact`): an order with no room after such contacts is granted as before. If only one partner's stations see the satellite before its deadline, no
rule can make it run when that partner drops it. To refuse it would only lose it when the partner is honest too. Two partners together can also spoil an order, and so can one if the other's station is down.
An order that has room on its own quota only before such contacts takes that, and not a later loan.

`TestNoGrantCountsOnARevokedNationsContacts` would now pass without its own fix, so it also sends an urgent order.

### Review
- **Broke, and mended:** an order for a place was granted on its first 16 sightings. With no deadline, 4 of 60 rested on one partner. It now looks further, as it does past a gift
  (`TestAnOrderForAPlaceLooksBeyondTheSightingsThatOnePartnerCouldSpoil`). That costs those orders a second trip through Raft. If no sighting will do, all are looked at: 40 to 190 ms
  for 240 satellites, with two nations and the nation's own stations down. `Submit` has a new field, so the ledger's and the wire's versions rose.
- **Held,** with real processes: in Accords of 1, 2, 3 and 7, whole and cut off, every order without a deadline was granted, after its own contact or two partners'.
  `crisis`, cut down to 72 satellites, filled 93.8% with the rule and 92.1% without, and 93.7% and 96.0% on the hot satellites, in one run of each.
- **Read, and left:** an order that must borrow, or that leaves the queue, takes the window that the loan gives it, which may rest on one partner.
  A refusal's advice names the first window that no one partner can spoil, which is true, though an earlier one may fit too.
- **Changed tests:** as strict. `TestAPartnerThatKeepsNoContactMakesNoOrderExpire` only lost its mark. It, the other new test and `TestNoGrantCountsOnARevokedNationsContacts` fail without their fixes.
