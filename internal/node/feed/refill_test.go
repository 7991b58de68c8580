package feed

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/bulk"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// fills waits until a mirror is filled, and fails if it is short of claims then.
func (r *rig) fills(rep *replica, from, count int) {
	r.t.Helper()
	r.until("the mirror is filled", func() (filled bool) {
		_ = rep.WithMirror(func(m *mirror.Mirror) {
			if filled = rep.Filled(from); !filled {
				return
			}
			page, _ := m.Page(mirror.Query{Limit: count + 1})
			if total, used := m.Counts(from).Total(), m.Used(from, 0, 0); len(page) != count || int(total) != count || int(used.Seconds) != count {
				r.t.Fatalf("a filled mirror lists %d of %d claims, counts %d and sums %+v", len(page), count, total, used)
			}
		})
		return filled
	})
}

func TestAMirrorIsFilledOnlyOnceItHasAllThatItsNationSaw(t *testing.T) {
	t.Parallel()
	const orders, dayS = 20_000, 24 * 3600
	for name, c := range map[string]struct{ cut, rolledBack, trimmed, checkpoint, allRestart bool }{
		"emptied":                             {},
		"emptied and cut off":                 {cut: true},
		"rolled back and cut off":             {cut: true, rolledBack: true},
		"older than its siblings' logs":       {cut: true, rolledBack: true, trimmed: true},
		"older than its siblings' checkpoint": {cut: true, trimmed: true, checkpoint: true},
		"cut off, with siblings that restart": {cut: true, allRestart: true},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual).startAll()
				replicas, old := r.nations[0].replicas, filepath.Join(t.TempDir(), "mirror")
				r.announce(1, "first")
				r.sees(0, 1, 1)
				r.restart(0, 0, func(rep *replica) { check(t, os.CopyFS(old, os.DirFS(rep.dir))) })
				r.write(1, func(s store.Store) {
					for serial := range uint64(orders - 1) {
						claims(1).AppendClaims(s, []*msg.Claim{{Order: serial + 2, Start: 100, DurationS: 1, State: msg.State_ACCEPTED}})
					}
				})
				for _, rep := range replicas {
					r.until("the claims are mirrored", func() bool { return rep.Partner(1).Claims.Position == orders })
					if c.trimmed {
						rep.Mirror().Retain(dayS, 30*dayS)
						rep.Mirror().Retain(dayS+2*chain.KeepS(r.charter), 30*dayS)
					}
				}
				if c.checkpoint {
					r.write(1, func(s store.Store) { claims(1).Retain(s, dayS, 0) })
					trimmed := time.Now()
					for _, rep := range replicas {
						r.until("the checkpoint is mirrored", func() bool { return rep.Partner(1).Claims.AsOf.After(trimmed) })
					}
				}
				if c.cut {
					r.cut(0, 1, links.Silent)
				}
				r.restart(0, 0, func(rep *replica) {
					check(t, os.RemoveAll(rep.dir))
					if c.rolledBack {
						check(t, os.CopyFS(rep.dir, os.DirFS(old)))
					}
					if c.allRestart {
						replicas[1].stop()
						replicas[2].stop()
					}
				})
				if c.allRestart {
					r.restart(0, 1, func(rep *replica) { check(t, os.RemoveAll(rep.dir)) })
					r.restart(0, 2, func(*replica) {})
				}
				for _, rep := range replicas {
					r.fills(rep, 1, orders)
				}
				if incidents := replicas[0].Incidents(); len(incidents) > 0 {
					t.Errorf("a nation was blamed: %+v", incidents)
				}
			})
		})
	}
}

func TestARelayNoticesItsOwnDamageAndIsNotBlamed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
		r.cut(0, 1, links.Reset)
		r.start(1, 0)
		r.start(2, 0)
		for i, notice := range []string{"first", "second", "third"} {
			r.announce(1, notice)
			r.sees(2, 1, i+1)
		}
		// The middle of the log goes, in a way that no checksum shows.
		check(t, r.leader(2).keeper.db.Delete(append(claims(1).Prefix(), 'c', 0, 0, 0, 0, 0, 0, 0, 2), pebble.NoSync))
		r.start(0, 0)
		r.sees(0, 1, 3)
		if incidents := r.leader(0).Incidents(); len(incidents) > 0 {
			t.Errorf("an honest nation was blamed: %+v", incidents)
		}
	})
}

