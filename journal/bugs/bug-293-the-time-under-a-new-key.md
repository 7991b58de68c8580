# Bug 293: an order that went up under the old key was missed, since only the new key gave the time

## How it showed
Simulator seed 36009745, at `36f51d18`, failed `grants_run`: one run in about 20,000. The order was loaded in a quiet contact, and expired as `missed` twelve minutes later.

## Cause
The nation changed its key twice. The order's segment was written under the second key, and lay at its station for 26 minutes, so the time in it was no use: the satellite's floor for that
mandate was 1,530 s before the window. The satellite asked for the time, as it should. But the third key had been granted 113 s earlier, too late to replace the booking, and the reply came under that one.
A reply that only gives the time has no commands. The satellite kept each mandate's time apart, so the order stayed under a key that would never speak again.

The opposite case was already handled: a new key's stale segment leans on the time that the old key gave.

## Options
| option | verdict |
|---|---|
| The ledger replies with all its commands whenever a report lacks its newest grant | Not built. It would help satellites of the last release too. But a reply that has no room goes up without commands, so a busy lane would still lose its orders. |
| A newer key's word counts for all that the old key loaded | Not built. It would also end safe mode for a thief's commands, on a satellite that had lost the grant with its disk. |
| A newer key's word counts for the time alone | Chosen. It must have adopted the order, and be in the same era. Its holder could have sent the same command itself, so nobody gains a power. |

## Tests
`TestANewKeyGivesTheTimeForWhatTheOldOneLoaded` fails without the fix. It replaces the expected failure of the seed, which passed with this change alone.

## Where it ends
A satellite that still runs wire 11 has the bug until it is upgraded.
