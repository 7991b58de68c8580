# Bug 180: a nation could write a segment with more records than a satellite decodes

## How it showed
A review read it in the code, and a test showed it. It was not tried with real processes: it takes orders with some 130,000 changes of epoch in one segment.

## Cause
`WithinCounts` left out each deed's countersignatures and each open vote's motion, which `DecodeSegment` counts. So a segment that was cut to fit could be refused whole.

## Fix
It counts those too.

## Tests
`TestASegmentIsWithinCountsJustIfItCanBeDecoded` fails without it.

## Cost
None.

## Review
The test fails without the fix. Reading found no fault. The review ran no real processes.
