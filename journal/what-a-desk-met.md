# What a desk met

A trial of the desk's features as a desk would use them found seven faults. None broke a promise. Each cost a desk orders, loans or time.

## A replacement inherits

The replica that takes the order fills it in, and the ledger gets a whole request. Doing that in the ledger was the other option, but sightings and defaults are worked out before the commit, and need the target.
A saved request never changes, so every retry is filled in alike. Two cases needed more:

- The old order may be forgotten before the new one. A retry then inherits from the new one itself.
- The old order may be saved between the replica's read and the commit, and the new one would then be granted with nothing inherited. So a request that found none says so (`orphan`), and is answered 503 in that case.

An order that pre-empts others would inherit a stranger's label, and go when that label is cancelled. It says `inherit: false`. An empty field counts as left out, so that is also how to drop one.

## A cap on borrowing

| option | |
|---|---|
| caps on the seconds, joules and megabytes that are really borrowed | Not built. A search would have to find the window that borrows least, and three numbers mean little to a desk |
| a cap for each order only | A file of 1,000 could borrow 1,000 times as much |
| **seconds of work on borrowed quota, for a campaign or a label** | Chosen. An order counts whole, so the cap errs on the safe side |

Beyond its cap an order is placed on the charter's share, and its failure has a reason of its own. It is then not `Short`, and no path that borrows takes it up, so the controller has five small edits.
Placing it on `ownQuota` would have been shorter, but that leaves out seconds which were lent and have come back, and would have refused needlessly.
The controller counts its own bookings against the cap too. Otherwise a batch would borrow for all its orders at once, and the ledger would turn the windows down only afterwards.

The simulator and the outside check send no capped orders. STAPI has no such parameter.

## A sheet that grows

A row's id is a hash of its cells and the label, with its count among identical rows. So two files that share a row and a label share its order, and the desk is told how many rows were ordered before.
A flag such as `--not-before 2h` used to be pinned by the first row for the whole file. A row that came a day later would have got yesterday's time. Now saved rows keep theirs, and new ones get today's.
The price: if a file is broken off while some rows wait for loans, and is sent again at once with such a flag, those rows get `id_reused`. Nothing is ordered twice, and a further run shows them.

## An export that loads again

Scenes have ids that no desk may send, and the orders of an all-or-nothing batch are bound to it. So sending such rows again could only fail. The check of a file now says which rows the nation has, and those are not sent.
Respelling an export 74 ways showed that headings in another case were refused, and that a row with a cap and no label was. Both are mended.

## Behind the lane

The advice was to allow a later end, which fails if the lane reaches the horizon, or to use `in_turn`, which helps only later orders. An order for a place got no time at all, and urgency now needs a right.
A refusal now lists only changes that the ledger has found a window for. One of them needs no urgency: replacing up to eight orders in the way with held ones, which moves the lane's end back.
If the nation has no quota free before the lane's end, and no later end fits, there is no such way, and the advice says so.

The console had reworded advice by matching the server's phrases. The sentence about ids is now a field, which it leaves out. It still maps the names of fields, and times.

## The console's double order

The check for a repeat was in a tab's storage, and another replica is another origin. The console now lists the nation's orders for that pass within 0.1° of the place.
That misses an order which is still on its way, so the id follows from the pass, the place to 0.1°, and how many such the nation has. Two clicks on either side of such a line, with the first order not yet saved, still make two.
