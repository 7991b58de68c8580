# Bug 774: a lender's floor counted contacts that its own outage had called off

A model that tested the core found it on real processes, 3 runs of 3.

The floor passed over silent stations, but not closed ones. It now passes over a contact that is called off, or that fresh elements rule out. A lender with a closed station may therefore lend less.

Test: `TestAContactThatIsCalledOffGivesNoRoomTowardsTheFloor`.
