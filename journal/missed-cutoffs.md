# Why cutoffs were missed

Two `chaos` seeds had missed 1 and 6 cutoffs, with no violation. The report gave only a count. We guessed at slow redials, wrong
clocks and safe mode. We played both seeds again and kept the records.

Seed 852 missed 2, and no plan was late. Three nations voted to revoke a lender at 82.7 s, and the fourth voter had no majority
until 87.5 s. One of the three went on borrowing from that lender meanwhile. Those deeds fell when the motion carried, and 14 orders
expired as `quota_fell`. Ten of them had their last cutoffs more than two minutes later, and the auditor counts those as missed.

A nation now asks nothing of a partner for a day after it has voted to revoke it. The same seed then missed none, and no order
expired as `quota_fell`. That is one run. A nation that has not voted can still lose orders in this way: if anyone's vote
counted, one nation could stop all lending. We left the auditor as it was. The report now tells the story of each missed cutoff.

Seed 821 missed none when played again. It had one `quota_fell`, so the same cause is likely, but not shown. The 7 missed on
separate machines were in the run whose power cut and wipe took the ends of logs. Lost lines of stations' logs had shown as missed
cutoffs before, and the same seed missed none once lines were synced. That too is an inference.

Reading the station found another way, which no drill has shown. One whose clock was ahead sealed plans early, and kept them
sealed once it was set right. It now opens them again.
