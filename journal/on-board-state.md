# What a satellite keeps, and how its log stays true

## The problem
A satellite must run an order once and report it truthfully, though it can be killed at any instant and its disk can
come back old, empty or corrupt. Auditors need its own log as ground truth, so the log must agree with its receipts.

## Waiting commands are not saved
Every restart voids them anyway, since an old disk looks like a good one. So the disk holds only outcomes, deeds,
certificates, the battery and the recorder. A segment of 1,000 commands is 21,812 bytes, loads in 3.7 ms, and saves
one small record.

## The log
Writing the line first can log a run that never became durable. Writing it after can miss one. So a commit also saves
its lines, with the offset that they are bound for, and the next start writes whatever is missing. An old disk finds its
lines already there and adds nothing. A test kills a writer 25 times and compares the two.

We thought that the log then needed a sync only once in 16 commits. But a power cut that also takes the state leaves no
copy of those lines ([separate-machines.md](separate-machines.md#again-with-the-paved-log)). Each commit now syncs its own.

## A wrong guess about corruption
We put a checksum on every value, caught bbolt's panics and faults, and thought that a file which read cleanly was
safe to write. The fuzzer needed 3 s to show otherwise. It damaged the list of free pages, every record still read
well, and the next commit failed with "file too large". A less wild page number would have overwritten live data.
Now each start reads the old file, writes a new one and renames it. That also compacts it.

## Holes found in the pass protocol
We found these by argument, before the code ran.
- One boot refuses an order, the report is held up, the disk is wiped, and the next boot runs the order. An owner
  must take a refusal only from the boot that it is now sending to.
- An empty satellite can't check a later mandate's signature, so never echoes the generation that would make its owner
  believe in the new boot. A reply must carry every certificate that the report doesn't list.
- A stolen key can confirm receipts that the owner never saw, and raise the generation out of reach. Owners ask again
  after an hour, and a new mandate resets the generation.
- A nation can spend its hour's energy and then deed it to a friend, who spends it again. Each balance looks right, and
  the battery is drained under a third nation. The satellite refuses a deed for what its giver has already spent.
- If a stale command were expired only at its window, it would make the new holder's command fail as an overlap. So
  every new deed or certificate sweeps the waiting commands.
- An empty command is 2 bytes on the wire and over 100 in memory. Records are counted before a segment is decoded.

## A refusal that comes back
A boot's refusal for budget, holder or overlap can be lost, and a later boot can run the order. If that boot's
receipt is lost too, and the first boot's disk then comes back, the old refusal is reported. It takes two lost disks,
two lost reports, and a refusal. We first left that open, as a refusal that honest owners don't cause. But a clock that is
ahead causes one too: `missed`, for a window that is still to come.

The satellite could call every refusal on its disk `no_record`. That would cost the reason at each ordinary restart. Instead a
receipt names the boot that decided it. The ledger knows which boots it has sent commands to, and keeps the reason only
from the present one and the one before. Otherwise it says `no_record`. The story is `a_refusal_comes_back`.

## A pause is not lateness
A satellite forgave its host two wall seconds of lateness, because on a fast clock a window lasts a few hundredths of a
second. A check written from the documents alone found what that also forgave: after a SIGSTOP, everything due in the last
two seconds ran at once, up to 346 mission seconds late and in other nations' seconds. Our own auditor had missed it, since
it was told to allow the same lateness.

We thought of a shorter grace, but any grace hides the end of a pause, and a short one loses orders on a busy machine. So the
satellite now listens for SIGCONT, and misses every window that opened before it. At real speed it has no grace at all.

The signal and the timer race. We first gave the signal 20 ms, and on a crowded machine it lost once in 308 pauses. A late
satellite then waited up to 400 ms for it. That was a margin, not a proof.

A heartbeat would not do either. A gap in it looks the same whether the process was stopped or starved, so it is only a
shorter grace, and 240 satellites would have to tick. But the kernel does know. If SIGCONT is blocked, it still wakes the process,
and is pending before any thread runs. So the satellite reads its clock and then asks a signalfd. There is nothing left to race,
and a late satellite no longer waits. Go can block a signal in all its threads only by inheriting the mask, so on a trial's
clock the process executes itself once more. A test stops it 500 times, and looks with the first instructions after each.

## The uplink doesn't wait for the disk
An outside check flooded one satellite with orders while the machine's fsyncs took up to a second, on a clock 120 times as fast as life.
Each segment had a commit of its own, taking turns with those of the orders being run, so a pass of five seconds loaded only three.
Other nations' orders expired too. The radio now goes on receiving during a commit, and all that has arrived shares the next one. What arrived in
time is loaded even if the contact has ended meanwhile. We considered letting the rules run ahead of the disk altogether, and didn't: an order
would then run on authority that was not yet saved.

At first such a batch was one event, at one reading of the clock. A review turned that against it. A station that saves up a pass's bits can send
32 segments of certificates at once, and needs no key for that. They took 1.4 to 1.7 s to check, and another nation's order expired as `missed`
meanwhile. The clock is now read for each segment, and only the commit is shared (`TestAWindowIsNotMissedBehindSegmentsThatShareACommit`).

## A satellite's two limits
A satellite keeps 100,000 orders and outcomes of one owner, and reads 256 certificates in a segment. No ledger checked either. So a granted order could find
no room, and a satellite with an empty disk and more rulings than that could never leave safe mode. We knew this from reading, and no drill met it.

A ledger now refuses a lane's 90,001st open order. A full satellite forgets the cancellations and refusals that their owner has confirmed, and takes no new
command from an older segment. Rulings go up in instalments, which don't count towards ending safe mode. We built no other option, and measured nothing.

We had assumed that a confirmed receipt was a saved one. A reviewer showed that the last part of a long report could confirm earlier parts that the ledger
had passed over. It no longer does.
