# Fewer deeds for each borrowed grant

## The problem
We want at most 2.5 deeds for each borrowed grant, returns included. An early large run had 3.5. Lending has changed since, so we measured again, in the
simulator: `large-mixed` with 32 nations, 160 satellites and 32,000 orders an hour, which is the large Accord's load for each satellite. It had 2.48, and 2.51 with 500
satellites. The reference crisis has 0.45.

Of 31,025 deeds, 11,172 answered an order that waited, 13,029 were asked for ahead, and 6,824 were returns. The first kind can't be helped: an exact range needs its very
seconds, and often crosses into a second nation's block of ten. So we looked at the second. Among 32 nations a lender has eight orders' worth of an hour, and the forecast
spreads its orders thinly over many of them.

## What we tried
One seed of that workload. Fill is overall and hot. *Waited* is the part of all orders that took a round trip.

| don't ask ahead for a loan that | deeds | for each | fill, % | needless, % | waited, % | waited in `crisis-long` |
|---|---|---|---|---|---|---|
| (as it was) | 31,025 | 2.48 | 99.8, 99.5 | 0.04 | 18.2 | 4.3 |
| has only seconds | 28,558 | 2.35 | 99.7, 99.3 | 0.05 | 18.6 | |
| has only seconds, for one expected order | 28,944 | 2.36 | 99.7, 99.2 | 0.05 | 18.4 | 4.9 |
| serves one expected order | 19,729 | 1.65 | 99.8, 99.3 | 0.01 | 18.5 | 5.5 |
| serves one of the less likely half | 25,531 | 2.08 | 99.8, 99.4 | 0.02 | 18.2 | 4.5 |
| **serves one, and is all that it lacks** | 22,844 | **1.88** | 99.9, 99.4 | 0.02 | 18.4 | 4.6 |

A loan for one order saves no deed if the order comes, and costs two if it doesn't. Leaving out all of those makes the fewest deeds. But an order that is longer than any block
needs several lenders, none of whom serves a second, so more of those waited than the 5% that we allow. The last rule keeps their loans. Nothing is held for longer, and less is borrowed.
On 32 machines at full size, the ratio went from 2.62 to 1.96.

**A wrong guess.** The worst nation's fill in `crisis-long` seemed to drop by two points with every one of these rules. It is a nation with about a hundred grants. Over ten
more seeds it ran from 93.3 to 99.2% without the rule, and from 93.8 to 99.2% with it, and overall fill was 99.60% both ways. So the 96% that our test asks of one seed holds partly by luck.

**We took the rule out again.** That seed then fell to 95.3%. On eight seeds side by side, the rule made 7% fewer deeds in `crisis-long`. But more orders waited in every one (4.54% against 4.38 at the median),
and the worst nation averaged 97.2% against 97.8. Fill and waits come before messages, so we miss the aim of 2.5 deeds, at about 2.6. The rule is commit `1b53145`.

## Dealing each hour among a few nations
We also tried dealing each hour of a satellite among 8 of the 32 nations, in rotation, with four times the share each. This was a patch to the deal, the ledger, the auditor and the reference, made for the simulator only.

| | borrowed grants | deeds | for each | asks | fill, % | waited, % |
|---|---|---|---|---|---|---|
| among all | 12,509 | 31,025 | 2.48 | 25,229 | 99.8, 99.5 | 18.2 |
| among eight | 19,106 | 37,318 | 1.95 | 29,778 | 100.1, 100.5 | 31.5 |

The ratio is better only because more grants are borrowed. A nation now has nothing of three satellites in four, so routine orders, which had been local, wait for a lender. There are a fifth more deeds, and
nearly twice as many orders wait. We had expected fewer deeds. Fill flatters it too, since the reference gives a cut-off nation the same poorer deal. **We kept the deal as it is.**
Rotation will pay only when a share is less than an order or two, at about a hundred nations.
