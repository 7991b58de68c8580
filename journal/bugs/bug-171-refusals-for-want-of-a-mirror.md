# Bug 171: a leader whose mirror could not be written refused every order that had to borrow

## How it showed
A tester made one replica's mirror a link to a volume that was gone. It was elected, stayed ready, and refused orders `no_time` for good, for seconds that an idle partner held. Queued orders got no loans.

## Cause
Without a mirror no partner counts as heard, so the replica took its nation for cut off. A follower asks its leader about that, and a leader asks nobody. Nor did it make way, since its handshakes with partners succeeded.

## Fix
A replica whose mirror is damaged, or is still being filled, answers 503 for an order that a partner might lend for (`blind` in `node/reach.go`). One with a damaged mirror counts no partner as reached, so a sibling takes the lead.

## Tests
`TestAReplicaWithoutAMirrorRefusesNoOrderThatAPartnerWouldLendFor` fails without it. The tester's case, which needs the hand-over too, now holds.

## Cost
Such orders get 503 in place of a refusal, even if the nation is also cut off. For a nation of one replica that lasts until its mirror is mended, and its queue borrows nothing meanwhile.

## Review
On real processes, a leader without a mirror made way within 5 s of its election, refused nothing, and the queue got its loan. Once mended it borrowed again, though a partner was down, and in a cut it refused as ever.
The test fails without the fix, and passed 20 times on busy cores.

A slow refill was not covered. A replica started with its mirror deleted, and was elected while starved siblings copied 64 MB to it. From 6 s after its start until the copy ended, it refused 11 orders for good.
It had yet to call its partners, so they didn't count as direct. It is now blind to a partner while it draws on a sibling, and for 3 s more, and the same case gives 503s (`TestAMirrorIsBlindToAPartnerWhileItsSiblingsFillIt`).
Such a leader did not make way ([bug 218](bug-218-a-leader-that-is-refilling.md)).

A second review tried whether that blindness ends. On real processes, a cut-off replica lost its mirror, once with a sibling then paused, and once with a sibling's mirror lost too.
Each time it gave a 503 at first, soon refused as in any cut, and borrowed within a second of the healing. The slow refill, played again, refused nothing. The test fails without the mend.
