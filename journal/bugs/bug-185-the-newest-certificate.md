# Bug 185: beyond 64 rulings, a new certificate might not overtake its log

## How it showed
A review of the node suspected it, and a test showed it with 256 rulings. A revocation then had to wait behind its log's backlog.

## Cause
An answer has at most 64 certificates, and they were chosen by their motions' ids. Rulings are never forgotten.

## Fix
The nations take turns, each with its newest ruling first. Those about the caller get every other place.

## Tests
`TestTheNewestCertificateOvertakesHoweverManyCameBefore`.

## Cost
Of more than 32 rulings about the caller, the older may now come only with the logs.

## Review
A tester read the fix, and saw its test fail without it. It was not tried on real processes.
