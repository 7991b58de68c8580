# Bug 747: a retirement doesn't stop a running order (not a bug)

A model noticed it while fixing [bug 520](bug-520-work-in-a-blackout.md). By the code it is so: a satellite is not told of its retirement, and a withdrawal stops only an order that waits.

No answer is wrong. The order runs to its end, and is reported `executed`, as [the manual](../../docs/fleet.md#a-retired-satellite) says.
A satellite that stopped at its retirement would cost a nation that is cut off its grants, which `TestACutOffNationsOrdersOnARetiredSatelliteEndTruly` forbids. To stop all work, the pilot closes the satellite too.
