package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/node/logship"
	"accord.example/boreal/internal/node/offsite"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// checkedWithin is how long a request waits for the check of a start, which is a little longer than that takes with dead stations.
const checkedWithin = 3 * time.Second

var errUnchecked = fmt.Errorf("%w: it has just started, and is asking its stations whether its ledger is current", ErrUnavailable)

var errFewStations = errors.New("it has heard too few of its stations since it started, and so can't tell whether its ledger is current")

// ErrUncorroborated is the error of CheckCorroborated.
var ErrUncorroborated = fmt.Errorf("%w, or has heard too few of its stations since it started, and so can't tell whether its ledger is current", ErrUnavailable)

func (n *Node) newCopy() *offsite.Copy {
	return offsite.New(offsite.Config{
		Charter: n.charter, Endpoint: n.endpoint, Key: n.config.NationKey, Voices: n.ownVoices, FindKey: n.keys.find,
		View: n.machine.view, Barrier: n.raftBarrier, Log: n.log,
		Voice: func() []ed25519.PublicKey { return n.machine.voices.Load().Of(n.Nation()) },
		Knows: func(key ed25519.PublicKey) bool {
			return slices.ContainsFunc(n.machine.voices.Load().Ever(n.Nation()), func(had ed25519.PublicKey) bool { return had.Equal(key) })
		},
		HasReadBack: func() bool {
			has := true // until there is a ledger to say
			n.look(func(l *ledger.Ledger) { has = l.Halted() != "" && !l.AwaitsCopy() })
			return has
		},
		Halted: n.halted, ShowDeeds: n.showDeeds,
		Keeping: func() keeperset.State { return *n.machine.keepers.Load() },
		Gate:    &n.machine.gate, HearClock: func(station int, clockS int64) { n.time.hearStationClock(station, clockS) },
		Follow: func(ctx context.Context, station int32, held *wire.LogHolding) (*logship.Tail, error) {
			return n.shipper.Follow(ctx, station, held)
		},
		Line: func(station int) grpc.ClientConnInterface { return lineConn{n, station} },
		Wants: func(keeper int32) bool {
			wants := true // until there is a ledger to say
			n.look(func(l *ledger.Ledger) { wants = l.WantsCopyAt(keeper) })
			return wants
		},
		Life: func() (mandate uint32, asked uint64) {
			n.look(func(l *ledger.Ledger) { mandate, asked = l.SealingLife() })
			return mandate, asked
		},
		Commit: func(ctx context.Context, commands ...*ledger.Command) error {
			if commands[0].GetRecover() != nil { // its orders may be on satellites of which only the keeper's handshake has told
				commands = append(rosterKeeper{node: n}.heard(), commands...)
			}
			results, err := n.proposeUnchecked(ctx, commands...)
			if err != nil {
				return err
			}
			return results[len(results)-1].Err
		},
	})
}

// showDeeds has the ledger itself judge a deed of the nation's that this replica lacks, since the replica may only be behind.
func (n *Node) showDeeds(ctx context.Context, deeds []*msg.Signed) error {
	lost := -1
	err := n.Peek(func(l *ledger.Ledger) error {
		lost = slices.IndexFunc(deeds[:min(len(deeds), ledger.MaxNewestDeeds)], l.HaltsOn)
		return nil
	})
	if err != nil || lost < 0 {
		return err
	}
	fetched := &ledger.Fetched{Deeds: []*msg.Signed{deeds[lost].BareDeed()}}
	results, err := n.proposeUnchecked(ctx, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: fetched}})
	if err != nil {
		return err
	}
	return results[0].Err
}

func (n *Node) raftBarrier(ctx context.Context) error {
	return cmp.Or(translate(n.replica.Barrier(ctx)), n.checkServing())
}

// checked reports whether this start has compared the ledger with the nation's copy.
func (n *Node) checked() bool {
	select {
	case <-n.copy.Checked():
		return true
	default:
		return false
	}
}

// awaitChecked holds back a read or a proposal until then.
func (n *Node) awaitChecked(ctx context.Context) error {
	if n.checked() {
		return nil
	}
	if err := n.raftBarrier(ctx); err != nil { // without a majority there is nothing to wait for
		return err
	}
	select {
	case <-n.copy.Checked():
		return nil
	case <-time.After(checkedWithin):
		return errUnchecked
	case <-ctx.Done():
		return ctx.Err()
	}
}

