# Bug 223: the retry of an order that was saved late was told to choose a new id

## How it showed
A tester paused two replicas for 18 s. `order submit --not-before 2h` gave up, and a replica woke and saved the order. The same command with that `--id`
was told to choose a new id, which orders twice. The first had also advised `order get`, whose 404 proves nothing while a replica is paused.

## Cause
The fix of [bug 35](bug-35-the-command-line-misreads.md) read `2h` as of when the order was saved, give or take a timeout. A paused replica saves an order however late.

## Fix
- An id that the command makes up ends with the time that it went by, and a retry reads its times as of then.
- After a timeout the command says that the order may yet be saved, and prints the id and the absolute times to retry with.
- If the id is taken, it says that the order has been saved, and that a new id would order again.

## Tests
`TestAnOrderThatWasSavedLateCanBeRetriedAndIsNeverToldToChooseANewID`.

## Cost
Ids that the command makes up are seven characters longer. With an id of the desk's own, nothing tells `2h` saved late from another time. Such a retry
exits with 1 and points to the saved order, unless it uses the times that were printed.

## Review
The tester's case passes on real processes, and the test fails without the fix. The advice now says to replace the id and times, since a flag that is given twice is refused.
The limit above breaks no promise: the request does differ, the answer is true, and nothing is ordered twice.
