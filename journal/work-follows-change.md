# The ledger's work follows what has changed

## The problem
One thread applies the log, and all orders wait for it. With 5,000 satellites and 700,000 orders booked, a profile gave ticks 35% of that thread, and floors 9%.
Every tick walked the contacts of every lane that had an unsealed order, and nearly always found nothing to do.

## Measured
`go test ./internal/rules/ledger -run '^$' -bench Worldwide`: one of 36 nations, with 5,000 satellites, 500 stations and 50,000 orders. One run each, of 30 rounds, on two idle cores.
Each row has its own change, so each shows what that gains by itself.

| | before | after | the change |
|---|---|---|---|
| a tick | 21.7 ms | 0.06 | A lane rests until the first moment at which there could be work. |
| a tick that loses a station, and so wakes every lane | 23.6 ms | 13.2 | The reach passes over partners' contacts unjudged. |
| a loan that counts a floor afresh | 11.4 ms | 3.3 | What fits a whole share is remembered. |
| an order up to two days ahead | 45 µs | 34 | Its last contact is sought from three hours before it. |
| the booker's sweep | 17.2 ms, 5,000 locks | 14.6 ms, 49 | A step passes up to 128 idle satellites. |

Our first figures for "before" were four times as high, since tests were running on the same cores.

## Options for the tick
| | |
|---|---|
| Look at each lane only every few ticks | It changes when orders are sealed, and so the ledger's format. |
| Keep the lanes in a heap, by when they are due | Passing 5,000 resting lanes takes under 60 µs, so there is little left to gain. |
| **A rest for each lane, which is not saved** | Chosen. No decision changes. |

A rest that ended too late would make a replica differ from one that had restarted. The ledger's tests compare each nation with a twin that is loaded anew for every batch, and so never rests.
We also ran them, and 81 simulator seeds, on a build that tries every resting lane anyway and panics if it finds work. It found none.

## What still visits everything
- The turn of an hour, a ruling, an outage, or a station that comes or goes, wakes all lanes.
- Any timetable makes the booker sweep the fleet, at most twice a second.
- A floor's count still looks at each satellite's next own contact. The first count of an hour deals out every share.
