package feed

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/chain"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/wire"
)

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

func (w *rightOfWay) claimed(now time.Time) bool {
	return now.Sub(w.began).Milliseconds()-w.claimedMs.Load() < wayKeptFor.Milliseconds()
}

// admits reports whether some notices of a backlog may go on now.
func (w *rightOfWay) admits(now time.Time, notices int) bool {
	return w.trickle.AllowN(now, notices) || !w.claimed(now)
}

// A yieldingFS holds the mirror's compactions back while claims have the way. They are a fifth of
// a backlog's cost, and less if done once at its end. Pebble has no switch for that, but it
// says what each new file is for.
type yieldingFS struct {
	vfs.FS
	way      *rightOfWay
	patience *rate.Limiter // of pauses, so that no flood of claims can stop compaction
}

func (w *rightOfWay) over(files vfs.FS) vfs.FS {
	const longest = 8 * time.Second // and a tenth of the time after that
	return yieldingFS{files, w, rate.NewLimiter(rate.Every(10*yieldFor), int(longest/yieldFor))}
}

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	for category == "pebble-compaction" && fs.way.claimed(time.Now()) && fs.patience.Allow() {
		time.Sleep(yieldFor)
	}
	return fs.FS.Create(name, category)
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
