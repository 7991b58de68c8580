# Bug 642: a satellite's watch had no event for some of its refused orders

Fixed. Found by a model that tested the clients.

`/v1/watch?satellite=0` sent nothing for an order that named that satellite and a target, and was refused for want of a sighting.
The cause, the fix and the test, `TestARefusalIsListedUnderTheSatelliteThatItNamed`, are those of [bug 533](bug-533-a-satellites-list-lacked-refusals.md).
