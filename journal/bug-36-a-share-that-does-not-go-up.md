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
