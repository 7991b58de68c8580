# Breaking hearsay, rests, patience and eager searches

A model that had written none of these changes read them, and staged the weak spots that it saw. It had under half an hour, and four cores of a busy host.
So the times below show only that a promise held. They are no benchmark.

## The promises at stake
| change | promises |
|---|---|
| [Hearsay](hearsay.md) | No overlap. Transfers are whole. No nation's own quota rests on an unchecked deed, and a forgery hides no true one. A replica that restarts is like one that didn't |
| Feeds and heartbeats that rest | Partners' orders show within 10 s of a link's return, at every replica |
| [Patient elections](a-starved-leader.md), dropped commands and early 429s | An answered order stands, and is decided once |
| [Eager searches](a-search-follows-its-answer.md), [the home half](the-home-half.md) and surveys | No needless final refusal. Every order gets an answer |

## What broke
[Bugs 1355 and 1356](bugs/bug-1355-hearsay-of-forgotten-hours.md), which are fixed. Both lie where an hour leaves the book, and the model of hearsay has no time.

## What held on real processes
Four nations had three replicas each. 39a8fefa founded them, and three were then upgraded. The fourth stayed as it was, and so did all stations and satellites.
Desks ordered, borrowed and gave all the while. Two tries in three were given only 2 or 5 ms, and if they hung up were sent again to any replica.
Every replica that was up was asked for each partner's newest order. In the end each answer was compared with its nation's list, no windows overlapped, all nations listed the same deeds, and none had an incident.

| script in `bench/bugs/lib`, seed | faults, of 12 s each | orders; deeds | latest that a partner's order showed | longest answer |
|---|---|---|---|---|
| `mixed_feeds.py` 1, before it had stalls | one leader, three leaders, or a follower of each nation, frozen and then killed | 2,091; 731 | 1.0 s | 1.5 s |
| `mixed_feeds.py` 2 | the same, but the single leader first stalls for 0.08 to 1.2 s | 2,288; 744 | 3.1 s | 3.6 s |
| `mixed_cuts.py` 1, at 80 ms | a cut of 35 s, resets, one link, and one way of one link. Leaders, followers or both relays' leaders freeze or die in the cut, or as it heals | 3,774; 1,293 | 1.6 s | not taken |

The second row is the stated cost of patience: stalls that grow little by little bring no election, and the freeze after them takes 3 s to mend.
In the first row no replica ever showed a partner's link as `none`. In the second they did so only for the nation that had no leader.

The [outside check](../bench/promises/README.md) then played `leaders`, `step-downs` and `chaos-of-three` once, with seed 1355 and both fixes. All its checks held, over 44,020 requests, 14,033 saved orders and 84 faults.
They held in `flood` too, with 70,084 saved orders and 54,948 answers of 429. That had half the cores that it asks for, and the 429s were not sorted by cause.

## What held by reading alone
- **A grant, a proof or a deed of the nation's own** can rest only on a deed to the nation, which has its slot checked first. A backing counts places in a slot only if it has a credit, so dropping a forgery moves none.
- **A witness** reads no book, and **a recovery** opens each deed that it is shown.
- **A forgery to an honest nation** can't borrow the word about an earlier deed, since a giver's numbers rise within a slot.
- **A dropped command** gets an error, and a write's later commands are dropped with it.
- **An eager search** reads its last sighting only when it has picked some, and only a thorough one refuses.

## Seen, and left
- **An honest giver could be taken for a forger** if a ruling voided its key, or a witness's, between the hearsay and its check. Only grants from before the sequence of rulings can be voided. It was not staged.
- **A replica that lags can give 429 for an order that is saved,** when that is sent again. So can a token's line. The next try gets the answer.
- **The order that surveyed for 10 s did not come back,** in three runs of `place-bursts:9614` to 4,200 s (two with `-computing`) and nine shorter ones of five seeds. The longest wait was 1.8 s.
  `bench/lending` could be the cause: it ticks and reads logs only at cuts and when a giver publishes, and fetches no deed. So after the last order nothing ends a provisional quote. That is a guess.

## Not tried
A forger on real processes. The early 429s by themselves. Partners' `Up` and `Down` as the controller sees them, or links that are slow or thin.
More than four nations, where the budgets of calls bind. Orders for places, and the home half, on real processes or beside a lender of 39a8fefa.
