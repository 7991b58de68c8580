# Bug 302: a deed that only its receiver had

The check of promises found it at `e97ad22c`. A lender lost all its disks after its witnesses had delivered a deed, and before it had published that. So no log ever had the deed, and the books differed for good.

## A first fix, which was too narrow
Once a giver had a new life, nations fetched from its receivers the deeds that they lacked, for the hours that the book still had.
The scenario `restored-life`, seed 8103, still broke `whole_transfers`: five deeds were for hour 2, and the new life began in hour 4. A giver may also never come back.

## The fix
A nation notes in its store each word of a receiver's about a deed that it lacks (`ledger/unseen.go`). If the giver's log hasn't brought the deed a second later, it is fetched from the receiver, whatever has become of the giver.
The receiver answers for past hours from its store, so a nation that was cut off gets the deed too. That costs one look-up for each arrival and each deed.

We also thought of having the receiver publish such deeds. But it can't tell which: it may have read a stretch of the giver's log that others never get.

The giver's own new life lists none of its lost deeds, published or not.

## A deed that was in transit again
`lost-lender` showed deeds to the former life as in transit for about 2 s. A new life disowns the old log, and partners then dropped all its arrivals, as they must a thief's.
They now keep them unless the nation was revoked, as they already kept its testimony.

## Tests
`TestEveryNationListsALostDeedWhoseHourEndedBeforeItsGiversNewLife` was the expected failure. The others are in `ledger/unseen_test.go`.
The scenarios `restored-life` and `lost-lender` then held all 72 checks at seed 8103, in one run each.
