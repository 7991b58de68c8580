# 637: an outage that is announced in a short cut expires grants hours early

**Found by** a model that checked a record of requests against the promises, 3 runs of 3. Twelve orders, nine hours ahead, expired as `station_outage`, though three partners' stations could carry them.

**Cause.** Spoiling is final, and it counted no contact at a station that had been silent for 1.6 s. [Bug 632](bug-632-a-short-cut-closes-a-lane.md) is of the same kind.

**Fix.** Every contact counts that is not called off. Allowing five minutes of silence, as for the nation's own stations, would only have moved the mistake to longer cuts.

**Cost.** If the cut does last, the order is not reported early. It ends when its window has passed.

**Test.** `TestAnOutageSpoilsOnlyOrdersThatNoStationIsLeftToCarry`.
