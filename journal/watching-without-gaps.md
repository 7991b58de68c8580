# A watch goes on from a batch's number

## The problem
A stream ended when its replica died or its reader was slow, and whatever changed before the reader was back was never told. The documents said "list the
orders to catch up", which for a month of orders is no answer.

## The options
1. **Keep the last events in each replica's memory.** A replica that has restarted has none, and that is when they are wanted.
2. **Index orders by their last change.** Each change would delete one key and write another, some ten more writes an order.
3. **Save each event whole.** That gives back the very events, at a copy of the order for each of its five or more changes.
4. **Save the serials that each batch changed.** One write a batch, and two to four bytes a change.

We built only the last. Batches are numbered alike on every replica and survive snapshots, so an event's id is its batch and its index there.

## What it costs the reader
An order that changed three times during the gap comes once, as it now stands. Its history has the steps. We thought of rebuilding the earlier views from the
history, but that keeps only states, so a rebuilt view could have shown a window or a reason that the order didn't have yet.

A heartbeat carries an id too. Without that, a reader that had seen no event before its replica died would have had nothing to go on from.

## Tried
Each of three replicas was killed in turn under load, and the watch saw every order. With the header left out, the same test fails.
