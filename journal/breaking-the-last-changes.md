# Breaking the last changes of ledger 45

A model that wrote none of them read the changes from `09306524` to `324cb253`, and `9af208dd`, `8181a7c4`, `92e1d058` and `ac660aff`. It then aimed at them on real processes, on 9 cores that other tests shared. Each row is one run unless it says otherwise.

## What failed

**[Bug 1580](bugs/bug-1580-old-keepers-drop-a-backups-settings.md),** which is open: the fix of 955 can drop a confirmed setting.

**`boreal drill leaders --in-service --seed 1580`** broke `partners_within_10s` 170 times, and no other check, in 81,518 orders. Five other Accords ran on its cores for part of it.
The ten violations that it prints are from 35 to 38 s. From 27 to 37 s its 21 replicas got one core between them, while about 90 of their threads waited for one. So we blame the host, but have not proved that. It was not run again.

**`lives_fuzz.py 1580 backup lagging backup folder`** once saw a partner list old blackouts 2 s after the first changes of a new life. It was right 8 s later, after the next life had begun, and nothing was lost.
A partner waits 5 s before it disowns a former life's log (`disownAfter`), which would explain it. Three runs that timed this lag saw none.

## What held

| aim | trial | result |
|---|---|---|
| An answer before its flush | 24 desks, with every sync 30 ms slower so that light batches overlap. Syncs then hang or fail at two keepers of three, or two replicas, with kills after some of the six spells. Three runs: two at `5b2af869`, one of them with `GOMAXPROCS=2` | No order that was sent in a spell was confirmed in it. Of 1,299 grants none was lost, shared a serial, or got one below an earlier answer's |
| Recoveries in a row | Seven under load, twice. Some follow at once, lack a keeper, or follow one that was killed just after its claim | All 3,540 grants kept their serials and windows |
| Earlier bugs of restores | The scripts of 655, 680, 682, 684, 720, 721, 1010, 1011, 1130 (also with `OUTAGE=1`), 1132, 1160 and 1161 | Held. 682 and 721 could not tell at first, since they leave stations on wire 12. They held with the whole Accord upgraded |
| Ledger 44's last settings | A folder with emptied keepers, and a backup with a dead one | Kept |
| Old keepers' disks, with partners that have the copy | A backup, and a folder | Kept |
| A policy that is set in a halt | With and without the keepers | It is never confirmed, so dropping it is right |
| Every kind of fault | `record_load.py --seconds 90 --seed 1580`, judged by `record_check.py`. A first start was void: we deleted its folder by mistake | Held, in 14,452 calls and 25 faults |
| Lenders and searches | `boreal drill turns --in-service` and `place-bursts`, with seed 1581 | Every promise held. 0.08% and 0.03% of orders were refused though quota was free, 14 of them with `no_pass`. We did not trace those, or compare with an earlier commit |

## Read, but not run

- **Time on board.** We found no way for one liar to make an order run late. Among three nations, a thief of the old key, one lying partner and a clock that is ahead can together make an order run early. A liar's disputes can use up others' brief replies in a contact, but only after they have given the time.
- **The fix of 1531** refuses no hour that a witness would sign: `hasForgotten` stays below `WitnessFromHour`.
- **The index of vacancies** can be stale only for an eager search, on which no refusal rests.

## Not reached

A starved lender, a plan's home seconds, a loss of power that drops unsynced writes, several machines, and restores with every partner on old disks too: those partners halted, and so could not vote.
