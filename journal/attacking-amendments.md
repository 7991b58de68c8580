# Attacking amendments, rosters and upgrades

A review of how the charter changes, by someone who wrote none of it. It asked what one lying nation, the thief of a key or a stranger can do, and whether two
honest replicas can differ, now that one which does gives up its disk. It read the models and the code, and each of the first four faults has a test that failed first.

## Found and mended

**One roster could take a nation off its own stations.** A caller checked only the key of whoever answered. A roster may list any key and address, so a liar
could list another nation's station as its own. Every leader would then call that station twice, and a station keeps one line for each owner, so the two would push
each other off for good. Pointed at a replica, 64 such stations would use up a sibling's 24 connections. The server's side had been thought of, and the caller's had not.
A caller now checks the name in the certificate too, before it shows its own. Refusing a roster that lists another's key was the other option, but then the order
in which rosters come would matter. The test is at the level of connections: `TestANationCannotLeadCallsToAnothersProcessByListingItsKeyAndAddress`.

**A newcomer's replicas could part at their first midnight.** A ruling bears any quorum's assents, so two nations may hold it in different bytes. A newcomer's
replicas have the rulings up to its admission from their charter files, and the ledger copied the last one into its authority log each day. Replicas that were started from
different nations' exports then had different logs, and a change of leader would have forked the log. The ledger now publishes only what its store has. The price is
that partners don't list a newcomer as having heard of its own admission until the next ruling. See `TestANewcomersReplicasAgreeWhoseverExportEachStartedFrom`.

**A partner could make replicas differ during an upgrade.** The audit trail keeps the words of a partner's fault. For a malformed notice of over 128 kB those came from the
protobuf library, which on purpose writes one of two kinds of space, by a hash of the program. So about half of all pairs of builds would have disagreed.
The error is now our own. See `TestAnErrorHasNoneOfTheLibrarysWords`.

**One nation's signatures could stall a ledger.** A council keeps 32 of each nation's, but took in all that a poll brought, each pushing out an older one. Each new text
is checked against the whole charter, within a command, and partners are polled every second.

| nations, satellites | texts in one command | time | now | time |
|---|---|---|---|---|
| 7, 240 | 238 | 63 ms | 32 | 7 ms |
| 32, 2,400 | 1,088 | 2.6 s | 32 | 75 ms |

A poll now brings at most 32 of a nation's, which is all that an honest partner has. See `TestOnePollBringsNoMoreOfANationsSignaturesThanAreKept`.

**The council's key lay within the rosters' prefix.** Each load read the minutes as a roster. By luck of their field numbers, that came out as "no news". It has its own key now.

## Found by reading, and mended later

Each has a test, and all but that of pacing were seen to fail first.

**A thief could get into a replica, and a replaced key still signed rosters.** See [countersigned-rosters](countersigned-rosters.md).

**A revocation could come undone.** A certificate that no ruling upheld was dropped when its electorate closed, and the stolen key commanded again. We weighed having each voter insist that its votes
be upheld, but a motion that has not carried would then stay open to every later thief. **Now whoever holds a certificate keeps it,** and only new ones are refused. Holders and others then differ, but only
as they do before any certificate has reached all, and the audit trail asks for the motion again.

**About 230 carried motions ended all changes of electorate.** Appointing pilots one satellite at a time would have done it. A larger text would not fit a contact. A hash of the list would put a proof into every old
certificate, and dropping the superseded leaves one for each satellite. **Now an amendment may just uphold,** 128 at a time, and the one that changes the electorate lists the rest.

**A liar's texts took a ledger's time.** A check scans the fleet, and no longer indexes it: 0.6 ms in place of 2.8, with 2,400 satellites. That was not enough, since each of 31 partners could pass on another 32 texts
a second. So a leader also commits at most one of a nation's signatures a second, after the first 32.

**An added satellite's orbit was flown within a command.** A ledger now only compares its elements with their bounds. Each signer flies it, outside the ledger.

**Eight idle connections kept out all strangers' briefs.** There are 32 places, and one too many ends the oldest. Keeping a brief out now takes 32 handshakes in the time of its round trip.

## Left

- **A roster can aim every leader's redials at any address,** four a second for each of 64 stations. And each new roster, one in ten seconds, costs a handshake between every two
  processes that are connected, and a line in every audit trail. Neither was measured. Both cost only work, and take a member's keys.
- **Rules hide in the words of errors, in unknown fields and in Unicode's tables.** Recorded logs won't show a change in those unless they have such a case.
  [upgrades.md](../docs/upgrades.md#for-whoever-makes-a-release) now says so.

## Following the procedures

We followed each page on `boreal up`, with four nations and then five. The changes themselves all worked. The folder for new keys didn't exist, an admitted nation had no profile until the next start,
and a clean stop could not be rehearsed. One page sent the reader to `boreal status` for a replica's readiness, and another still moved a replica by editing the charter.
The console listed carried amendments above open motions, and named as signers the leaders that had only ordered a text.

## What the models show

No way to fork the rulings was found. `Council.Next` takes the steps of `rulings.pml`, the lock is saved before a COMMIT can leave, and every assent names its edition.

- `rulings.pml` proves safety for one edition. Its check of progress says only that no lock stands in the way of the next ballot. It has no rule for joining or leaving a ballot, no
  patience and no lapse, so progress rests on `TestNationsAgreeOnOneSequenceAndNoSplitBlocksThem` and the simulator.
- `electorates.pml` takes every certificate to stand for good. In the code, one that the next ruling but one doesn't uphold stands only where it is held already.
  So "a satellite learns every revocation" is proved only for those that were upheld.
- Its case for keys is a sum and not a search, for seven nations with one key stolen at a time. With three, the last electorate's two stolen keys are a majority.

## Wrong guesses

That a council which was loaded again would differ from one in memory, that a roster taken in without a reload would leave a stale index, and that a dropped certificate would
make a saved deed or notice unreadable. None does: the council's bounds are exact, the ledger's rules ask only whether a station is in service, and saved records are parsed without their signers.
