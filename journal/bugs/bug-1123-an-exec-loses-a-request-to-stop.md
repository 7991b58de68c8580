# Bug 1123: a satellite that is told to stop as it starts still runs on, rarely

**Found by** `TestASatelliteStopsHoweverSoonItIsAskedTo`, which failed once on busy cores. Sixteen copies on eight cores then lost 3 signals in about 27,000 starts. The dumps showed satellites that had never seen one.

**Cause.** [Bug 170](bug-170-a-stop-that-the-exec-forgot.md) moved the satellite's exec before the program catches signals. But Go's runtime catches SIGTERM from the start, on any thread, and then raises it again.
The exec ends all other threads, and with them a signal that one has taken and not yet raised.

**Failed tries.** Two smaller programs lost no signal in 47,000 starts, probably since it came outside the exec's moment. A third aimed at that moment, with a second thread busy.
`AllThreadsSyscall` would be a barrier, but fails in a build with cgo. A thread's mask shows a handler only once the kernel has set it up.

**Fix.** Before the exec, SIGTERM and SIGINT get their default action back, and each other thread is awaited until it has been seen asleep. The third program lost 28 signals in 25,228 starts before, and none in 23,928 after.

**Test.** `TestAnExecLosesNoRequestToStopThatAnotherThreadHasTaken` failed 5 times of 5 without the fix. The old test is unchanged.

A second model read the fix, and saw that it took the process's id for its number in `/proc`, which may be of another namespace. It now asks `/proc` for that.
