# Bug 510: partners granted windows that a lifted blackout still closed on board

A model found it while testing [blackouts](../flight-notices.md), and commit fadd546b listed it as a limit. But a grant that its satellite is bound to refuse is a wrong answer.

**Cause.** Partners heard of an early lift at once, and granted. Only the pilot's own segment takes the lift up. Orders whose windows came before its next contact expired as `blackout`.
An old disk on board had the same effect, since it brings a lifted blackout back.

**Fix.** Each report says which of the pilot's lists is on board, and the satellite reports to an owner until that owner's segments echo its version. The pilot publishes the version too.
A partner keeps a lifted span closed until a report has that version, and grants nothing in what the last report calls closed (`ledger/readiness.go`). Such a refusal may be tried again, or the order queued.

| not taken | why |
|---|---|
| Any nation carries up a list that the pilot has signed | It needs a new signed record, with its own rules for stolen keys and new lives, and room in every owner's segments. |
| The pilot publishes the satellite's confirmation | Partners would learn nothing of an old disk, nor of anything while they are cut off from the pilot. |
| Go by the spans in the last report, with no versions | A station may still hold the pilot's segment from before the lift, and send it up after a report that shows nothing closed. |

**Cost.** Partners get the time back one contact of the pilot's later. Each report has 4 more bytes, and about 30 with a blackout. A change of blackouts takes a report to every nation.
A satellite of wire 12 reports no list, so it is not awaited, and has the bug until it is upgraded. A pilot of wire 12 publishes no version, so only the reported spans count.

**Tests.** `TestNoWindowIsGrantedThatALiftedBlackoutStillClosesOnBoard`, the rest of `ledger/lift_test.go`, and the story `a_lift_that_stays_on_the_ground`.
