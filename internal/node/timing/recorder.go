package timing

import "accord.example/boreal/internal/rules/ledger"

// A Recorder has one replica's timings. It is safe for concurrent use.
type Recorder struct{ replica int }

// NewRecorder returns the recorder of one of a nation's replicas.
func NewRecorder(replica int) *Recorder { return &Recorder{replica: replica} }

// Waited ends the lap in which a request waited for the leader to decide one turn of the ledger's waitlist.
func (r *Recorder) Waited(w *Stopwatch, turn uint64) { w.Lap(Unexplained) }

// Finish stops a request's stopwatch, once its orders have their answers. Some of them may be nil.
func (r *Recorder) Finish(w *Stopwatch, orders ...*ledger.Order) {
	w.Lap(Unexplained)
	w.Replica = r.replica
}
