package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/replica/replicapb"

	"github.com/cockroachdb/pebble/v2"

	storedisk "accord.example/boreal/internal/platform/store/disk"
)

// damage flips a byte near the start of each file of the stores whose name holds part.
func (g *group) damage(member int, part string) {
	g.damageAt(member, part, func(int) int { return 20 })
}

func (g *group) damageAt(member int, part string, place func(size int) int) {
	files, damaged := g.disks[member], 0
	stores, _ := files.List("/data/raft")
	for _, store := range stores {
		if info, _ := files.Stat("/data/raft/" + store); !info.IsDir() {
			continue
		}
		names, _ := files.List("/data/raft/" + store)
		for _, name := range names {
			data, _ := files.UnsafeGetFileDataBuffer("/data/raft/" + store + "/" + name)
			if strings.Contains(store+"/"+name, part) && len(data) > 20 {
				data[place(len(data))] ^= 0xff
				damaged++
			}
		}
	}
	if damaged == 0 {
		g.Fatalf("no file is named like %q", part)
	}
}

func (g *group) setAside(member int) bool {
	names, _ := g.disks[member].List("/data")
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "raft.corrupt-") })
}

func TestDamagedDiskRejoins(t *testing.T) {
	for _, part := range []string{"MANIFEST", ".sst", ".log", "log/", "state-", "OPTIONS"} {
		t.Run(part, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				g.add(0, "orders", 100)
				pass(time.Second)
				g.crash(0)
				g.damage(0, part)
				g.start(0)
				g.expect("orders", 100, 0, 1, 2)
			})
		})
	}
}

func TestAStateWithAHoleInItsPastIsSetAside(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 5)
		// The orders go, and their part of the tally, as if their table had been lost.
		if err := g.at(0).disk.state.db.DeleteRange([]byte{0, 't', 0, 's'}, []byte{0xff}, nil); err != nil {
			g.Fatal(err)
		}
		g.add(0, "later", 5)
		g.stop(0)
		g.start(0)
		g.expect("orders", 5, 0, 1, 2)
	})
}

func TestDamageFoundWhileRunningIsSetAsideAtTheNextStart(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 1)
		if err := g.at(0).disk.state.db.Flush(); err != nil {
			g.Fatal(err)
		}
		synctest.Wait() // or Pebble's own reading of the new table may find the damage before the proposal does
		g.damage(0, ".sst")
		if got, err := g.at(0).add("orders"); !errors.Is(err, ErrUnknownOutcome) {
			g.Errorf("got %d, %v", got, err)
		}
		if err := g.awaitFailure(0); !errors.Is(err, ErrCorrupt) {
			g.Errorf("it stopped with %v", err)
		}
		g.start(0)
		g.expect("orders", 2, 0, 1, 2)
		if !g.setAside(0) {
			g.Error("the damaged disk wasn't kept")
		}
	})
}

func TestTheDiskThatReplacesADamagedOneIsNotTrusted(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.cast()
		g.network.cut(others[0], leader, others[1])
		g.add(leader, "orders", 1)
		g.crash(leader)
		g.crash(others[1])
		g.damage(others[1], "MANIFEST")
		g.network.heal()
		g.start(others[1])
		pass(5 * time.Second)
		if got, err := g.at(others[1]).add("others"); err == nil {
			g.Fatalf("two replicas that both lack the order went on without it, and answered %d", got)
		}
		g.start(leader)
		g.expect("orders", 1, 0, 1, 2)
	})
}

func TestFoundingDoesNotCountForAReplacedDiskAtALaterStart(t *testing.T) {
	for name, start := range map[string]func(*group, int){
		"start": func(g *group, member int) { g.start(member) },
		"found": func(g *group, member int) { g.start(member, found) },
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				leader, others := g.cast()
				lagging, damaged := others[0], others[1]
				g.network.cut(lagging, leader, damaged)
				g.add(leader, "orders", 1)
				g.crash(leader)
				g.crash(damaged)
				g.damage(damaged, "MANIFEST")
				start(g, damaged)
				g.crash(damaged)
				g.network.heal()
				start(g, damaged)
				good := g.disks[leader]
				if name == "found" { // a founder hears everybody, but would hide that most disks are empty
					g.wipe(leader)
					g.start(leader)
				}
				pass(5 * time.Second)
				if got, err := g.at(damaged).add("others"); err == nil {
					g.Fatalf("replicas that all lack the order went on without it, and answered %d", got)
				}
				g.crash(leader)
				g.disks[leader] = good
				g.start(leader)
				g.expect("orders", 1, 0, 1, 2)
			})
		})
	}
}

// A reader reads all of its state as it loads, and panics over what it can't, as a ledger does.
type reader struct {
	Machine
	before func()
}

func (r reader) Load(db *pebble.DB) error {
	r.before()
	for range storedisk.Reader(db).Scan([]byte{1}, []byte{0xff}) {
	}
	return r.Machine.Load(db)
}

func TestDamageFoundWhileLoadingIsSetAsideInTheSameStart(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		for i := range 20 { // so that the tally, which opening checks, is in another block
			g.add(0, strings.Repeat(strconv.Itoa(i), 2000), 1)
		}
		g.add(0, "orders", 1)
		if err := g.at(0).disk.state.db.Flush(); err != nil {
			g.Fatal(err)
		}
		g.stop(0)
		g.start(0, func(c *Config) {
			c.Machine = reader{c.Machine, sync.OnceFunc(func() {
				synctest.Wait()
				g.damageAt(0, ".sst", func(size int) int { return size / 3 })
			})}
		})
		g.expect("orders", 1, 0, 1, 2)
		if !g.setAside(0) {
			g.Error("the damaged disk wasn't kept")
		}
	})
}

