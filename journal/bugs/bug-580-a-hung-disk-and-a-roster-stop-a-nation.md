# Bug 580: one hung disk and a partner's roster stopped a nation at its next restart

## How it showed
A model that tested disks made one replica's syncs hang, had a partner change its roster, and 30 s later restarted a sound replica. The nation answered nothing until the disk came back, in 3 runs of 3.

## Cause
A replica saves a roster before it uses it, so each of its new handshakes waited for the hung disk. The restarted sibling could not call its roll.
But on its old connections it still answered polls, so the other two had never paired up.

## Fix
A replica answers no poll while it is saving rosters. After 15 s the others take it for gone, as if it were paused, and pair up. A lost poll is always safe, so `spec/pair.pml` is unchanged.

We did not let handshakes go on before the save. `spec/replace.pml` needs a sibling's new key to be saved first.

## Cost
A restart within those 15 s still waits, as it does beside a paused replica.

## A leader that commits nothing
It still answered `/readyz` with 200. The fix of [bug 575](bug-575-a-watch-that-lags-says-alive.md) didn't end that. It asks for a barrier, which needs only heartbeats, and a follower whose disk hangs still answers those.
A replica is now not ready while what it has saved stays uncommitted for as long as any caller waits, just as when its own disk hangs. That costs the reads that it answered meanwhile.
`TestALeaderThatCommitsNothingIsNotReady` fails without that.

## Test
`TestAReplicaThatTakesNoNewConnectionsCountsAsGone`.
