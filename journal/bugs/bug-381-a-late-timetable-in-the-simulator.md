# Bug 381: the simulator gave a station a timetable that had been replanned

Seed 53001870 broke `grants_run` at `a16cec8c`. A station never flew a contact for which it had all three nations' bookings.

The simulator's network repeats some messages long after. It repeated a timetable from 0.6 s at 35.9 s, by when that hour had been replanned for an added satellite.
The station took the old timetable, and dropped the new contact. With only that message left out, the same run passes.

A real station can't get that order of messages: it hears one stream of a nation's at a time, and `Station.take` refuses a stream that was replaced.
So the fault was the model's. Seed 345000245 had shown the same. The simulated station now ignores a timetable that was sent before the newest that it has had for that hour.
That draws no random number, so the seed played the same run, and passed.
