package feed

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

var usual = links.Conditions{RTT: 80 * time.Millisecond, MbitS: 100}

func TestABacklogComesInOrderAndHeartbeatsStayOutOfRaft(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual)
		var want []string
		for i := range 800 {
			want = append(want, fmt.Sprint(i))
			r.announce(1, want[i])
		}
		r.startAll().sees(0, 1, 800)
		since := time.Now()
		r.hears(0, 1, "again", func(p Progress) bool { return p.AsOf.After(since) && p.Position == 800 })
		r.write(0, func(store.Store) {
			if got := r.nations[0]; !slices.Equal(got.notices[1], want) || got.commits != 4 {
				t.Errorf("%d commits brought %q", got.commits, got.notices[1])
			}
		})
	})
}

func TestANationThatCommitsSlowlyKeepsUpWithABusyPartner(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, usual)
		r.commitTakes = 200 * time.Millisecond
		r.startAll().hears(0, 1, "directly", directly)
		const notices = 300 // a minute's commits, if each took its own
		for i, pace := 0, time.Tick(5*time.Millisecond); i < notices; i++ {
			r.announce(1, fmt.Sprint(i))
			<-pace
		}
		t.Logf("the last took %v", r.sees(0, 1, notices))
	})
}

func TestAnotherReplicaTakesOver(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*replica){
		"killed": func(rep *replica) { rep.stop() },
		"paused": func(rep *replica) { rep.paused.Store(true) },
		"adrift": func(rep *replica) { rep.adrift.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual).startAll()
				r.announce(1, "before")
				r.sees(0, 1, 1)
				failed := r.leader(1) // which nation 0's leader turns to first
				fail(failed)
				r.announce(1, "after")
				t.Logf("the news took %v", r.sees(0, 1, 2))
				since := time.Now()
				r.hears(0, 1, "afresh", func(p Progress) bool { return p.Direct && p.AsOf.After(since) })
			})
		})
	}
}

func TestReplicasOutOfTouchWithTheirGroupDoNotPassAsFresh(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual)
		r.leader(1).adrift.Store(true)
		r.announce(1, "committed earlier")
		r.startAll().sees(0, 1, 1)
		r.hears(0, 1, "no more", notAtAll)
		if p := r.leader(0).Partner(1); !p.Authority.AsOf.IsZero() || !p.Claims.AsOf.IsZero() {
			t.Errorf("the view counts as fresh: %+v", p)
		}
	})
}

func TestNewsGoesRoundABrokenLinkAndBack(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]links.Break{"silent": links.Silent, "reset": links.Reset} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 4, Replicas: 3}, usual).startAll()
				r.withoutSiblings(0)
				r.hears(0, 1, "directly", directly)
				heal := r.cut(0, 1, how)
				r.cut(0, 2, how) // the first relay that it would try
				r.announce(1, "by way of a third nation")
				t.Logf("the detour took %v", r.sees(0, 1, 1))
				since := time.Now()
				r.hears(0, 1, "through nation 3", func(p Progress) bool { return p.Reachable && !p.Direct && p.Via == 3 && p.AsOf.After(since) })

				heal()
				r.hears(0, 1, "directly again", directly)
				r.announce(1, "straight")
				r.sees(0, 1, 2)
				if incidents := r.leader(0).Incidents(); len(incidents) > 0 {
					t.Errorf("honest nations are blamed: %+v", incidents)
				}
			})
		})
	}
}

// Each replica tries its siblings first, though they are cut off from the partner too.
func TestSiblingsThatRelayToEachOtherStillFindAThirdNation(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]links.Break{"silent": links.Silent, "reset": links.Reset} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 4, Replicas: 3}, usual).startAll()
				r.hears(0, 1, "directly", directly)
				heal := r.cut(0, 1, how)
				r.cut(0, 2, how)
				r.announce(1, "by way of a third nation")
				t.Logf("the detour took %v", r.sees(0, 1, 1))
				since := time.Now()
				r.hears(0, 1, "through a relay", func(p Progress) bool { return p.Reachable && !p.Direct && p.AsOf.After(since) })

				healLast := r.cut(0, 3, how)
				r.hears(0, 1, "not at all", notAtAll)
				heal()
				healLast()
				r.hears(0, 1, "directly again", directly)
			})
		})
	}
}

func TestARelayHandsOnTheLastWordsOfANationThatIsGone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 3, Replicas: 1}, usual)
		r.announce(1, "last words")
		r.start(1, 0)
		r.start(2, 0)
		r.sees(2, 1, 1)
		r.leader(1).stop()
		r.hears(2, 1, "no more", notAtAll)
		r.start(0, 0)
		r.sees(0, 1, 1)
		if p := r.leader(0).Partner(1); p.Authority.Reachable || p.Claims.Reachable {
			t.Errorf("a nation that is gone counts as reachable: %+v", p)
		}
	})
}

func TestAVerySlowLinkIsStillFollowed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{RTT: 900 * time.Millisecond}).startAll()
		r.announce(1, "slowly")
		r.sees(0, 1, 1)
	})
}

