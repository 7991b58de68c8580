# Bug 302: a deed that only its receiver had

The check of promises found it at `e97ad22c`. A lender lost all its disks after its witnesses had delivered a deed, and before it had published that. So no log ever had the deed, and the books differed for good.

Once a giver has a new life, a nation that hears a receiver say that one of its deeds has arrived, and lacks it, now fetches it from that receiver (`ledger/fetch.go`).
`TestEveryNationLearnsOfADeedThatItsGiverLostBeforePublishing` failed without that. It covers only hours that the book still has, and the giver's own new life still doesn't list the deed.

**It is still open.** With this change, the scenario `restored-life`, seed 8103, still broke `whole_transfers`: each of five deeds was listed by its receiver alone.
All five were for hour 2. The new life began 68 s into a run at 240 times real speed, so in hour 4, when the books had dropped hour 2.
`TestEveryNationListsALostDeedWhoseHourEndedBeforeItsGiversNewLife` has those hours, and is expected to fail.
A whole fix must fetch as soon as the receiver says that a deed has arrived, or else fetch past hours too.
