# When a replica may call its feed fresh

Any replica serves its nation's logs, and signs the time into its heartbeats. At first it did so whenever it was ready and
knew a leader. But a follower with a slow disk or link is both. It would keep partners on an old log that looked fresh.

Comparing what is applied with what is committed doesn't help, because a Raft leader tells a follower of no commit beyond
what that follower has. So each replica now asks for a read barrier twice a second, and vouches only within 3 s of the start
of one that succeeded. A test stalls a follower's ledger while it goes on hearing its leader. With the time limit taken out,
that follower still vouched after 30 s.

The 3 s are slack, so that an election or a busy machine doesn't send partners from replica to replica. The price is that a
view can be 3 s older than it says. In one run of 30 s, side by side on a busy machine, 21 idle replicas used 84
processor seconds with the barriers and 81 without.