func TestFullDiskAcknowledgesNothing(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.cast()
		g.add(leader, "orders", 1)
		g.crash(others[0])
		g.at(others[1]).full.Store(true)
		if got, err := g.at(leader).add("doomed"); err == nil {
			g.Errorf("one disk of three was enough to acknowledge %d", got)
		}
		if err := g.awaitFailure(others[1]); !errors.Is(err, syscall.ENOSPC) {
			g.Errorf("it stopped with %v", err)
		}
		g.start(others[0])
		g.start(others[1])
		g.expect("orders", 1, g.all()...)
		if g.setAside(others[1]) {
			g.Error("a disk that was only full was set aside")
		}
	})
}

func TestOnlyReplicaWithAFullDiskStops(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		g.add(0, "orders", 1)
		g.at(0).full.Store(true)
		if got, err := g.at(0).add("orders " + strings.Repeat("x", 1<<20)); !errors.Is(err, ErrUnknownOutcome) {
			g.Errorf("got %d, %v", got, err)
		}
		if err := g.awaitFailure(0); !errors.Is(err, syscall.ENOSPC) {
			g.Errorf("it stopped with %v", err)
		}
		g.start(0)
		g.expect("orders", 1, 0)
	})
}

// The fuse hides a failed write from Pebble. It must not hide it from the log's caller.
func TestLogReportsAFailedWrite(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		resume := g.pause(0)
		g.at(0).full.Store(true)
		if err := g.at(0).disk.log.save(&raftpb.Message{Term: new(uint64(9))}); !errors.Is(err, syscall.ENOSPC) {
			g.Errorf("got %v", err)
		}
		resume()
		_ = g.awaitFailure(0)
	})
}

func TestOpenRefusesWhatItCannotMend(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		refused := func(want string, options ...func(*Config)) {
			g.Helper()
			if err := g.tryStart(0, options...); err == nil || !strings.Contains(err.Error(), want) {
				g.Fatalf("got %v, want %q", err, want)
			}
			if g.setAside(0) {
				g.Error("the disk was set aside")
			}
		}
		three := func(c *Config) { c.Members = 3 }
		refused("another process")
		g.stop(0)
		refused("1, 3 or 5", func(c *Config) { c.Members = 2 })
		refused("too short", func(c *Config) { c.ElectionTimeout = -time.Second })
		refused("group of 1 replicas, not 3", three)
		g.damage(0, "MANIFEST")
		refused(ErrCorrupt.Error(), found)
		if err := writeFile(g.disks[0], "/data/raft/FORMAT", fmt.Sprintf(formatLine, 99)); err != nil {
			g.Fatal(err)
		}
		refused("the disk has format 99", three)
		g.wipe(0)
		refused(ErrNotFounded.Error())
	})
}

func (g *group) backup(member int) []byte {
	var backup bytes.Buffer
	if err := g.at(member).Backup(g.Context(), &backup); err != nil {
		g.Fatal(err)
	}
	return backup.Bytes()
}

func TestRestore(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(0, "orders", 3)
		backup := g.backup(1)
		g.add(0, "orders", 2)
		restoreFirst := func() {
			g.wipe(0)
			if err := restore(g.disks[0], "/data", bytes.NewReader(backup)); err != nil {
				g.Fatal(err)
			}
			g.disks[0] = g.copyDisk(0)
			g.start(0)
		}

		g.crash(0)
		if err := restore(g.disks[0], "/data", bytes.NewReader(backup)); err == nil {
			g.Fatal("a backup replaced a disk")
		}
		restoreFirst()
		g.expect("orders", 5, 0) // the others know better

		for member := range 3 {
			g.crash(member)
			g.wipe(member)
		}
		restoreFirst()
		g.start(1)
		g.start(2)
		g.expect("orders", 3, 0, 1, 2)
	})
}

func TestDamagedBackupLeavesNoDisk(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		g.add(0, "orders", 1)
		backup := g.backup(0)
		for i := range backup {
			flipped := slices.Clone(backup)
			flipped[i] ^= 0x40
			for _, bad := range [][]byte{backup[:i], flipped} {
				files := vfs.NewMem()
				if restore(files, "/data", bytes.NewReader(bad)) == nil {
					g.Errorf("restored %q", bad)
				}
				if _, err := files.Stat("/data/raft"); err == nil {
					g.Errorf("%q left a disk", bad)
				}
			}
		}
	})
}

func FuzzBackup(f *testing.F) {
	f.Add([]byte("boreal replica backup 0002\n\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Add([]byte("\x01k\x01v"))
	f.Fuzz(func(t *testing.T, data []byte) {
		records := func(block []byte) error { return readRecords(block, func(_, _ []byte) error { return nil }) }
		_ = records(data) // a fuzzer seldom gets past a checksum
		_ = readBlocks(bytes.NewReader(data), records)
	})
}

func FuzzEnvelope(f *testing.F) {
	seed, _ := proto.Marshal(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(raftID(0)), To: new(raftID(1))})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := openEnvelope(&replicapb.Envelope{RaftMessage: data}, 0, 1)
		if err == nil && m != nil && m.GetFrom() != raftID(0) {
			t.Errorf("replica 0 posed as %d", memberOf(m.GetFrom()))
		}
	})
}
