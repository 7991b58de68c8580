# Bug 573: an opportunity stayed `borrow` though a floor withheld it

A model that tested quota found it on real processes. Each order for such an opportunity got a true, final refusal, and the search went on offering it. `View.Lendable` went by what partners had free, and knew no floors.

**Fix.** A floor follows from a nation's claims, lanes, deeds and contacts, all of which it publishes. So a search works out the floor of each lender that a window needs, with the lender's own code.

| idea | why not |
|---|---|
| use the floors that the leader remembers | They are guesses up to 20 minutes old, and other replicas lack them |
| a survey for each search | A token that may only read would cost lenders commits, and use up the nation's asks |

**Cost.** A search that meets a loan counts the fleet once for each lender and hour. The first also reads partners' open claims, to find their lanes' ends.
It is still a forecast: it can't see which of a lender's stations are down, or what that keeps for its waiting orders.

Our first version panicked on a loan of seconds, which its tests never needed. The script for real processes showed that before it landed.

**Tests.** `TestASearchOffersALoanOnlyWhileTheLenderIsAboveItsFloor`, `TestAnOpportunityThatAFloorWithholdsIsNotOfferedAsALoan` and `TestAnOfferOfALoanForetellsTheOrdersAnswer`.
