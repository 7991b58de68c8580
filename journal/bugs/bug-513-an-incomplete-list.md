# Bug 513: an incomplete list did not say so

A model that tested recovery found it. A halted nation had read one keeper, and another held ten orders. `GET /v1/orders` answered a plain 200 without them. A list waited only for the first reading, which ends with the keepers that are within reach.

A page of orders or deeds now has `incomplete`, with the reason, whenever a missing id would not get 404: during a halt, early in a new life, and until a start has heard every station. `boreal order list`, the list of deeds and the console's page of orders show it.
A 503 would have hidden all the orders for as long as one keeper was dead.

A new life also didn't list the deeds that it had lost ([bug 302](bug-302-a-deed-that-only-its-receiver-has.md)). It now fetches them from their receivers, as third nations do, and saves them only for the record.
They stay out of its book, so their hours stay `uncleared`. `TestANewLifeListsADeedThatItLost` shows that, and `TestANationComesBackFromItsCopyAlone` on real processes.

The tests are `TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete` and `TestAListOfOrdersSaysWhyItMayBeIncomplete`.
