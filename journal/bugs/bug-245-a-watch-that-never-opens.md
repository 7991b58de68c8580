# Bug 245: on a slow link a watch never opened

## How it showed
A tester of the clients found it. A desk reached its replicas over TLS, at a round trip of 600 ms. The replica that it watched was restarted, and the order was cancelled.
A minute later `order watch` had shown neither the ending nor an error. At 200 ms it showed the ending.

## Cause
The 2 s for which a stream may be silent also had to cover its opening. A probe and a stream that each need a new connection take six round trips, so from 334 ms on every try ran out.

## Fix
Opening has a limit of its own, 30 s (`watchOpening` in `client/watch.go`). The 2 s begin once the stream is open.

## Tests
`TestAWatchOpensOnASlowLink` fails without the fix. The tester's case now shows the ending.

## Cost
A watch of many that finds no replica ready ends after 30 s, where it took 2. A replica that freezes just after it has answered the probe holds a watch up for as long.

## Review
A reviewer ran the tester's case at 600 ms, which passed. With the watched replica frozen, `order watch ID` showed a cancellation within 1.5 s. It showed it at once after two or all three had been frozen for 5 s.
The test fails without the fix, and passed 20 times under the race detector.