// CheckCorroborated fails until this replica, or a sibling that is current, has heard a majority of the nation's stations, and all else within reach, since it started.
// Nothing else shows that the disks have not all gone back in time: a partner lacks what was granted during a cut.
// So until then the replica must neither save an order nor deny one, and neither give quota nor countersign.
func (n *Node) CheckCorroborated() error {
	if n.copy.HeardEnough() {
		return nil
	}
	return ErrUncorroborated
}

// Reread compares the ledger with a majority of the stations afresh, and reports whether those answered. The ledger has then halted if it is old.
func (n *Node) Reread(ctx context.Context) bool { return n.halted() || n.copy.Reread(ctx) }

// HeardEveryStation reports whether it has heard each station that keeps the copy. Until then an id that the ledger lacks may be at one of them.
func (n *Node) HeardEveryStation() bool { return n.copy.HeardEvery() }

// AwaitsCopy is the ledger's. It takes no lock.
func (n *Node) AwaitsCopy() bool { return n.machine.awaitsCopy.Load() }

// ReadSinceStart is false while the ledger is halted, and has only its disks' word that it has read its copy. It takes no lock.
func (n *Node) ReadSinceStart() bool { return !n.halted() || n.copy.ReadSinceStart() }

// A CopyStatus says how the nation's copy stands, by its leader's last word.
type CopyStatus struct {
	Keepers, Reached int
	Unsent           uint64  // commits
	Since            int64   // when the first of those was made
	Missing          []int32 // stations, if the others make no quorum
	ArrivingBytes    int64   // see offsite.Copy.ArrivingBytes
}

// CopyStatus never waits for other replicas.
func (n *Node) CopyStatus() CopyStatus {
	s := CopyStatus{Keepers: n.copy.Keepers(), Missing: *n.machine.missing.Load(), ArrivingBytes: n.copy.ArrivingBytes()}
	n.machine.view(func(r store.Reader) { s.Reached, s.Unsent, s.Since = ledger.Archive{Reader: r}.CopyLag(n.Nation()) })
	return s
}

// UnreadKeepers counts those that a new life has yet to read to the end.
func (n *Node) UnreadKeepers(l *ledger.Ledger) int { return n.copy.Unread(l) }

// AskForLife has a halted or revoked ledger draw the number of its next life, unless it has one.
// With acceptLoss, that life does not wait for a majority of the stations.
func (n *Node) AskForLife(ctx context.Context, by string, acceptLoss bool) error {
	ask := &ledger.Recover{Step: &ledger.Recover_Ask{Ask: max(rand.Uint64(), 1)}, AcceptLoss: acceptLoss}
	_, err := n.Do(ctx, &ledger.Command{By: by, Does: &ledger.Command_Recover{Recover: ask}})
	return err
}

func (s *partnerService) Keep(ctx context.Context, request *wire.KeepRequest) (*wire.Newest, error) {
	newest, err := s.node.keeper.Keep(ctx, request)
	keepsNone := status.Code(err) == codes.PermissionDenied
	if caller, ok := wire.Caller(ctx); request.Starting && ok && caller.Role == wire.Replica && (err == nil || keepsNone) {
		if err := s.starts[caller.Nation].Wait(ctx); err != nil { // finding the deeds holds up orders
			return nil, status.Error(codes.ResourceExhausted, "too many calls")
		}
		shown := &wire.Newest{Head: newest.GetHead(), BeyondDamage: newest.GetBeyondDamage(), Published: s.node.feed.Heads(caller.Nation)}
		s.node.look(func(l *ledger.Ledger) { shown.Deeds = l.NewestDeeds(caller.Nation) })
		return shown, nil
	}
	return newest, err
}

func (s *partnerService) Kept(ctx context.Context, request *wire.KeptRequest) (*wire.KeptPieces, error) {
	return s.node.keeper.Kept(ctx, request)
}

func (s *partnerService) KeptAll(stream wire.Partner_KeptAllServer) error {
	return wire.ServeKept(stream, s.Kept)
}
