# Documents for readers

**The problem.** Each review added its findings to `docs/guarantees.md`, until that had 399 lines and 6,770 words. A lost order stood
beside a cache's size, in the order in which they had been found, and few limits said what to do.

| option | why not |
|---|---|
| Drop the small limits | Each is true, and someone will meet it. |
| Keep limits under their promises, and shorten them | An operator starts from what went wrong, and doesn't know which promise that belongs to. |
| One page with every limit | Those of amendments or orbits make sense only beside their procedure. |

**The decision.** `guarantees.md` has only the promises, faults, assumptions and evidence. `limits.md` has what any operator may meet, by symptom and worst first. A narrow limit stays
with its subject, so clocks, lending and revocation got pages of their own. Tests in `internal/lint` check every link, anchor, path and test that a page names. They found two dead links at once.

## Where the system departs from its first plan

This table stood in `docs/architecture.md`. It is history, and a short way into this journal.

| we planned | we built | why |
|---|---|---|
| A deed may span several hours. | A deed covers one hour. | [One late deed would tie many hours together.](deeds-by-the-hour.md) |
| When a revocation cancels a deed, every deed that rests on it is cancelled too. | Only the deeds that pass its quota on are cancelled. | [An honest lender's hour would be spoilt for good.](deeds-by-the-hour.md) |
| A revocation names the last deed that it honours. | Its votes also name each deed by its contents. | [A stolen key could sign a new deed under an old number.](naming-deeds.md) |
| Rulings have a subject and a version, and merge in any order. | All rulings form one sequence. | [Replaced keys could otherwise sign any subject anew.](one-sequence-of-rulings.md) |
| A share moves by a standing deed, which a ruling permits. | The ruling moves it, once the giver's ledger has pledged. | [Rulings already reach every process, in order.](giving-a-share.md) |
| A nation that sees proof that its ledger has lost entries halts for good. | An administrator may overrule the halt for a day. | [A thief of its key can forge the proof.](modelling-deeds.md) |
| A starting replica hears from enough others to meet every quorum. | Others that are starting too don't count towards that, and every replica drops messages from before the start. | [With five replicas the first rule had two holes.](disks-that-forget.md) |
| A replica with an empty disk joins under a new id. | It keeps its number, and the leader forgets how much of the log it had. | [One path then serves old, empty and corrupt disks.](disks-that-forget.md) |
| An owner remembers a satellite's past boots. | It believes a new boot only when that echoes a counter of the owner's. | [A late report could make a dead boot seem current.](satellite-boots.md) |
| Stations and satellites go by their own clocks. | They ignore a jump of the clock, and correct it when most of those who call them agree. | [One jump cost an hour of orders.](wrong-clocks-in-space.md) |
| A satellite starts an order by its own clock. | It does so only near a time that the owner has signed. | [A clock that was ahead ran an order twice.](vouching-for-the-time.md) |
| Any owner may use the bytes of a contact that others leave. | It may, but not the contact's last quarter. | [A satellite in safe mode needs room for owners' replies.](sealing-a-plan.md) |
| The whole API goes through the huma library. | Orders are decoded without it. | [That takes less than half the time.](the-order-endpoint.md) |
| A borrower asks while the order's first try commits. | It asks once that has committed, about a millisecond later. | [Only the ledger can keep later orders from overtaking it.](waiting-in-the-ledger.md) |
| Nations send each other a heartbeat every 500 ms. | They send one every 200 ms. | [A follower then leaves a paused replica within a second.](following-feeds.md) |
