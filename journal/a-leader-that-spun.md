# A leader that spun

**The problem.** `crisis-10x` passed on a quiet machine. With a build running beside it for twelve seconds, the hungry nation
stopped answering, and never began again: 181,000 orders were waiting at the end. Its leader kept two cores busy, and stayed
leader. It happened in three runs of six, and in no simulated seed.

**Wrong guesses.** We took it for a collapse under overload: waiting orders planned over and over, costs that grow with their
number, clients' retries. A hundred busy loops then built a backlog of 73,000 orders, which cleared five seconds after they ended.
The clue was a processor profile of no bytes. The leader had never shut down, so one goroutine was not looking at its context.

**The cause.** To say why an order is refused, the leader finds it a window as if everybody would lend, and sees who would have had
to. It found the window in what it had read when the round began, and took the energy from a fresh reading. If that had been used
meanwhile, the loop that takes it never ended, and it held the ledger's lock. Only a round of several steps leaves time for that, and
in the simulator nothing happens between steps.

**What we did.**

- The loop ends when nobody has any more (`TestARoundEndsThoughQuotaIsUsedMeanwhile`). It was lending's only loop without a bound.
- One bug in one replica should not have stopped a nation. Raft's heartbeats come from another goroutine, so the followers saw a
  healthy leader. A leader that has committed entries and applies none for ten election timeouts now hands over, as it already did
  when its disk stood still. We tried three first, and two tests of a ledger that is merely slow rightly failed.

**Left alone.** The stuck replica does not end itself. An operator sees it fall behind, and restarts it. The simulator still runs a
Broker's steps with nothing between them, so this kind of fault is found only on real processes.
