# Bug 237: a moment's failure of the mirror's disk hid partners' orders for 30 s

## How it showed
A tester let a replica open no file for a moment. It answered look-ups of partners' orders with 503 for the next 30 s, in four replicas of four. Its siblings still answered.

## Cause
A damaged mirror is renewed at most once in 30 s, after three at once, so that a bad disk doesn't flood the links. A renewal that could not even make a store counted too, so one fault spent all three within milliseconds.

## Fix
Such a renewal fetches nothing, so it is tried again after 5 s, and is not counted (`mirrorClaims`).

## Tests
`TestAMirrorComesBackSoonAfterItsDiskFailedForAMoment` fails without the fix.

## Cost
A disk that stays unwritable is tried, and logged, every 5 s. One that spoils each mirror after making it is still renewed only every 30 s.

## Review
A reviewer reran the tester's case and its control. Every promise held in both, and no partner's order was seen missing after more than 1.8 s of connection, where it had been 27 s.
