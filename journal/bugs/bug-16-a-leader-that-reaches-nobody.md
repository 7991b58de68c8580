# Bug 16: a leader that could not reach the stations or the partners stopped its nation

## How it showed
One replica of three lost its way to the stations, and kept that to its siblings. While it led, no order went up, and new ones were refused
`no_pass`. With its way to the partners lost, the nation heard no deed and no vote. The other two replicas reached everything.

## Cause
Only the leader talks to the stations and commits the partners' authority, but Raft asks only whether it reaches its siblings.

## Fix
`node/reach.go`. A replica reaches none, some, or half and more of the stations, and likewise of the partners, of which it needs more than half since deeds have [witnesses](../countersigning.md). A leader that hears less than that of either
asks its siblings to make a new handshake with each. If one does better, stations first, and the leader's own later try does not, it hands the lead to that one.

- The lead moves only up one order that all replicas share. So it can't go round in a circle when each reaches a different part, and a nation that
  is cut off as a whole keeps its leader.
- A liar that answers only followers changes nothing while half of the others answer.
- A liar that tips the balance, as the only partner does, can move the lead. But a replica that has made way does not offer to lead for a minute,
  then two, and so on up to an hour. That comes to fewer than three hand-overs an hour over a day. Elections are not affected.

A leader that loses every station at once waits four seconds before it tells the ledger, so that no order is refused `no_pass` during the hand-over.

The replica that made way then follows, and would refuse every order that needs a loan. So a follower that misses a partner asks its leader which it hears.
If the leader hears a lender that could help, the follower tells the desk to try another replica.

We did not hand over to whoever reaches more. One station could then move the lead at will.

## Tests
`TestALeaderThatReachesNoStationMakesWay`, `TestALeaderThatReachesNoPartnerMakesWay`, `TestANationThatIsCutOffAsAWholeKeepsItsLeader`, and those of `node/reach_test.go`.

## Cost
Siblings have a new call, `Probe`, and `Health` has a new field. While a nation hears less than half of the stations or partners, each follower tries a handshake with all of them
every 3 to 5 s. A leader that reaches half of the stations keeps the lead, though a sibling may reach all. A nation that really loses
all stations, its own too, goes on granting for 4.6 s, not 1.2 s.

## Review
Both trials of making way fail when the leader doesn't, so the reproduction is as strict without its fixed wait. No leader made way in a cut-down `chaos` drill, where none had reason to.
A replica that had once been stuck never offered to lead again, which is mended under [bug 1](bug-01-a-leader-that-is-elected-again.md).

The hold-off has a price, which was read and not tried: a leader that loses its stations keeps the lead for as long as every live sibling is holding off.

## A leader that loses only the foreign stations
- **How it showed.** The outside check (`deaf-leaders`, seed 404) got one untrue `no_pass`. The loss looks like a cut, so the ledger went without those stations until a sibling had taken over, some 2 s later.
- **Fix.** To keep the loss from the ledger would have a nation that really is cut off grant orders that can't go up. So the leader reports it at once, but as `provisional`
  until it has asked its siblings. Meanwhile the ledger grants what the remaining stations can take up. It saves no refusal that the others might have prevented, and the desk gets 503.
- **Tests.** `TestNoOrderIsRefusedForStationsThatOnlyTheLeaderMayHaveLost` and `TestALeaderThatLosesTheForeignStationsRefusesNothingThatASiblingCouldSendUp`.
  The second first demanded that the loss be kept from the ledger. It now demands both halves: no grant counts on those stations, and no refusal does.
- **Cost.** At the start of a real cut, and after an election during one, refusals wait for the siblings' probes: about 2 s if calls time out. `Tick` and the ledger's totals have a new field.
- **Review.** `provisional` could last for ever. With one station dead and most others heard only every 0.6 to 1.2 s, as a partner can arrange, the leader felt unsure but never asked its siblings.
  No order could then be refused or queued. It now lasts 16 s at most (`TestStationsThatAreSlowToSpeakDoNotHoldUpRefusalsForEver`). The changed reproduction is sound: the old one
  forbade the only report that keeps a cut-off nation's grants true, and the new one, with the ledger's test, still forbids the refusal. `deaf-leaders` held on seed 7731.
