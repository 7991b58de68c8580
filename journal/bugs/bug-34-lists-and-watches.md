# Bug 34: lists and watches lost things silently

## How it showed
- `client.Watch` and `boreal order watch` skipped the changes made during a failover.
- `POST /v1/orders?if_short=queue` dropped the parameter. So did a list with a second `state`, an empty value or a time in the year 1.
- The STAPI filter `satellite <> "3"` ruled out nothing.
- Pages of opportunities repeated those that were under way.
- A list by time lacked an order that had ended late, or had been queued for more than a horizon.
- An order that was open when a later one was swept was kept for ever.
- The audit trail lost an order after the retention, not after a year.

## Cause
In the same order: the client opened another stream, and nothing is replayed. Handlers that read for themselves never looked at the query,
and the others took the first value. A filter's values were not checked. An opportunity under way starts now, so it moved past the cursor.
The index by day was dropped by date, and a queued order's range was that of its first horizon. The sweep never looked back.
The trail's lines about orders were read from the orders.

## Fix
- A watch of many orders ends with `ErrWatchBroke` when its stream does. A watch of one still moves on, since it starts with the order as it stands.
- One check, `checkQuery`, stands before every operation under `/v1` and STAPI's products and orders.
- A filter's value must be one that the queryables' schema allows.
- The cursor holds the time at which the first page began, and every page sorts as of then.
- An order's entries in the index by day are deleted with it. A queued order's range goes to its deadline.
- An order that ends behind the sweep is noted in a short list, which is swept too.
- The sweep leaves the order's line in the trail. Once a day the lines that are past the trail's year are dropped, as one range.

## Tests
`TestAWatchDoesNotSkipChangesInSilence`, `TestNoParameterIsSilentlyDropped`, `TestASTAPIFilterThatCanNeverMatchIsRefused`,
`TestPagesOfOpportunitiesRepeatNothingWhileTheClockRuns`, `TestAListByTimeHasEveryOrderThatIsKept`,
`TestAnOrderThatTheSweepPassedIsForgottenInItsTurn`, `TestTheAuditTrailHasEachOrderForAYear`.
`TestUnderASteadyLoadEveryKindOfRecordLevelsOff` shows that the trail levels off after its year.

## Cost
None of this was measured.
- **Disk:** for a year, some 45 bytes, the id and the token's name for each order, refused ones too. At the reference load that is about
  70 million lines, or 5 GiB before compression, which doubles a replica's disk and its backups. A shorter retention doesn't lessen it.
- **The sweep** writes one record more for each order, and deletes one more for each day that the order touches.
- **Availability:** whoever watches many orders must start again after a failover.
- **Formats:** the ledger has two more kinds of key, and the cursor of opportunities has three numbers.

## Review
We tried late receipts, reloaded twins, time that leaps or is set back, and every caller: the console in a browser, the command line, the client, `bench/`
and STAPI's specification. None sends what is now refused, and only `order watch` follows many orders.

One thing broke, and is mended. An order that had waited for days could end as `no_record` long before its window, and be forgotten while it still had
its place. Its satellite's word then brought it back, and the new list had it forgotten a second time. That freed the id of a later order, whose retry would
have made another. An order is now kept while it has its place (`TestForgettingAnOrderFreesNoOtherOrdersID`).

An order has at most 367 entries in the index by day, so the work of a batch stays bounded. It is large only if many queued orders end together after a
wait or a leap of months, which we did not measure. The figures for the disk follow from 5.7 million orders in 33 days, but `deploy.md` had left them out of
what to give a replica.

The changed tests:
- `TestUnderASteadyLoadEveryKindOfRecordLevelsOff` was wrong to want the trail level within its year. It now wants exactly one more line for each order, and
  then everything level after the year. That is as strict.
- The test of opportunities is stricter: it waits for the clock, and also wants none left out. The fuzz seed only follows the cursor's new form.
- The watch's test uses stand-in replicas, and fails without the fix. The first reproduction, with a paused follower, passes too.
- The audit trail's test had stopped short of the API. The first reproduction is back, as `TestTheAuditTrailOutlivesTheRetention`.
