# Rosters

## The problem
Every process took its peers' keys from the charter, once. A stolen replica key, or a new station, meant a new Accord for all (bug 59).

## Who signs
Every replica's machine holds the charter key too. So a roster that only this key signs is no cure: the thief signs a higher version.

| option | why not |
|---|---|
| The charter key, ranked by mandate and version | The thief outranks the nation until a vote, and a cut-off nation can have none. |
| One replica countersigns, as in `ff3034a` | The thief's copy can fork the roster for whoever has not heard: in a cut, every partner. `ONE_SIGNER` in `spec/roster.pml` shows it. |
| **Most replicas of the version before countersign** | Chosen. It costs one call among siblings, and no availability: the commit needs that majority anyway. |

A late process must then follow the keys link by link, so a roster is a chain of single changes, and not a state that replaces the last. A cap on the chain's bytes bounds a hostile nation, and `ff3034a`'s rate limits aren't needed.

A thief with more than one machine's keys can still take the roster, so a new charter key may **reclaim** it with no replica. Three things followed that we had not expected:
- The thief of one machine could then use the *present* key to reclaim. So the leader carries the roster over to each new key at once, and that chain beats a reclaimed one (`FIRST_RECLAIM`). A grant of the same key counts for nothing (`OLD_RECLAIMS`).
- A grant needs most replicas' word that they hold the new key. With the true replicas off the roster there could be no grant, and the theft would be for good. So that word may bear any key that the replica has had, and partners ask at its former addresses too.
- We first meant true replicas to ignore a thief's roster and sign again by themselves. But any that restarts must believe it, and two such have no Raft in which to commit the cure. A command on the charter's file needs no Raft.

## How it travels
Not in the authority log: stations and satellites don't read that, and it needs the very connection whose key is the news. `ff3034a` sent rosters on a second connection, after the first. That lets a roll call count a replaced machine's answer
before the news comes (`LATE_NEWS` in `spec/replace.pml`). So the swap is part of the handshake. The digest rides as a TLS application protocol, which adds 48 bytes to the hello and no round trip while both have the same; a swap adds two.
The model also fails if answers outlast the news (`KEEP_ANSWERS`), or if a replica keeps rosters only in memory (`UNSAVED`).

The first reclaim failed in 5 of 20 trials on three crowded cores: the question about the new key got no answer in time. Every connection to or from a shut-out replica was redialling four times a second, each time with a whole handshake.
Such a pair of processes now tries once a second, and the question is asked again after a failed handshake.
That pause at first came after the dial, so the dials went on. It now comes before.

| nine replicas, of which three are shut out | cores |
|---|---|
| before the theft | 0.7 |
| with no pause | 1.9 |
| with the pause after the dial | 1.2 |
| with the pause before it | 0.8 |

Five such trials at once on four cores pass. Seven on two cores still fail 3 times in 7, for plain want of processors: there a proposal takes up to 4.7 s with no roster at all, and the API waits for 5.

Both models were written before the code. They are small, 102 to 207 states, and leave out pairs and groups of five.

## Stations
`ff3034a` made a log wait for the roster that its timetables need. Here a ledger stores a contact at any of a nation's own numbers, and counts on it only while that station is in service, so the two may come in any order.
The price is that such an early timetable misses the check against the orbits, which gains a liar no more than a station that drops commands.
A timetable can't be revised, so a new station waits two days for its first contact. We did not build revisions.

## What the review found
- **A new charter key could undo a confirmed change.** The leader's carry-over and an administrator's change could both follow one version. The ledger took the second as a chain that outranks the first.
  One run in 20 of a trial showed it. The nation's own changes now have a command of their own, which only extends.
- **A nation that was down could not change its roster** (bugs 278 and 279). A replica's key that nobody held, or a burnt site whose addresses a roster had set, then kept it down for good.
  Proof of possession would have stopped only the slip, and not the loss. Letting a reclaim list keys needs a vote, for which partners must first reach the replicas. `roster relist` signs an ordinary change with key files, so no rule is new.
  Its price is that an old file makes a rival version. So a process prefers what it has heard to its file.
