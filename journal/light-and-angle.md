# Light, angle and cost

**The problem.** Of 2,995 orders by place, 1,750 were taken with the sun below the horizon, the median was 40 degrees off nadir, and an image could be declared free.

## The ledger knows no angles
Floating point may differ between replicas, so the proposer already works out sightings. Light and angle only cut those down (`imaging`), and any window in what is left will do.
The sun is the Astronomical Almanac's short series. At 20,000 places and times from 1971 to 2100 it is at worst 0.014 degree from PyEphem.

**The best angle.** We could have given each sighting a cost, and taught the ledger, the market and the Broker's fallbacks to minimise it. We didn't build that: it is three more
searches. Instead the proposer bisects for the narrowest cone in which the nation or a partner has a window, to half a degree, and sends the sightings of that cone. If
another order wins them, the existing `ErrLookFurther` sends it round again with a wider cone. The price is a second trip through the log after a lost race.

| one search, among 200 imagers | |
|---|---|
| the reference fleet | 32 µs |
| the earliest, on the physical fleet | 64 µs |
| the earliest within 10 degrees | 0.4 ms |
| the best angle of 6 hours, and of 70 | 0.7 ms, 5 ms |
| a refusal at night, and in a polar night | 0.2 ms, 2 ms |

`BenchmarkSight` gives these. All of it is outside the log.

The simulator's reports for `region` and `exact` on the reference fleet were the same to the byte before and after. But searching took 18% longer at first: a callback had entered
the loop that screens imagers, and sorting looked one sighting ahead. Mending both made that search 13% faster again.

## The margin
A true orbit departs from the published one mostly along its track, so the margin is mostly time: 2 s at each end of a pass, which is 15 km, or five days of the lab's worst drift.
A margin of angle alone would need about a degree, and would give up a fifth of a cone of 5 degrees. But a late satellite also finds the Earth turned by a kilometre,
which a grazing pass can't spare, so 0.1 degree is kept too. A burn soon outruns any margin. The satellite then says `out_of_view`, and how far off it was.

A finished order shows the angle that its satellite reported. Working it out when read would use a later orbit, which may have had a burn since.

## A cost that is left out
An order by place has no satellite until it is placed. Charging it at the door for the hungriest imager would be simple, but would waste quota in a mixed fleet. So the ledger prices
it on each satellite that it tries, and writes the price into the order at the grant. A retry may then give that price or leave it out. An explicit 0 is refused, like any other amount that is too low.
