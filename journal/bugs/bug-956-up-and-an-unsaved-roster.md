# Bug 956: `boreal up` fails on a roster that was not saved

A model that tested the fix of [bug 953](bug-953-after-a-change-of-stations.md) found it, in 2 runs of 2. Its script is in `bench/bugs`.

**How it showed.** A replica got a new key, or a station a new address, and `up` was stopped before `roster save`. The next `up` waited two minutes and failed.

**Cause.** `shutOut` (`launch/rosters.go`) covers only a station's removal or key. The start still waits for the replaced replica to be ready, and for the station to listen at its old address.

**Fix.** See [bug 953](bug-953-after-a-change-of-stations.md), whose fix now covers every change of a roster.
