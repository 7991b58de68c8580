# 531: a STAPI link drops the filter's limits

**Found by** a model that tested the doors, 3 runs of 3. A search for at most 20° under `or` gave links that ordered 44°.

**Cause.** Only limits under `and` were copied into the order. The others were judged at the best second, and the link had the whole sighting.

**Fix.** A link has only the seconds, around the best one, at which the filter holds. Those seconds are weighed again, so the availability is theirs, and a sighting with too few is left out.
Copying the limits of the branch that matched would not do: an order can't express a least angle, or a most sun.

**Cost.** A search with a filter on an angle looks at each second of what it offers.

**Test.** `TestDoor/a_link_orders_only_seconds_that_pass_the_filter`.
