# Breaking the new protocols

**The question.** Pairs, the copy, a new life, the controller, rulings, rosters, `ran` and the upgrade were each tested by their authors. Do they hold
when an operator makes mistakes, and when two of them meet? The runs below were made from the documents, without having written any of that code.

**The method.** Accords of one to seven nations ran under `boreal up`, mostly at 300 times real speed, two to four at a time on four cores. Each nation's desks sent about four orders a second:
4 to 70 s long, `now` and `in_turn`, a quarter with `if_short: queue`, and in later runs some for places. A fifth went out twice at once, some were cancelled, and retryable refusals were tried again.
Every answer, and a list of all orders every 3 s, was kept. Once all had ended, that record was compared with the satellites' own logs:

- every id that was answered is still there, with its serial and its window;
- no two grants or runs overlap, and nothing ran twice;
- nothing that said `ran: no` ran, all that said `yes` did, and no such ending changed.

The driver was a throwaway script, and is not kept. Most attempts were run once, so one that held shows little about rare races. Energy and storage were not summed.

## What broke

| bug | the steps | what desks were told | now |
|---|---|---|---|
| 272 | Restore at a new site while the old one takes orders. Vote 15 s later. | 52 confirmed orders were `unknown`, though every keeper had them. | Fixed: one was lost, 0.2 s before the old site halted. |
| 273 | Two of four nations lose their disks at once. | Neither life could ever carry. | Fixed, also for three of seven. |
| 274 | Order 120 s while one lender is halted, or its new life is not yet reported. | A final `no_time`. Under a new id it was granted later. | Fixed. |
| 275 | Found a ledger that hears no keeper for 8 s. | Its refusals took the serials 1 to 7, and the copy's grants with those were dropped. | Fixed: none was lost. |
| 276 | Lose the disks after a cut, with the stations down until just after the vote. Or add an old key just after it. | 37 and 33 orders were `unknown`. | Fixed: with late stations two were lost, from the last 0.5 s. |
| 277 | Give a second of two or three nations a new life within four days, or a third of four. | Only `uncleared`, for as long as we watched. By the rule that lasts four days. | [A stated limit](bugs/bug-277-new-lives-in-turn.md). It still grants no near window, and `status` says until when. |
| 278 | List a replica key that nobody holds. Restart another replica within 15 s. | The nation could neither start nor change its roster. | Fixed by `roster relist`. |
| 279 | Move the replicas in the roster, lose that site, and start at another. | The replicas never met. | Likewise. |
| 280 | Roll back every disk in a cut, and start the stations 3 s late. | The same four seconds were granted twice, under one serial, and the first order got 404. | Fixed: 503. |
| 281 | Found the new site with clocks that are 40 days ahead. | It believed them, though it heard all its partners, and refused every order as past. | Fixed. |
| 282 | Borrow from that nation. | 43 final `no_time` in 40 s. | Fixed, but not run again. |
| 283 | Have a retryable refusal in the backup or the copy, and lose the attempt that was granted. | `refused`, with `ran: no`, for an order that had run. | Fixed: `no_record`. |
| 284 | As 280, but the first order is granted during the cut, and the links are back before the stations. | As 280: the partners' heads are as old as the disks. | These steps now get 503. It is open where the only stations that answer had missed the order. |

Each was run again after its fix, except where the table says otherwise.

Smaller things: `paired` showed before all three of five had paired, so a crash just then stopped the nation. Partners kept a `forked` incident against an honest new life.
Both have fixes. Orders that had ended before the upgrade are not in the copy, as the documents now say.

Nearly all concern a new life or the start before it. None needed a race: each took two ordinary things at once, or a vote that came some seconds after the restore.
The rehearsals had voted at once, with every keeper up and the old site dead.

## What held

Where all disks were lost, so were up to three orders of the last second, which were then `unknown`.

| protocol | attempt |
|---|---|
| pairs | Beside a dead replica: crash each survivor, then both, then one with an old disk, then one with an empty disk. Each cost 1.4 to 2.2 s. |
| | Kill one of the pair and bring the third back. It stops and says why, and an empty disk ends that. |
| | 110 s of crashes, old disks and empty disks within a second of the pairing or the parting, among three and among five. |
| | Among five with one dead, two crash. It waits for the dead one, and loses nothing. |
| cold start | Roll all disks back in a cut, with the stations up. It halts, and the newer disks end that. |
| | Stay halted for 45 s, nearly four mission hours, and then begin a new life. |
| a new life | From a backup that is older than a change of key, and then again from the copy alone. |
| | From a backup alone, with every copy deleted and a satellite restarted. What came after the backup is `unknown`, and no ending is false. |
| | In Accords of one, two and three, and for a nation that is revoked on all satellites or on some. |
| | With the life's key left out of the folder: the motion is refused. |
| | With the former life's disks put back afterwards, all or one: it halts, or names the odd disk. |
| | With the newer disks put back after a life was asked for and half voted, while another ruling carried. |
| | With the old site frozen until 30 s after the vote. It granted one order, which did not run, and halted. |
| | With 300,000 open orders. Reading them back took under 50 s, and beginning the life 8.7 s. |
| controller | 70 s of kills, pauses, cuts and slow links, with copies and attempts. |
| | 322 exact orders that each needed every partner, under the same faults, empty disks and changes of key. None got a final refusal. |
| rulings | Seven pairs of grants that crossed, each under a kill, a pause or a cut. All nations agreed on the mandates each time. |
| rosters | In a cut, replace every replica's key and a station's, add a station and remove one. Then come back from a backup that is older than all of that. |
| | Two changes at once, and a change of a live replica beside a dead one. The second is refused. |
| | Two runs of 110 s among five nations, with changes of key, rosters, drains and satellites' lost disks, each during another fault. |
| time | A nation's clocks a day ahead, restarted without `time.json`. Another's 50 minutes behind, with its stations'. A new site two hours behind. |
| | Satellites that start 600 s ahead or 200 s behind, leap 5,000 s, or come back with an old disk. |
| upgrade | From `164d889` after a kill, and killed again five times in its first two seconds. |
| | With an empty replica, a later key, a halted nation and an open grant. |
| | With 300,000 open orders, 80 MB a replica: ready in 4.8 s on busy cores, with every window as it was. Likewise after five kills at 1 to 5 s. |
| | Ten times `upgrade apply`, each with a kill or a pause 50 to 500 ms later. |

## Wrong guesses, and loose ends

- On eight satellites, 4 and 6 of about 350 exact orders got a final `no_time`, and one of those was granted later under a new id. On 48 none did.
  Lenders at their floors would explain that, but we did not read their quotes.
- The first run with wrong clocks showed nothing, since a process reads its clock file only at a signal, and `up` rewrites it at each start.
- A restored nation once came up with its old ledger. Two of our own runs had shared a folder.
- Dozens of orders were `missed` at one instant in some runs, on every satellite. We take that for a stall of the busy host. They truly did not run.
- A third such run among five nations ended with one nation down. A replica was restarted between `change-replica` and `roster save`, which needs a majority. A partner's `roster save` avoids that.
- Not tried: cuts between one nation's replicas, and so the routes through siblings; thieves and liars; a frozen virtual machine; a full disk.
