# Where Boreal departs from its first plan

Each row links to the entry that has the evidence. [The architecture](../docs/architecture.md) says how things stand now.

| we planned | we built | why |
|---|---|---|
| A deed may span several hours. | A deed covers one hour. | [One late deed would tie many hours together.](deeds-by-the-hour.md) |
| A deed counts on its giver's word, and a revocation names the last that it honours. | A deed counts once its giver's witnesses have countersigned it, and no ruling bears on it. | [A liar could lend twice, a thief could backdate, and a debited deed could fall.](countersigning.md) |
| A nation that sees proof that its ledger has lost entries halts for good. | It reads its copy back, and its partners vote it a new life. | [The only way on was a new Accord, or a word that nothing could check.](a-new-life.md) |
| A starting replica hears from enough others to meet every quorum. | Others that are starting too don't count towards that, and every replica drops messages from before the start. | [With five replicas the first rule had two holes.](disks-that-forget.md) |
| A replica with an empty disk joins under a new id. | It keeps its number, and the leader forgets how much of the log it had. | [One path then serves old, empty and corrupt disks.](disks-that-forget.md) |
| An owner remembers a satellite's past boots. | It believes a new boot only when that echoes a counter of the owner's. | [A late report could make a dead boot seem current.](satellite-boots.md) |
| Stations and satellites go by their own clocks. | They ignore a jump of the clock, and correct it when most of those who call them agree. | [One jump cost an hour of orders.](wrong-clocks-in-space.md) |
| A satellite starts an order by its own clock. | It does so only near a time that the owner has signed. | [A clock that was ahead ran an order twice.](vouching-for-the-time.md) |
| Any owner may use the bytes of a contact that others leave. | It may, but not the contact's last quarter. | [A satellite in safe mode needs room for owners' replies.](sealing-a-plan.md) |
| The whole API goes through the huma library. | Orders are decoded without it. | [That takes less than half the time.](the-order-endpoint.md) |
| A lender keeps a reserve in case it is cut off. | It keeps a floor across the fleet, and a cushion which a last call can take. The reserve is 0 unless set. | [A reserve left satellites idle, and saved few waits.](the-last-call.md) |
| Each borrower asks at a capped rate. | Asks are merged. For a while each lender also had one allowance for all borrowers, which [the controller](one-controller.md) ended. | [Ten times the orders made nine times the asks.](pacing-asks.md) |
| A nation's feed sends a heartbeat every 500 ms. | It sends one every 200 ms. | [A follower then leaves a paused replica within a second.](following-feeds.md) |
