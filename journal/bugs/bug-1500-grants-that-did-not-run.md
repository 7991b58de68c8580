# Bug 1500: undisturbed grants that did not run (open)

The rules of `affdc5a6` were played on 20,000 seeds from 90000000 on, and 1,000 treacherous ones from 1000090000000 on. These broke `enough_happened`.

| seed | ran | what the story shows |
|---|---|---|
| 90006966 | 0 of 1 | Nation 1's clocks were 113 s ahead until 99.8 s. Satellite 1 let three of its orders expire in the next 18 s |
| 90010732 | 1 of 3 | Nation 1's clocks were 345 s ahead from 128.4 s. Satellite 0 let two of its orders expire in the next second |

We did not check that those are the grants that the auditor counts. If so, the satellite may keep a bound on the time from the wrong clocks until its next contact, much as in [the last lead](leads.md).
Our first guess was the fix of bug 1124, which makes a satellite doubt its clock. Both seeds fail without that too. No fix was tried.

    go run ./cmd/boreal simulate --story --seed 90006966