// Siblings that keep only the end of the log offer a copy, which never arrives.
func TestSiblingsThatCannotCopyDoNotKeepAMirrorFromFilling(t *testing.T) {
	t.Parallel()
	const orders, dayS = 20_000, 24 * 3600
	for name, fail := range map[string]grpc.ServerOption{
		"of another layout": failCopyAfter(0, false), "that break off": failCopyAfter(1, false),
		"of wire 13 and another layout": failCopyAfter(0, true), "of wire 13 that break off": failCopyAfter(1, true),
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual)
				replicas := r.nations[0].replicas
				for _, rep := range replicas {
					rep.options = append(rep.options, fail)
				}
				r.write(1, func(s store.Store) {
					for serial := range uint64(orders) {
						claims(1).AppendClaims(s, []*msg.Claim{{Order: serial + 1, Start: 100, DurationS: 1, State: msg.State_ACCEPTED}})
					}
				})
				r.startAll()
				for _, rep := range replicas {
					// A nation that has seen nothing yet rightly counts as filled after three quiet seconds.
					r.until("the claims are mirrored", func() bool { return rep.Partner(1).Claims.Position == orders })
					r.fills(rep, 1, orders)
					rep.Mirror().Retain(dayS, 30*dayS)
					rep.Mirror().Retain(dayS+2*chain.KeepS(r.charter), 30*dayS)
				}
				// The partner's chunks now take longer than a round of asking the siblings.
				for _, rep := range r.nations[1].replicas {
					slowly := func(cursor *wire.Cursor, stream chunkStream) error {
						return rep.Feed.Follow(cursor, tampering{stream, func(chunk *msg.Chunk) {
							if len(chunk.Entries) > 0 {
								clock.Pause(stream.Context(), 2*refillEvery)
							}
						}})
					}
					rep.lie.Store(&slowly)
				}
				r.restart(0, 0, func(rep *replica) { check(t, os.RemoveAll(rep.dir)) })
				r.fills(replicas[0], 1, orders)
			})
		})
	}
}

func TestAMirrorThatIsSlowToSaveDoesNotTakeItsPartnerForSilent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
		r.announce(1, "first")
		began := time.Now()
		r.start(0, 0)
		rep := r.leader(0)
		for range cap(rep.bulk) {
			rep.bulk <- struct{}{}
		}
		r.start(1, 0)
		r.until("a chunk waits to be saved", rep.track(claims(1)).taking)
		wasSilent := time.Since(began) > quietAfter // this machine is so busy that it really was
		clock.Pause(t.Context(), quietAfter+3*refillEvery)
		if rep.Filled(1) && !wasSilent {
			t.Error("the mirror is called filled, though it is empty and its partner has sent claims")
		}
		for range cap(rep.bulk) {
			<-rep.bulk
		}
		r.fills(rep, 1, 1)
	})
}

func TestAMirrorThatIsSlowToSaveDoesNotTakeARelayForSilent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, links.Conditions{})
		r.announce(1, "first")
		r.cut(0, 1, links.Reset)
		heal := r.cut(0, 2, links.Reset)
		r.start(1, 0)
		r.start(2, 0)
		r.sees(2, 1, 1)
		began := time.Now()
		r.start(0, 0)
		rep := r.leader(0)
		for range cap(rep.bulk) {
			rep.bulk <- struct{}{}
		}
		heal()
		r.until("a chunk waits to be saved", rep.track(claims(1)).taking)
		wasSilent := time.Since(began) > quietAfter // this machine is so busy that it really was
		clock.Pause(t.Context(), quietAfter+3*refillEvery)
		if rep.Filled(1) && !wasSilent {
			t.Error("the mirror is called filled, though it is empty and a relay has sent claims")
		}
		for range cap(rep.bulk) {
			<-rep.bulk
		}
		r.fills(rep, 1, 1)
	})
}

