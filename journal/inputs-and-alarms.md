# What a new user met at the doors

Each fault was met by following the documents with default flags, or with a file as a catalogue or a spreadsheet saves it. These are the choices that were not obvious.

| problem | chosen | not chosen, and why |
|---|---|---|
| Four doors had three defaults for energy: 0, 800 J, and 200 J a second | The node fills it in. In Go, 0 is left out, and `Exact()` means none | Pointer fields, which would stop every program that writes `EnergyJ: 800` from compiling |
| STAPI's reference client stops at an empty page (`_get_next_page` in pystapi) | A page goes on until it has an item | An index of orders with targets, which needs a migration. Without one, a nation that has none reads all its orders for that list |
| A page's `create-order` link dropped the search's filter | An order takes `satellite = N`. A page with another filter has no such link | Any filter in an order, which the ledger would have to keep |
| A halted nation's desk was told after 15 s that its order may have been saved | The command line takes `halted` as an answer, unless another attempt got none | The same for every Go program: those now wait out a halt, and may rely on that |
| Any background error of Pebble's stopped a replica. A file system that can't report its free space showed it | The fuse blows at corruption, or after 1,000 errors in quick succession | Only logging them: Pebble retries a failed compaction with no pause, for ever |
| `time-sync.target` waits for nothing | A unit of our own that waits for up to a minute, once a boot. It passes `systemd-analyze verify`, and has not been through a real boot | `systemd-time-wait-sync`, which has no timeout, so a nation that is cut off from its time servers would never start |
| The console gave up on an order after four tries, and stayed in doubt | It sends each order until it has an answer | Disabling the buttons meanwhile, which one order in doubt would do for as long as the outage lasts |

Dates such as 08/01/2027 and decimal commas in an orbit file are refused with the field and its value, and not guessed.

## Files as people save them
We wrote an OMM table, an OMM in JSON, a TLE file, a charter and a file of orders again in 196 ways: other encodings, separators, line ends, dates and numbers. None was misread.
Each was read as before, or refused with its cause. The only ordinary form that is refused is a time with a space for its `T`, in a charter or an order.

## What screenshots showed
An open motion had a stray `0`: four of its fields were sent as zero where the API says that they are left out, since `omitempty` keeps a zero number in the second JSON package.
The console had no word of the copy, the release, a missing key, a wrong clock or the bounds on a late start. And 15 of the 20 alerts had no case in which they fire.
