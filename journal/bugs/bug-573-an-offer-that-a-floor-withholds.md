# Bug 573: an opportunity stays `borrow` though a floor withholds it (open)

A model that tested quota found it on real processes. Each order for such an opportunity gets a true, final refusal, and the search goes on offering it.

`View.Lendable` goes by the mirror, which shows no floors. `TestAnOpportunityThatAFloorWithholdsIsNotOfferedAsALoan` shows it, and is expected to fail.

No fix was tried. The floors that the leader remembers are guesses up to 20 minutes old, and other replicas lack them, so they would trade a false `borrow` for a false `none`.
A true answer needs a survey for each search, or lenders that publish their floors.