// Orders would otherwise be refused for good, as if the partner were out of reach.
func TestAMirrorIsBlindToAPartnerWhileItsSiblingsFillIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual).startAll()
		r.announce(1, "first")
		replicas := r.nations[0].replicas
		for _, rep := range replicas {
			r.until("the claim is mirrored", func() bool { return rep.Partner(1).Claims.Position == 1 })
		}
		r.cut(0, 1, links.Silent)
		for _, rep := range replicas[1:] {
			hang := func(_ *wire.Cursor, stream chunkStream) error {
				<-stream.Context().Done()
				return nil
			}
			rep.lie.Store(&hang)
		}
		r.restart(0, 0, func(rep *replica) { check(t, os.RemoveAll(rep.dir)) })
		r.until("it is blind", func() bool { return replicas[0].Freshness(1) == health.Unknown && replicas[0].Unusable() })
		for _, rep := range replicas {
			rep.lie.Store(nil)
		}
		r.fills(replicas[0], 1, 1)
		r.until("it takes the cut for a cut", func() bool { return replicas[0].Freshness(1) == health.Down })
	})
}

func failCopyAfter(records int, wire13 bool) grpc.ServerOption {
	return grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, call *grpc.StreamServerInfo, serve grpc.StreamHandler) error {
		var message any = new(wire.Records)
		switch history := call.FullMethod == wire.Mirror_History_FullMethodName; {
		case history && wire13:
			return status.Error(codes.Unimplemented, "no such method")
		case history:
			some := &wire.Records{Keys: [][]byte{claims(1).EndKey()}, Values: [][]byte{nil}}
			message = &bulk.Part{Data: protowire.AppendBytes(nil, msg.Encode(some))}
		case call.FullMethod != wire.Mirror_Copy_FullMethodName:
			return serve(server, stream)
		}
		for range records {
			_ = stream.SendMsg(message)
		}
		return status.Error(codes.FailedPrecondition, "no copy")
	})
}

// nearOrFar is a replica's network, with a link to its siblings if that isn't nil.
type nearOrFar struct {
	*memnet.Network
	link     *memnet.Link
	siblings []charter.Replica
}

func (n nearOrFar) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err == nil && n.link != nil && slices.ContainsFunc(n.siblings, func(r charter.Replica) bool { return r.Address == address }) {
		conn = n.link.Over(conn)
	}
	return conn, err
}

func TestAMirrorIsRefilledOverAFarAndThinLinkThatKeepsBreaking(t *testing.T) {
	t.Parallel()
	const orders, dayS = 40_000, 24 * 3600
	for name, trimmed := range map[string]bool{"from the log": false, "from a copy": true} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual)
				r.write(1, func(s store.Store) {
					for serial := range uint64(orders) {
						claims(1).AppendClaims(s, []*msg.Claim{{Order: serial + 1, Start: 100, DurationS: 1, State: msg.State_ACCEPTED}})
					}
				})
				replicas := r.startAll().nations[0].replicas
				for _, rep := range replicas {
					r.until("the claims are mirrored", func() bool { return rep.Partner(1).Claims.Position == orders })
					if r.fills(rep, 1, orders); trimmed {
						rep.Mirror().Retain(dayS, 30*dayS)
						rep.Mirror().Retain(dayS+2*chain.KeepS(r.charter), 30*dayS)
					}
				}
				r.cut(0, 1, links.Silent)
				link := &memnet.Link{RoundTrip: 600 * time.Millisecond, BitsS: 384e3}
				defer link.Break()
				r.restart(0, 0, func(rep *replica) { rep.toSiblings = link; check(t, os.RemoveAll(rep.dir)) })
				began := time.Now()
				for ; !replicas[0].Filled(1) && time.Since(began) < 3*time.Minute; link.Break() {
					clock.Pause(t.Context(), 8*time.Second)
				}
				t.Log("it took", time.Since(began), "and the queue came to", link.LongestQueue())
				r.fills(replicas[0], 1, orders)
			})
		})
	}
}
