package sim

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"flag"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

var gild = flag.Bool("gild", false, "record this version's golden logs, which must never be done again once it is released")

// A golden is one nation's Raft log from a simulated run, and what its ledger did with it. It is kept
// as a file, so that only a change in the ledger can change the digest.
type golden struct {
	Charter []byte
	Nation  int
	Entries [][]byte
	Digest  [sha256.Size]byte
}

// replay sums up the ledger at several stops, since the end shows nothing of what was swept, and probes it at each.
func (g *golden) replay(t *testing.T) [sha256.Size]byte {
	const stops = 12
	path := filepath.Join(t.TempDir(), "charter.yaml")
	must(os.WriteFile(path, g.Charter, 0o600))
	c, err := charter.Load(path)
	must(err)
	disk, sum := store.NewMemory(), sha256.New()
	l, err := ledger.Load(c, g.Nation, disk)
	must(err)
	for entries := range slices.Chunk(g.Entries, len(g.Entries)/stops+1) {
		var batch *ledger.Batch
		for _, entry := range entries {
			batch = new(ledger.Batch)
			must(batch.UnmarshalVT(entry))
			apply(sum, l, disk, batch)
		}
		sumUp(sum, disk)
		copied := disk.Clone()
		double, err := ledger.Load(c, g.Nation, copied)
		must(err)
		for laterS, commands := range probes(double) {
			apply(sum, double, copied, &ledger.Batch{Now: batch.Now + laterS, WallMs: batch.WallMs, Era: double.Era(), Release: batch.Release, Commands: commands})
			sumUp(sum, copied)
		}
	}
	return [sha256.Size]byte(sum.Sum(nil))
}

func apply(sum io.Writer, l *ledger.Ledger, disk store.Store, batch *ledger.Batch) {
	for _, result := range l.Apply(disk, batch).Results {
		fmt.Fprintln(sum, result.Err == nil, result.Reply, result.More)
	}
}

func sumUp(sum io.Writer, disk store.Reader) {
	for key, value := range disk.Scan(nil, nil) {
		fmt.Fprintln(sum, len(key), len(value))
		sum.Write(key)
		sum.Write(value)
	}
}

// probes yields batches that no run has, each with how many seconds later it comes: orders of every shape, gifts, and floods that fill contacts.
// A run sends a ledger a few dozen orders, and most of those meet no limit. The digests depend on every draw here.
func probes(l *ledger.Ledger) iter.Seq2[int64, []*ledger.Command] {
	w, c := newWorld(uint64(l.Now()), nil), l.Charter()
	order := func(r *ledger.Request) *ledger.Command {
		r.Id = fmt.Sprint("probe-", w.newID())
		submit := &ledger.Submit{Request: r, Patient: w.chance(0.02)}
		for start := r.NotBefore; r.Target != nil && start < r.NotAfter; start += w.number(1, pick[int64](w, 60, 2400)) {
			submit.Sightings = append(submit.Sightings, &ledger.Sighting{Satellite: int32(w.random.IntN(len(c.Satellites))), Start: start, End: start + w.number(20, 600)})
		}
		return &ledger.Command{Does: &ledger.Command_Submit{Submit: submit}}
	}
	part := func(whole int64) int64 { return w.number(0, whole*pick[int64](w, 0, 1, 1, 10, 40, 120)/100) }
	return func(yield func(int64, []*ledger.Command) bool) {
		var commands []*ledger.Command
		for range 200 {
			satellite, from := pick(w, 0, w.random.IntN(len(c.Satellites))), l.Now()+w.number(0, pick(w, 600, escrow.HourS, c.HorizonS))
			budget := c.Satellites[satellite].Budget
			r := &ledger.Request{
				Satellite: int32(satellite), DurationS: w.number(1, pick[int64](w, 4, 20, 120)), EnergyJ: part(budget.EnergyJ), StorageMb: part(budget.StorageMB),
				NotBefore: from, NotAfter: from + w.number(120, pick(w, 300, escrow.HourS, c.HorizonS)), Queue: w.chance(0.2), Acknowledge: ledger.Request_IN_TURN,
			}
			switch w.random.IntN(30) {
			case 0:
				r.Acknowledge, r.NotBefore = ledger.Request_NOW, l.Now()
			case 1, 2, 3:
				r.Target = new(msg.Point)
			case 4:
				commands = append(commands, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: fmt.Sprint("probe-id-", w.random.IntN(w.ids+1))}})
			case 5, 6:
				commands = append(commands, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{
					Id: pick(w, "", w.newID()), Receiver: int32(w.random.IntN(len(c.Nations))), Satellite: r.Satellite, Hour: from / escrow.HourS,
					Seconds: part(600), EnergyJ: r.EnergyJ, StorageMb: r.StorageMb, Ahead: w.chance(0.3),
				}}})
			case 7:
				for range w.number(20, 120) {
					commands = append(commands, order(&ledger.Request{Satellite: r.Satellite, DurationS: 1, NotBefore: from, Acknowledge: r.Acknowledge}))
				}
			}
			commands = append(commands, order(r))
		}
		tick := []*ledger.Command{{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: 60}}}}
		_ = yield(0, commands) && yield(600, tick) && yield(3*escrow.HourS, tick)
	}
}

