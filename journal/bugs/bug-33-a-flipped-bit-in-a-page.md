# Bug 33: one flipped bit hung a start, or dropped a record silently

## How it showed
With one bit of a page number flipped, a satellite's or station's start never returned, and took all the memory. With one bit of a
page's count flipped, it started without some of its records, and said nothing.

## Cause
bbolt has checksums only for its first two pages. We had added one to each record, which can't speak for a record that is never
reached. And bbolt's cursor believes every page, so it follows one that leads back to itself for ever.

## Fix
- The logbook reads the file's pages itself (`logbook/pages.go`), within bounds, and each at most once.
- Each bucket has a tally of its records' number and checksums, which is saved in the same commit. A state that doesn't add up to
  its tally is set aside like any corrupt one.

Damage to the newest of bbolt's first two pages still gives the commit before. That is an old disk, which both kinds of process allow for.

The reading of a ledger after a crash didn't see two keys with one sequence number ([the story](../holes-in-a-store.md)).
Pebble's own check passes them, and its public iterators show only one of the two. It now also reads side by side each two tables
whose keys and numbers overlap (`internal/platform/store/disk/twins.go`), and holds only those two open.

## Tests
`TestAFlippedBitInAPageNumberDoesNotHangTheStart`, `TestAFlippedBitInAPageCountLosesNoRecordSilently` and
`TestTheTallyFollowsOverwritesAndDeletions`. For the ledger, `TestAScrubFindsTwoKeysWithOneNumber` and `TestAScrubFindsNoTwinsInASoundStore`.

## Cost
One more look-up for each record that a commit changes, which was not measured. We now depend on the layout of bbolt's pages. A state
from before has no tally, so the satellite's and the station's formats have risen, and it is refused. A start after a store's
crash reads overlapping tables again, which was not measured either.

## Review
Of 135,000 single flips in two files, one still lost a commit silently, beside those in the newest of the first two pages. A record's offset led out of its page and into an older
commit's list of buckets, whose tally was true. A page is now read only up to its end (`TestAFlippedBitInAnOffsetLeadsToNoOlderCommit`).
The station's format had not been raised, so a sound state from before was called corrupt.

The search for twins called no sound store damaged, with virtual tables, tables that hold only a range's deletion, and keys written again after
a compaction to the last level. No store here ingests tables.
