# Finding passes quickly, and knowing that they are right

**The problem.** A nation plans days of passes for the whole fleet, and turns a target point into candidate satellites on
an order's path. Running SGP4 at every second for 240 satellites is 41 million runs for two days.

**What we did.** SGP4 runs on a fixed grid, every 120 s, and cubic curves join the points. One dot product rules out a
step in which the satellite is far from the place. Bisection on the curve finds the edges. The grid is fixed so that an
answer doesn't depend on where a search began. For targets, each imager's direction in each step is kept in a ring of 80
hours: 29 kB an imager, with no lock.

| one core | 240 satellites | 5,000 |
|---|---|---|
| first 16 chances to image a point | 0.12 ms | 0.11 ms |
| first 64 | 0.50 ms | 0.46 ms |
| all in 72 hours | 7.8 ms | 162 ms |

The cost is about 7 µs a chance found, so callers should ask for few. These are with the ring already filled.

**Checks.**
- Vallado's 158 vectors for nine near-Earth orbits: at worst 0.007 mm off. The target was a metre.
- 334 passes of four orbits over five sites, against Skyfield: at worst 1.02 s off. We round edges inwards to whole
  seconds, which explains up to one.
- Both searches against a twin that looks at every second, including eccentric orbits and passes shorter than a step.

**What failed.** The first comparison with Skyfield had 17 passes over the 2 s limit, the worst by 9.5 s, though our search
agreed with its twin. So we asked Skyfield for the elevation at its own rising times. With a 10 degree mask it gave up to
10.19. Version 1.45's `find_events` stops narrowing all events once the first is narrow enough. The test now refines each
time against Skyfield's own elevation, and the limit is still 2 s.

The reference orbits first came out up to 802 km high. We had counted from the equator's radius, and a polar orbit spends
most of its time over lower ground.
