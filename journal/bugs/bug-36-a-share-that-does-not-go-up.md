# Bug 36: a segment within its owner's share did not go up

## How it showed
At a station that was down at the cutoff, the second owner to book was told that there was no room, though it kept to its share.
And when all owners filled their shares, the last segment of the plan never got on board.

## Cause
Such a station seals after each booking. It gave the room of owners that had yet to book to the first one's larger segment, and then treated
each later booking as an extra, which gets only a share of what is spare. Separately, the shares added up to the whole contact, but a satellite stops
listening before the end, so that its last reports can land.

## Fix
While a plan can still take late bookings, nobody gets more than a share. An owner's first booking is sure of that share, and so is any that replaces it before the contact
starts. An owner that books again during the contact goes after those that have had no turn. The shares now divide the first seven eighths of a contact, and the satellite signs off within the last (`charter.SignOffS`).

## Tests
`TestAShareIsSafeFromOtherOwnersAtAStationThatWasDown`, `TestEveryShareOfAFullContactGoesUp` and `TestAnOwnerThatBooksAgainDuringAContactGoesLast`.

## Cost
Every share of a contact is an eighth smaller. A station that was down at a cutoff carries no larger segments in that contact.
Nodes and stations must agree on the shares, so they must both have this change. A station that comes back after the contact has begun still has only the rest of it.

## Review
The station could give larger segments away before all had booked, and no test failed. `TestAShareIsSafeFromOtherOwnersAtAStationThatWasDown` now looks at the first plan too.
The planner tests' longer contact and the ledger tests' faster uplink only restore the room in bytes that they had, so they are as strict.

The smaller shares were suspected of bringing `TestAFloodOfGrantsLosesNoneOfThem` near its floor of 50,000 due orders. They don't: each of its contacts has room for over 20,000 commands,
and no satellite has 2,100 that are due. The count is the seconds from the end of each satellite's first usable contact to the 35th minute. From the timetables alone, that is at most:

| a contact must start this long after the flood does | due orders |
|---|---|
| 150 s: the cutoff and the usual notice | 74,284 |
| 330 s: with the most [further notice](../sealing-in-a-flood.md) that slow commits bring | 55,391 |
| 450 s: and the grants come two wall seconds late | 45,362 |

So the floor measures how fast the host is in the flood's first seconds. On four overloaded cores we saw 45,737 and 50,727, and 48,182 from before these fixes.
In the one run that we broke down, 98% of the due orders were granted in the first four seconds, before the rate fell. The test has since been [changed](../replaced-tests-earlier.md#the-flood-of-grants).
