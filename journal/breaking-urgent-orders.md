# Trying to break urgent orders, replacements and all-or-nothing batches

No promise was seen to break. The trial was written apart from those features, and is not in CI, since a run takes two to three minutes.

**The trial.** Three nations of three replicas, nine stations and two satellites ran as processes, at 600 times real speed, on two to six busy cores. For 45 s, four desks of one nation sent orders for the next nine hours.
Half were urgent, and a third in turn. A third of the requests replaced a recent order, often one that another desk was replacing too, and a quarter were all-or-nothing batches of two to four.
A third were sent twice, at once or up to 3 s later. Some had to borrow, named a place, were queued or were cancelled, and dry runs went on beside them.
Meanwhile the leader, stations and satellites were killed or frozen for 0.3 to 1.8 s, and the nation was cut off for 1 to 5 s. The faults came at random, and were not aimed at a sealing or an uplink.

**The checks.** Every request was answered. Each answer's serial and window stood, and its lane number changed only upwards, with `passed`. By the satellites' own logs, each executed order ran once, no other ran,
and final lane numbers rose in the order of running. An order was `replaced_by` another just if that was granted. No batch was granted in part, no command was refused on board for order, overlap or budget, and no dry run left an order.

| | run 1 | run 2 |
|---|---|---|
| kills and freezes; cuts | 29; 4 | 32; 5 |
| orders; executed | 832; 507 | 1,582; 899 |
| that passed others; that were passed | 329; 510 | 600; 943 |
| replaced; of those, ran all the same | 129; 2 | 231; 3 |
| batches granted; refused | 115; 31 | 201; 77 |
| expired as `missed`; as `no_record` | 9; 7 | 8; 69 |
| of those that expired, had passed others | 16 | 70 |

**What stood out.** Orders that had passed others were half of the grants, but 86 of the 93 that expired. They have the nearest windows, and so the fewest contacts in which to go up again after a fault.
That is only the likely cause: no run was made with routine orders in those windows.

**Not tried:** a new life, a change of key, a lost disk on board, and satellites of the last release.
