// Package control makes a control node's decisions. Package node and the simulator both carry them out, so what the
// simulator shows of them holds for real nodes too.
//
// The decisions are state machines with no clock, socket or goroutine. Events and the wall time go in, and what to
// propose, send and wait for comes out. A step covers at most one satellite and holds the ledger only briefly, so
// that orders are not held up. Raft and the partners' logs stay outside.
//
// There are two places to start. broker.go borrows and lends. leader.go runs the leader's background tasks, called
// chores:
//   - chores.go proposes ticks and signs deeds.
//   - scheduler.go plans the antennas' timetables.
//   - segments.go sends segments to stations, and stations.go tracks what each has been sent.
//   - reports.go takes in what satellites send down.
//   - orbits.go signs and judges flight notices, and flight.go checks those that come from outside.
//   - collector.go commits the deeds that partners' logs have for the nation.
//   - campaigns.go orders the scenes of campaigns.
//   - assents.go votes in the ballots on amendments.
package control
