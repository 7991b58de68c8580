package feed

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/chain"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/wire"
)

const (
	// A backlog of claims is sent at entryTakes for each entry, but within longestSpread
	// however large it is: that is half of the 5 s that we allow for catching up.
	entryTakes    = 100 * time.Microsecond
	longestSpread = 2500 * time.Millisecond
	// ownersHeadStart keeps a relay from sending what the owner is about to. When a cut
	// ends, both are reached at once, and the reader leaves the relay as it hears the owner.
	ownersHeadStart = time.Second
	// Fewer entries than this cost a relay too little to make its reader wait.
	leastHeldBack = 1000
)

// A backlog is what a stream's reader lacked when it called. Sent at once, the backlogs
// after a cut would take every processor on both sides, and live orders would wait.
//
// Its timetable is fixed at the start. So a sender or reader that is slower than
// that is never held up, and nor is anything that the log gains meanwhile.
type backlog struct {
	from, to uint64 // positions
	begins   time.Time
	spread   time.Duration
}

func newBacklog(now time.Time, from, to uint64, relayed bool) backlog {
	if from >= to {
		return backlog{}
	}
	spread := entryTakes * time.Duration(min(to-from, uint64(longestSpread/entryTakes)))
	// Streams that begin together must not keep in step.
	wait := rand.N(spread / 8)
	if relayed && to-from >= leastHeldBack {
		wait += ownersHeadStart
	}
	return backlog{from, to, now.Add(wait), spread}
}

// due is when to send what comes after a position.
func (b backlog) due(after uint64) time.Time {
	if after >= b.to {
		return time.Time{}
	}
	return b.begins.Add(time.Duration(float64(b.spread) * float64(after-b.from) / float64(b.to-b.from)))
}

// behind reports whether a chunk added to our copy, and did not reach its log's end.
func behind(e *chain.Extension) bool { return e.Grows() && e.Head.WallMs == 0 }

const (
	// A backlog of authority has this many notices taken at once, which is all of it in
	// an Accord of seven, and then so many a second for as long as claims have the way.
	// That is more than an Accord of 32 writes, so no flood of claims can stop it.
	unyieldingNotices = 8192
	yieldingNoticesS  = 1024
	yieldFor          = 50 * time.Millisecond
	// wayKeptFor outlasts the gaps in a backlog that its sender spreads.
	wayKeptFor = 500 * time.Millisecond
)

// A rightOfWay lets a backlog of claims go before a long one of authority. Partners' orders
// are promised within 10 s. Their deeds cost several times as much, and a late one
// costs only the use of what it brings. Certificates can't wait, and overtake.
type rightOfWay struct {
	claimedMs atomic.Int64 // since began
	began     time.Time
	trickle   *rate.Limiter
}

func newRightOfWay() *rightOfWay {
	return &rightOfWay{began: time.Now().Add(-wayKeptFor), trickle: rate.NewLimiter(yieldingNoticesS, unyieldingNotices)}
}

// claim says that a backlog of claims is being taken in.
func (w *rightOfWay) claim(now time.Time) { w.claimedMs.Store(now.Sub(w.began).Milliseconds()) }

// admits reports whether some notices of a backlog may go on now.
func (w *rightOfWay) admits(now time.Time, notices int) bool {
	return w.trickle.AllowN(now, notices) || now.Sub(w.began).Milliseconds()-w.claimedMs.Load() >= wayKeptFor.Milliseconds()
}

const (
	// overtakeEvery is well within the 10 s in which a nation must learn of its revocation.
	overtakeEvery = 3 * time.Second
	// MostCertificates bounds those that overtake a log at one time, and CertificatesBytes their size.
	MostCertificates  = 64
	CertificatesBytes = 2 << 20
)

// overtake fetches a partner's certificates. In its log they may lie behind half a minute of deeds.
func (f *Feed) overtake(ctx context.Context, nation int) {
	for _, line := range f.lines[msg.Log_AUTHORITY][nation] {
		call, hangUp := context.WithTimeout(ctx, overtakeEvery)
		carried, err := wire.NewPartnerClient(line).Certificates(call, new(wire.CertificatesRequest), grpc.MaxCallRecvMsgSize(CertificatesBytes))
		if hangUp(); err == nil {
			f.config.Overtake(ctx, carried.Certificates[:min(len(carried.Certificates), MostCertificates)])
			return
		}
	}
}
