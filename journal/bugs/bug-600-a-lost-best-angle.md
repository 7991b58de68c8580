# Bug 600: a moment's silence cost a desk its best angle

`TestADeskGetsAnImageThatIsOfUse` failed now and then on a full machine, and a model [traced it](bug-62-failures-never-explained.md#the-trials-starve-their-own-process).
An order for the best angle passed over a lender that was Unknown, which takes only 0.7 s of silence, and settled for a worse sighting.

It now waits until that lender is Up or Down, as any order does that must borrow (`steepen`). At the start of a real cut that costs it about a second.
`TestAnOrderForTheBestAngleWaitsUntilASilentLenderIsUpOrDown` shows both ends.
