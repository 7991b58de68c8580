# Bug 160: after a hand-over that failed, orders were refused for a key or stations that the sibling had

## How it showed
A reviewer suspected it, and a test showed it. A leader lacks a key, and finds a sibling that has it. Raft drops the hand-over, as it does if the sibling is behind or a message is lost.
Three seconds later the leader says that the key is missing, and orders are refused `no_key` for good, though the next try may succeed.

## Cause
After asking its siblings, the leader noted that none would take over unless its term had ended. That was so even if it had just found one that would. The same note ended the doubt about [lost stations](bug-16-a-leader-that-reaches-nobody.md).

## Fix
It makes no such note of what that sibling has (`node/reach.go`), and tries the hand-over again as before.

## Tests
`TestAFailedHandOverRefusesNothingThatTheSiblingCouldSendUp` has a real group. A follower plays the leader's part, so that every hand-over fails.

## Cost
For as long as hand-overs fail to a sibling that answers and has the key, orders that need it get 503. The doubt about stations still ends after 16 s.

## Review
The test fails without either half, the key's or the stations'. A hand-over that fails was not brought about on real processes.
