# When a restart leaves an order's fate unknown

## The problem
Six satellites were killed for four minutes each, with their disks intact, under 3,000 orders. 704 orders ended as `no_record`, which
means that nobody knows whether they ran, and 1 as `missed`. A satellite doubted every window up to the first segment of its boot, and
that can come most of an orbit after the restart.

## Options
1. **Believe a disk that looks intact.** An old disk looks the same.
2. **Go by the boot's own clock.** It may be behind, and an earlier boot's may have been ahead.
3. **Go by the owner's bound on earlier boots,** which [segments already carry](vouching-for-the-time.md). The satellite had been taking the later of that bound
   and the segment's date.

We use the third. The same drill then gave 336 `no_record` and 383 `missed`. The windows during the downtime, and for 1¼ leeways after it, stay `no_record`.

## What failed
At first the segment's date was dropped altogether. `TestOnceAndTruthfully` has an owner that gives no bound, and an order that had run was
reported `missed`. A segment without a bound now leaves every past window in doubt, as before.
