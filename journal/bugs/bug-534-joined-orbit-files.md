# 534: joined files of orbits, an empty OMM, and a raw control character

**Found by** a model that tried files as people save them.

| it showed as | cause | fix | test |
|---|---|---|---|
| Of two joined TLE files, a satellite was skipped, with exit 0 | The second byte-order mark became part of a name | A mark within the text begins a line. Dropping it was the first idea, but that glues a name to a last line that has no end | `TestFilesThatWereJoinedWithTheirByteOrderMarksLoseNoEntry` |
| One empty entry failed a whole catalogue | Entries were judged before they were matched with the fleet | Such an entry fails the file only if it is of the fleet, or has no name | `TestAnEmptyOMMSpoilsOnlyItsOwnEntry` |
| `--json` printed a note's U+009B raw | JSON escapes only the lower control characters | The others are escaped too | `TestJSONHasNoRawControlCharacter` |

None has a cost.
