# Bug 168: With a wrong clock, what a relay had kept passed for fresh news

## How it showed
A review of the feed found it. A partner's replica, whose clock is a day ahead, tells a third nation of an order and is cut off. We get that order later from the third nation.
The partner then counted as heard a moment ago. So during such a backlog, and for 2 s after it, lists lacked its orders and did not name it as `unheard`. A clock of ours that is behind does the same.

## Cause
A relay keeps each chunk with its head, and so with the time that its owner wrote there. Only that time, against our own clock, told a kept head from a heartbeat.

## Fix
A relay sends a heartbeat without entries only once we lack nothing, and only while it hears the owner. Until one has come on a stream, a head that seems recent says nothing of freshness.
A relay that lies can still replay each head once, if its owner's clock is ahead. Telling that apart would need the owner to sign a challenge of each reader's.

## Tests
`TestWhatARelayHasKeptIsNotFreshThoughItsOwnersClockIsAhead`.

## Cost
A partner is `unheard` through a relay whose link is too thin ever to get level, even while that is under 5 s behind.
