# Bug 782: `order submit --wait` said that an order did not run, and then it ran

A model that tested the operator's tools found it on real processes, 3 runs of 3.

A watch of one id sent every record with that id, and so the ending of a former life's order that was read late. It now ranks namesakes as a read does, and sends none that yields to the order which it follows.

Test: `TestAWatchOfOneOrderPassesOverAFormerLifesNamesake`.
