# Bug 71: if most of a nation's disks are lost or rolled back, saved orders are gone

Open. No fix is possible.

## How it showed
In a tester's scenario `old-backup`, all of a cut-off nation's disks were rolled back. It then denied orders that it had saved, and granted their seconds again.

## Why no fix is possible
A nation is cut off, and all its replicas start from the disks that they had at noon. They see the same in two histories:
- They lost power at noon. The brief wants the nation to go on accepting orders by itself.
- They ran until one, saved an order, and were rolled back. The brief wants that order kept, and its quota not granted again.

Only the replaced disks had the order, since a cut-off nation may wait for nobody before it answers. So no rule brings it back, and one that stops the nation in the second history stops it in the first.
Writing to every replica, and not to a majority, would only raise the number of disks that it takes, and one crash would then stop the nation.

The other cases have the same form.
- **A word.** An operator vouches for a disk, or overrules a halt, just when the nation can't tell whether it has lost anything. A true word and a false one are the same input, and the nation must go on after a true one.
- **One disk as a founding or a restore left it, beside empty ones.** That is byte for byte a first start. Asking the operator to confirm each first start would turn it into the case of a word, and bring no order back.
  After a restore the nation is halted, so it denies no order until it is overruled.

## How far it is narrowed
A minority of lost or old disks [loses nothing](../disks-that-forget.md), and if most are empty the nation waits. A [restore knows that it is one](bug-05-a-restore-knows-that-it-is-one.md). A word [counts for one start](bug-04-flags-left-on.md).
A nation that was rolled back halts once a partner or a satellite shows it its own later signature. A satellite runs only one order on any second, whatever was granted.

## Tests
`TestASavedOrderOutlivesARollbackOfAllDisksDuringACut`, `TestAnUntouchedRestoredDiskDoesNotHideLostDisks`, `TestAWrongWordLosesNoOrder` and `TestAWrongOverrulingGrantsNoQuotaTwice` are expected to fail.
