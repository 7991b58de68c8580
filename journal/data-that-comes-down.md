# A second receipt says where an order's data is

## The problem
`executed` was an order's last word. The recorder was a few counters, one for each ten minutes, so a satellite could not have said whose data it had sent.

## The options
| | a satellite keeps | a ledger writes | |
|---|---|---|---|
| 1. Report each contact's dump: "all that was recorded up to T came down here" | a list of dumps, with confirmations of its own | one record a contact | Every view of an order needs a second lookup, and no watcher hears of it. |
| 2. A second receipt for each order | nothing new: the recorder is the outcomes whose data has not left | the order once more, and an index entry | chosen |

The second reuses the numbering, repeating and confirming of receipts, which is the part that is hard to get right. It also deleted the saved recorder.
We reasoned this through, and did not build the first.

## What a restart does
A satellite that has lost its disk will never send the second receipt. Waiting for the recorder's six hours to pass would need no index, but a desk
would wait six hours for an image that it could have ordered again. So the ledger indexes the orders that wait, and a restarted satellite says how old
its oldest data is. Whatever is older, and can only have run under an earlier boot, is `lost` at the first contact.

That word is `no_record`, and not `erased`: the data may have come down just before the disk went, with the receipt lost. For the same reason a boot never says
`erased` of an earlier boot's data, since its disk may be an old one. A later, better word replaces `no_record`. In 150 simulated seeds, with some 470 restarts of
satellites, 4,639 orders' data came down and 158 had no record. The simulator holds each such word against the satellite's own log.

## Left as it is
- Each link has the whole downlink rate, so two stations that see a satellite at once take twice as much.
- Data counts as down only if its link lasted to the end of the contact. Otherwise it is sent again.
- Data comes down through any nation's station, like receipts. It is metadata only, so nothing is encrypted.
- The step is not in the order's history, whose last entry stays its ending.
