# Giving a share for good

Shares were fixed at founding. A newcomer could only borrow, and nobody could leave. But a nation that is cut off grants on its share without asking, so
no vote may take a second from it. [shares.md](../docs/shares.md) says what was built.

## When the giver stops

The plan was a standing deed, from an hour beyond the horizon, that a ruling has permitted first. We weighed these, three of them as planted bugs in `spec/shares.pml`.

| option | why not |
|---|---|
| A deed for each hour | It never ends, the giver must stay in touch, and every order on it carries a proof. |
| A standing deed that a ruling permits | It is a second kind of record to carry to every ledger and satellite for good. And a giver that has lost its ledger must take every permitted one as made. |
| A ruling, from an hour beyond the horizon | The horizon moves on. A giver that stays cut off for longer grants what it has given. |
| The giver's signature on the text is its word (`NO_PLEDGE`) | Administrators take days to sign. If the giver goes on, two grants overlap. If it stops, a gift that nobody signs freezes its share. |
| A pledge that lasts until the gift carries (`NEVER_FREED`) | Another ruling can make the gift conflict, and the share is then frozen for good. |
| A pledge that any ruling ends, but that counts later too (`ANY_EDITION`) | The giver spends the share again, and then the gift carries. |
| **A pledge for the next edition only, made once a quorum has signed** | Chosen. The giver is bound for a few seconds, and any ruling at all frees it. |

The pledge also makes the horizon needless: any hour will do from which the giver has granted and lent nothing. The model checks that no two orders get one block, and that
no honest deed or command is refused, with gifts that go onward and back, a lost ledger, and a satellite that forgets.

## What changes hands

Dealing afresh by the new shares would move third nations' seconds, and one of those may have heard nothing. Cutting each of the giver's blocks would leave pieces too short for an order.
So each block stands for a point on a line of shares, and a gift hands over a stretch of that line. A gift of 30% among seven nations moves 6 to 10 of an hour's 26 blocks on each imager.

## What we got wrong

- **Satellites.** A segment named the last gift that raised its owner's share. A share that had gone away and come back then lost its orders, as the rulings went up one by one. It now names the last gift
  that changed the deal of its orders' hours, whoever gave it.
- **Deeds** named an edition too. That was needless, since a log is read only by those who have its writer's edition, so we took it out.
- **A revoked thief could still pledge,** as a review found. A gift that the true ledger had refused kept its signatures, and went before the ruling that replaced the key. Partners now pass over
  the pledge of a key that has no mandate. Our first cure asked only whether the mandate was revoked, and missed a next mandate under another key.
- **That cure left honest givers bound,** when they were revoked just after pledging: 7 of 500 simulator seeds, and their holdings showed it. The same review had asked how a giver gets out of a pledge that is too old.
  Dropping the time limit would let a thief pledge any gift that was ever signed. Letting the giver withdraw is unsafe, since the ruling may exist already. So the way out is a ruling, and `uphold` may now be empty while a pledge stands.
- **"No vote takes quota" was too strong.** A quorum can replace a nation's key with its own. That is now among the limits.
- **A gift can carry hours after its signatures,** when the orders in its way expire. The simulator had read holdings before that, and the auditor judged them by the final charter. A holding now has its time.

## In the simulator

Seeds from `6<<50` give shares amid the usual faults, with keys replaced in the even ones and mandates revoked in the odd. From `8<<50` satellites and a nation are added too. Three bugs are planted there.

At first about one gift seed in 100 failed. Since the cures, 5,766 new ones have passed, 986 of them picked for an uplink of 600 bit/s. Of those that grow too, one of 900 failed, and then
none of 729 on that thin uplink. That puts gift seeds under one in 1,900 with 95% confidence, and no lower.

They found three faults that are older than gifts. Each has a test in `internal/rules/onboard` that failed before.

**A wiped satellite could have run an order twice.** It doesn't count an owner towards ending safe mode until it has that owner's rulings. But it also skipped the owner's bound on earlier boots, and judged its commands all the same.
With its clock behind, only that bound says that a window may have been used. In the seed, three orders that had run were reported `missed`. Gifts showed it because they make more rulings than one thin contact can carry.

**A wiped satellite cost a newcomer a whole contact.** It had forgotten the admission, so it turned the newcomer's segment away and sent it no report. It now hails a nation as soon as it learns of it.

**An earlier era kept a satellite in safe mode,** in one seed of 5,200. A ledger was rolled back to before its time was set, so satellites refused all its segments as of an earlier era. With two nations, a wiped satellite then never
had its majority, and ran nobody's orders. Such a segment now counts towards ending safe mode, and for nothing else.
