# A map to work on

**The problem.** The console drew one fixed world on a canvas, at 40 km to a pixel, which is a whole scene. Nobody could aim at a harbour or draw an area.

## The library
We took OpenLayers, since it draws in any projection and has tools for drawing. We didn't build the alternatives. MapLibre needs WebGL and workers,
which our security policy forbids and a wall display may lack, and its tiles stop short of the poles.

| part | as sent | fetched |
|---|---|---|
| OpenLayers, the parts that we use | 97 kB | at once |
| coarse coasts and borders (1:50 million) | 71 kB | at once |
| 7,322 towns | 137 kB | on a search, or a closer view |
| fine coasts and borders (1:10 million) | 826 kB | below 3 km to a pixel |

These are committed, gzipped, so that Go alone builds the program. The lists of towns that we found on npm come from GeoNames, which asks for attribution.
Debian's `libmagics++-data` happens to carry Natural Earth's towns and coasts, which are in the public domain.

The library is no cheaper than our own code was. With 240 satellites moving and no GPU, the browser's main thread was 10% busy with the old map
and 13% with the new, in one sample of 8 s each. Its heap went from 3 MB to 14, and to 71 once the fine coast was in.
Land is kept as a picture, and satellites are one feature for each style. An area of 8,713 scenes was previewed and on the screen in 0.3 s,
and watching it fill kept the thread 24% busy. We did not measure what an open console does to the wait of orders.

- **OpenLayers assigns to `innerHTML`** in three places that we bundle, which the console's policy makes an error. The two that run assign plain text. We could
  have loosened the policy. Instead the bundler turns them into `textContent`, and fails if any other turns up.
- **No one projection serves.** The fleet needs both poles in one view, and there a scene at 70° is three times too wide. So there are four, and a search picks a true one.
  The two small polar insets went.
- **Its arrow keys glide,** so a quick Enter set a corner on the way. The browser test drew a polygon that enclosed nothing. Our keys jump.

## "Order" gave another opportunity
It did so in 3 of 14 tries. The fault was in the API: an order could name a place or a satellite, never both, so the page sent the opportunity's range,
and the node took whichever imager saw the place first in it. STAPI's links had the same fault. Now an order may name both. The console also asks for
the best angle, since that is the angle that the row shows.

## Small things
| | before | after |
|---|---|---|
| Tabs from a place to an order | 37 | 2 |
| the header at 390 pixels | 227 pixels high | 73 |
| axe | a serious finding on every page | none of any grade |

Options are folded behind a line that says how they stand, and the opportunities are one stop for Tab. We thought of moving the focus to the first Order button after a search,
and didn't: a doubled Enter would then spend quota.

## Wrong guesses
- The first test of a repeating area drew it round the South Pole, and found nothing left to cancel. No imager of the fleet sees a pole, so the campaign had rightly given up
  every scene. The preview warns of it. The test now crosses the antimeridian.
- A page's digit took effect only at the browser's next `hashchange`, so a search typed straight after it could go to the old page. The shift lost one that way,
  after many runs that passed. Pages now change within the key's own event.
- Tests passed over what only screenshots showed: on a phone the list of cutoffs had lost its satellites off the edge, and covered scenes hid the towns beneath them.
