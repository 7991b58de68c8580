# Bug 885: a former stand-in that lies can close a satellite

It is open. It was the recorded cost of [bug 771](bug-771-a-reinstatement-swaps-blackouts.md)'s fix, which narrowed the promise that only a pilot's word on its satellite counts. It has been shown only in the rules, since the program doesn't lie.

**How it shows.** Once a pilot has been revoked and reinstated, the next nation in line can at any later time sign a list that is marked as lasting. Ledgers and the satellite heed it, so orders there are refused or expire, until a majority revokes that nation on the satellite. Nothing overlaps, and the list names its author.

**Cause.** Nothing in a list shows when it was made. Each nation and the satellite hear the list and the ruling in their own order, so a false list looks like a true one that a cut has held up.

**The attempt** is commit 07dbc7e0. The reinstated pilot publishes a *handover*, with the seconds that each stand-in had closed, and a former stand-in's list counts only within those.
That is a new message to partners and satellites, and ledger 44 changes no protocol, so it is not in the tree. Its node, web and lab tests were never run. It failed the simulator's seed 885071 with the symptom of [bug 960](bug-960-a-final-refusal-for-safe-mode.md).
It waits a minute for a stand-in, or a day for one that is cut off. A true blackout that has reached neither the pilot nor the satellite by then stops counting.

**Not taken.**
- To have each ledger and satellite freeze the list as it hears the ruling needs no message. But one that hears the ruling first, as after a cut or a lost disk, would drop a true blackout, which is bug 771 again.
- To put the blackouts into the motion would be exact. But ledger 42 and its satellites take a vote with an unknown field for padded.

**Test.** `TestAFormerStandInAddsNoBlackout` is expected to fail.
