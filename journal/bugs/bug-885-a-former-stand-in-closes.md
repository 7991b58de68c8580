# Bug 885: a former stand-in that lies could close a satellite

It was the recorded cost of [bug 771](bug-771-a-reinstatement-swaps-blackouts.md)'s fix, which narrowed the promise that only a pilot's word on its satellite counts. It has been shown only in the rules, since the program doesn't lie.

**How it showed.** Once a pilot had been revoked and reinstated, the next nation in line could at any later time sign a list that was marked as lasting. Ledgers and the satellite heeded it, until a majority revoked that nation there.

**Cause.** Nothing in a list shows when it was made. Each nation and the satellite hear the list and the ruling in their own order, so a false list looks like a true one that a cut has held up.

**Fix.** The reinstated pilot adds a *handover* to its own list, with the seconds that each stand-in had closed. A former stand-in's list counts only within those, and the pilot narrows them as they are lifted.
It waits a minute for a stand-in whose news is current, or a day and a report of the satellite's for one that is cut off. `spec/handover.pml` has the model.

The design is that of commit 07dbc7e0, which ledger 44 could not take since it changed no protocol. What differs:
- The handover also bounds lifts that await the satellite's word, so that a liar can't bar orders by lifting what it never took up.
- It names only nations that can have stood in, so no other can fill the pilot's segments.
- For a stand-in that is cut off, the report must come after the day. One from the day's start would lack a blackout that went up since.

A handover is a new version of the pilot's list, and at first made partners await that version for lifts which the satellite had already. They now await the last one that lifted anything.

**Cost.** A few bytes in that pilot's segments, and one notice a day for each satellite. A liar keeps its power until the handover, as it had it during its term, and on a satellite that has lost its disk until the pilot's next contact.
Partners and satellites of wire 13 ignore the handover. A true blackout that has reached neither the pilot nor the satellite after a day stops counting.

**Not taken.**
- To have each ledger and satellite freeze the list as it hears the ruling needs no message. But one that hears the ruling first would drop a true blackout, which is bug 771 again, as the model's `FREEZE` shows.
- To put the blackouts into the motion would be exact. But older partners and satellites take a vote with an unknown field for padded.
- The pilot could take the blackouts into its own list, and dismiss the stand-in. That is simpler on board, but the nation that knows why the satellite is closed could no longer open it.

**Tests.** `TestAFormerStandInAddsNoBlackout` passes unchanged. `ledger/handover_test.go` has a stretched blackout, one that is brought back, a false lift, a stand-in that is cut off, and a second revocation.
