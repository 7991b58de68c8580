# Bug 500: a late copy of a write undid a later decision

Fixed for writes that have an id, and a limit for others. Found by models that tested the API's doors and a desk's commands.

## How it showed
`boreal open` was run once, and its replica was paused as the request arrived. The client sent a copy to another replica, and succeeded. A blackout was then announced.
When the first replica woke, it lifted that blackout. In the same way a `close` came back for good, and a cancellation ended an order's next attempt.

## Cause
Only orders and gifts had ids. Every other write acted on whatever stood when it was applied. Such a write is idempotent only while nothing comes between its copies.

## The fix
A request names its write in the header `Boreal-Write-Id`. The Go client, and so the command line, and the console draw one for each write.
The ledger records how each write ended, in the same step as its effect, and ignores later commands of that write (`ledger/writes.go`).
`web/once.go` wraps every operation that `serve` adds, and gives no final answer until that record exists.

Three cases need more than a record of what took effect:
- A write that finds nothing to change proposes nothing, as with a roster change that is in force. Its copy could find something. So it is recorded by a command of its own.
- So is a refusal, with its words. Otherwise a cancellation that got 404 could end an order that was sent afterwards.
- A large file of orbits takes several commands, and two copies may split it differently. Only the last command ends the write.

At first each call drew a new id. But a call that timed out and was made again was then two writes, and the first could still come late. So its error now has the id, for the repeat.

## Rejected
- *Send such writes once.* That leaves proxies and other clients exposed, and gives up failing over.
- *An expected version.* It costs a read before each write and a version for each kind of state, and refuses writes that merely overlap.
- *The header `Idempotency-Key`.* Go's HTTP transport takes it as leave to resend a request silently, which would hide an attempt in doubt from the client, and repeat a write at a replica of an earlier release.
- *Require the id.* Programs written for earlier releases would stop working. A copy of a request without one can't be told from a new request, so it is taken for one.

## No design can do the rest
Take two runs. In both, a program lifts a blackout with no id, and another desk then announces a second one.
In the first run a proxy now delivers a copy of the lift. In the second, the program sends the same lift again, on purpose, through the same proxy.
The replicas get the same bytes at the same times in both, so whatever they do in one, they do in the other. The lift must not take effect in the first. It must in the second, since the manual of ledger 44 allows a write with no id, and its programs must go on working.

These were weighed again for ledger 45, and not built:

| idea | why it is no fix |
|---|---|
| Take the same bytes within some minutes for a copy | It ignores the second run's lift and answers 200, which is a wrong answer too. To refuse it is a needless refusal |
| Drop a request whose caller has hung up, or that has waited long in its socket | That covers a paused replica, but a proxy's copy comes fresh on a live connection |
| Refuse a request whose `Date` is old | Those who send no id send no date |
| A policy that requires ids | It is an option, and a nation can have that at its proxy |

`TestOnlyAnIDTellsALateCopyOfAWriteFromANewOne` holds the bound: a copy with an id changes nothing, and one without is in the audit trail.

## Cost
About 200 bytes for each write, for as long as an order's id is kept, counted in the token's room. A write that is refused or changes nothing takes one more commit. Orders pay nothing.

## Tests
`TestALateCopyOfAnyWriteChangesNothing` walks every described operation that writes, and fails for one that has no case. `TestEveryCopyOfAWriteHasTheSameIDAndNoOtherWriteHasIt`
holds the client to its part, `TestAnUnansweredCommandSaysHowToRepeatItsWrite` the command line, and `ledger/writes_test.go` the ledger.