// Each golden log comes from the first seed whose run has what is wanted, since any change of the rules gives a seed another run.
var wanted = []struct {
	firstSeed  uint64
	physical   bool
	uplinkBitS int64 // 0 for any
	tallies    []string
}{
	{1, true, 0, []string{"orders expired new_orbit", "orders expired blackout"}},
	{20, true, 600, []string{"orders refused blackout", "false flight notices"}},
	{1, false, 600, []string{"segments cut short"}},
	{100, false, 600, []string{"segments cut short", "orders expired revoked", "satellites back with an empty disk"}},
	{200, false, 0, []string{"times set by an administrator"}},
	{300, false, 0, []string{"orders expired not_holder"}},
	{FirstCampaignSeed, false, 2000, []string{"scenes covered at a later try"}},
	{FirstAmendmentSeed, false, 600, []string{"rulings", "segments cut short"}},
	{FirstRosterSeed, false, 0, []string{"stations retired"}},
}

func recordGoldens(t *testing.T) (goldens []golden) {
	for _, want := range wanted {
		for seed := want.firstSeed; ; seed++ {
			if seed == want.firstSeed+1000 {
				t.Fatalf("no run has %v", want.tallies)
			}
			w, preview := newWorld(seed, nil), newWorld(seed, nil)
			w.Physical, preview.Physical = want.physical, want.physical
			if preview.found(); want.uplinkBitS != 0 && preview.charter.UplinkBitS != want.uplinkBitS {
				continue
			}
			// The nation that has had the most kinds of commands is the one to keep.
			logs, kinds := make([][][]byte, len(preview.nations)), map[int]map[string]bool{}
			w.onEntry = func(nation int, entry []byte) {
				batch := new(ledger.Batch)
				must(batch.UnmarshalVT(entry))
				batch.Release = release.Version
				logs[nation] = append(logs[nation], msg.Encode(batch))
				if kinds[nation] == nil {
					kinds[nation] = map[string]bool{}
				}
				for _, command := range batch.Commands {
					kinds[nation][fmt.Sprintf("%T %T", command.Does, command.GetFlight().GetDoes())] = true
				}
			}
			if w.run(); slices.ContainsFunc(want.tallies, func(what string) bool { return w.Tally[what] == 0 }) {
				continue
			}
			text, err := w.charter.Founding().Marshal()
			must(err)
			g := golden{Charter: text, Nation: w.desks.greedy.index}
			for nation := range logs {
				if len(kinds[nation]) > len(kinds[g.Nation]) {
					g.Nation = nation
				}
			}
			g.Entries = logs[g.Nation]
			g.Digest = g.replay(t)
			t.Logf("recorded nation %d of: %s", g.Nation, w.Replay())
			goldens = append(goldens, g)
			break
		}
	}
	return goldens
}

// Replicas that run two programs must work out the same ledger from the same log. If this fails, a rule
// has changed: raise release.Version, keep the old rule for ledgers of the old version, and record the
// new one's logs with -gild. Before a version is released, recording them again is enough.
func TestTheLedgerDoesWhatItsVersionDid(t *testing.T) {
	for version := release.Version; version >= release.Oldest; version-- {
		path := fmt.Sprintf("testdata/golden-%d.zst", version)
		if *gild && version == release.Version {
			var plain bytes.Buffer
			must(gob.NewEncoder(&plain).Encode(recordGoldens(t)))
			packer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
			must(err)
			must(os.WriteFile(path, packer.EncodeAll(plain.Bytes(), nil), 0o644))
		}
		packed, err := os.ReadFile(path)
		must(err)
		plain, err := zstd.NewReader(bytes.NewReader(packed))
		must(err)
		defer plain.Close()
		var goldens []golden
		must(gob.NewDecoder(plain).Decode(&goldens))
		for i, g := range goldens {
			if g.replay(t) != g.Digest {
				t.Errorf("log %d of version %d no longer leads to the same ledger", i, version)
			}
		}
	}
}
