# Whose word a nation takes for the time

## The problem
A ledger went by the time that most of its replicas' clocks had reached, and a dead replica's last reading counted for ever.
So a replica that died with a wrong clock made a majority with the next clock to go wrong. Three drills showed it, of 3 nations and
12 satellites at 120 times real speed. And a ledger's time never went back, so one wrong majority was for good.

| drill | before | after |
|---|---|---|
| two clocks 3,000 s behind in turn, and satellites wiped | 168 orders ran and were reported expired; 1,437 expired in all | no violation; 954 expired |
| the same in two nations, with every station behind | 406 violations of `runs_once`; 2,070 expired | no violation; 948 expired |
| two clocks a day ahead in turn | the nation's fill was 33.5% | 98.5% |

## Options
We built only the last. The others fell to argument.
1. **Let readings expire, and no more.** That should mend the three drills. But one bad time server misleads all replicas at once, and the ledger follows.
2. **Cap each step of the ledger's time.** A nation that was down for three days would then creep, and grant windows that have passed.
3. **Take the partners' median.** Liars or silence could then stop a nation, which no partner may.
4. **A clock kept by the monotonic clock, which is set only on a second opinion.** Stations and satellites [already do much the same](wrong-clocks-in-space.md).
   Readings expire too, after a second.

## The hard case
When all replicas start at once, nothing of their own tells a long outage from a wrong clock. They must grant even if nobody
answers, so after two seconds they believe their machines. A majority of the nations may hold them back, but never put them forward.
That gives a lying majority a way to harm a starting nation. We accept it, since the same majority could revoke it.

A kept clock never goes back by itself, even if machines and partners agree that it should. The ledger would stand still, while
satellites count on from the last time that it signed. Its bound on what an earlier boot can have run would then be too low.

## The way back
Setting a number back is not enough. A leap of a year made the ledger delete its deeds, so afterwards it would have granted what it
had given away; and its ids, so a retry would have run twice. We weighed refusing to grant for a horizon after going back, which
is three days without orders. Instead a step of more than 12 hours counts towards no retention for 30 days. The ledger then mends
its store and loads itself again, so no second copy of the rules says what is in memory.

Satellites have been given the wrong time, signed, and a station can replay that. So segments name their era, and a satellite drops the
times of earlier ones. What an earlier boot ran early, on the wrong time, nobody can know, and such orders end as `no_record`.

## What failed
- A second leap could land on an hour that the first had scheduled. The ledger then refused its own timetable for ever, and took
  no orders. The property test found it at once.
- We first gave up every sealed order on a satellite that had restarted since it was saved. In 5 of 300 simulated seeds the checks
  found `no_record`s that no restart explained. Now only those go that the wrong time could have reached, and none of 1,000 seeds shows that.
  That reach was [later found too short](attacking-the-clocks.md), for a restart after the setting.
- A trial let a week pass by skewing every clock at once, which is just what is no longer followed. It now takes steps of ten hours,
  each on the administrators' word.

With the old rule planted, the simulator finds a wrong ending within the long test's seeds, and both of `TestClocksThatGoWrongInTurn`'s drills fail.