func TestANationRestoredFromABackupIsTold(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, usual).startAll()
		r.announce(1, "forgotten")
		r.sees(0, 1, 1)
		if n := r.nations[1].suspicions.Load(); n > 0 {
			t.Fatalf("%d suspicions without cause", n)
		}
		heal := r.cut(0, 1, links.Reset)
		r.hears(0, 1, "no more", notAtAll)
		r.write(1, func(store.Store) { r.nations[1].state = store.NewMemory() })
		heal()
		r.until("it has been told of both logs", func() bool { return r.nations[1].suspicions.Load() >= 2 })
	})
}

// The log that lost nothing could go on without a gap, and the newer disks would lack what it added.
func TestANationThatLostEntriesOfOneLogAddsNothingToTheOther(t *testing.T) {
	t.Parallel()
	for lost, name := range map[msg.Log]string{msg.Log_AUTHORITY: "authority", msg.Log_CLAIMS: "claims"} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, usual).startAll()
				old := store.NewMemory()
				add := func(s store.Store, kind msg.Log) { // no claims are an entry that is sound in either log
					chain.Log{Nation: 1, Kind: kind}.Append(s, msg.Encode(new(msg.Claims)))
				}
				copied := func() uint64 { return r.leader(0).end(authority(1)) + r.leader(0).end(claims(1)) }
				r.write(1, func(s store.Store) { add(s, lost) })
				r.until("the entry arrives", func() bool { return copied() == 1 })
				heal := r.cut(0, 1, links.Reset)
				r.hears(0, 1, "no more", notAtAll)
				add(old, other(chain.Log{Kind: lost}).Kind)
				r.write(1, func(store.Store) { r.nations[1].state = old })
				heal()
				r.until("it has been told a few times", func() bool { return r.nations[1].suspicions.Load() >= 3 })
				if copied() != 1 {
					t.Fatal("the partner took an entry from the old copy")
				}
			})
		})
	}
}

func TestAHaltedNationSignsNothingEvenForAPartnerThatKnowsNoBetter(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, usual).startAll()
		r.hears(0, 1, "directly", directly)
		r.nations[1].standing.Store(int32(Halted))
		r.announce(1, "from an old copy")
		r.hears(0, 1, "no more", notAtAll)
		if p := r.leader(0).Partner(1); p.Authority.Position+p.Claims.Position > 0 {
			t.Fatalf("the partner took entries: %+v", p)
		}
		r.nations[1].standing.Store(int32(Sound))
		r.sees(0, 1, 1)
	})
}

func TestAPartnerFurtherBehindThanTheLogsCatchesUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const nowS, keepS = 400 * 3600, 100 * 3600
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, usual)
		r.announce(1, "long ago")
		r.write(1, func(s store.Store) {
			for _, now := range []int64{nowS - keepS, nowS} {
				authority(1).Retain(s, now, keepS)
				claims(1).Retain(s, now, keepS)
			}
			authority(1).Append(s, []byte("recent"))
			claims(1).AppendClaims(s, []*msg.Claim{{Order: 2, Start: nowS, DurationS: 1, State: msg.State_HELD}})
		})
		r.startAll().hears(0, 1, "to the end", func(p Progress) bool { return p.Position == 2 && directly(p) })
		page, _ := r.leader(0).Mirror().Page(mirror.Query{Limit: 10})
		if notices := r.notices(0, 1); !slices.Equal(notices, []string{"recent"}) || len(page) != 1 || page[0].Order != 2 {
			t.Errorf("it has %q and %v", notices, page)
		}
	})
}

func TestAKillTakesNothingFromTheMirror(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, usual).startAll()
		r.announce(1, "kept")
		r.sees(0, 1, 1)
		since := time.Now()
		r.hears(0, 1, "again", func(p Progress) bool { return p.AsOf.After(since) })
		killed := filepath.Join(t.TempDir(), "mirror")
		check(t, os.CopyFS(killed, os.DirFS(r.leader(0).dir)))
		r.leader(0).stop()
		r.leader(0).dir = killed
		f := r.open(0, 0)
		defer f.Close()
		if got := f.Mirror().Used(1, 0, 0).Seconds; got != 1 {
			t.Errorf("it has %d seconds", got)
		}
	})
}

func TestTheMirrorOutlivesARestartAndADamagedOneStartsEmpty(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, usual).startAll()
		r.announce(1, "kept")
		r.sees(0, 1, 1)
		r.leader(0).stop()
		reopened := func() int64 {
			f := r.open(0, 0)
			defer f.Close()
			return f.Mirror().Used(1, 0, 0).Seconds
		}
		if got := reopened(); got != 1 {
			t.Errorf("after a restart it has %d seconds", got)
		}
		before := filepath.Join(t.TempDir(), "mirror")
		check(t, os.CopyFS(before, os.DirFS(r.leader(0).dir)))
		r.leader(0).distrust = true
		if got := reopened(); got != 0 {
			t.Errorf("after Pebble crashed it has %d seconds", got)
		}
		r.leader(0).distrust = false
		check(t, os.RemoveAll(r.leader(0).dir))
		check(t, os.CopyFS(r.leader(0).dir, os.DirFS(before)))
		manifests, _ := filepath.Glob(filepath.Join(r.leader(0).dir, "claims", "MANIFEST*"))
		for _, path := range manifests {
			check(t, os.WriteFile(path, []byte("rubbish"), 0o600))
		}
		if got := reopened(); got != 0 {
			t.Errorf("after damage it has %d seconds", got)
		}
	})
}
