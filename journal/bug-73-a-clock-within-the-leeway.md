# Bug 73: an order can start early or late, by up to the leeway

Open. Some error must remain, though not the whole leeway.

## How it showed
The review that listed the known bugs named it. In its test, a satellite whose clock is 10 s ahead starts an order 10 s before its window.

## Why no complete fix is possible
A satellite exchanges the time with the ground, and the round trip takes 2*d*. Every message and every reading is the same in two histories:
- Its clock is right. The way up took 2*d*, and the way down no time.
- Its clock is 2*d* ahead. The way up took no time, and the way down 2*d*.

The order should start at readings that are 2*d* apart, so in one of them it is at least *d* off, or is missed though all was well. Stations choose those delays. The oscillator adds to it in the same way: two that
differ by a part in 10,000 read the same between contacts, and are 8.6 s apart after a day.

## How far it is narrowed
That argument covers the round trip and the drift. The leeway of 25 s is our choice above those, so that an owner's word lasts through a cut of half a day. Beyond it an order is
[missed](vouching-for-the-time.md), and within it none runs twice, out of turn or [at once with another](bug-12-late-runs.md). A running satellite ignores leaps of its clock, and
[stations of most nations set it](wrong-clocks-in-space.md) if it is over 5 s off.

So an error between 5 s and the leeway lasts from a restart with a wrong clock until those stations have had contacts, or for as long as they lie. Owners' signed times could set the clock too, and sometimes sooner.
That has not been built. To miss an order whenever its owner's time shows the clock to be off would be simpler, but would lose orders that now run a few seconds out.

## Tests
`TestAnOrderStartsInItsWindowThoughTheSatellitesClockIsALittleAhead` is expected to fail. It has no stations, and no delays, so it shows the part that could still be narrowed.
