# A damaged mirror is replaced while the replica runs

**The problem.** Damage in the mirror used to take its label off, so that the next start would empty it. The read that
met the damage still panicked. An independent check overwrote bytes in stopped replicas' files: 35 corruptions gave 14
panics, one of them 74 s after the damage was logged. Other replicas stayed up and logged thousands of lines. Every panic's
stack went through the mirror; none came from the Raft state. A late crash can stop a nation that has a sibling down, and
it was all for data that can be fetched again.

**The choice.** The mirror is only lent, for one call. A panic of the disk within that call condemns it, and so does
damage that Pebble finds in the background. The followers are stopped, what they heard is forgotten, and an empty mirror
takes its place. Treating a failed read as an empty one would have been less code, but a list would have come back short.

**What is left.** Until it has caught up, the new mirror answers as a new replica's does. A failed write to the mirror's
own log or manifest is still fatal, since Pebble panics there.
