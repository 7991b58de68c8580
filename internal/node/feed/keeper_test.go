package feed

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestADamagedMirrorIsFetchedAgainWithoutARestart(t *testing.T) {
	t.Parallel()
	const orders = 5000
	// A table holds the log first, then the claims, their indexes and the totals, and its own index last.
	for _, percent := range []int{5, 30, 50, 70, 90, 100} {
		t.Run(fmt.Sprintf("at %d%% of each table", percent), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{}).startAll()
				victim := r.leader(0)
				r.write(1, func(s store.Store) {
					for serial := range uint64(orders) {
						claims(1).AppendClaims(s, []*msg.Claim{{Order: serial + 1, Start: 100 + int64(serial), DurationS: 1, State: msg.State_ACCEPTED}})
					}
				})
				r.until("the claims are mirrored", func() bool { return victim.Partner(1).Claims.Position == orders })
				check(t, victim.keeper.db.Flush())
				victim.stop()
				tables := damageTables(t, victim.dir, percent)

				var err error
				victim.listener, err = r.under.Listen("127.0.0.1:0")
				check(t, err)
				r.start(0, 0)
				r.until("a new mirror is whole", func() bool {
					var listed int
					var vouched bool
					err := victim.WithMirror(func(m *mirror.Mirror) {
						vouched = victim.Freshness(1) == health.Up || !victim.Partner(1).Claims.AsOf.IsZero()
						page, _ := m.Page(mirror.Query{Limit: orders})
						listed = len(page)
						victim.view(claims(1), readAll)
					})
					if err != nil && !errors.Is(err, ErrMirrorDamaged) || err == nil && vouched && listed != orders {
						t.Fatalf("%d of %d claims were listed as fresh: %v", listed, orders, err)
					}
					return err == nil && vouched
				})
				for path, damaged := range tables {
					if now, _ := os.ReadFile(path); bytes.Equal(now, damaged) {
						t.Errorf("%s was kept", path)
					}
				}
				if incidents := victim.Incidents(); len(incidents) > 0 {
					t.Errorf("a partner was blamed: %+v", incidents)
				}
			})
		})
	}
}

// Desks may still be reading as a replica stops.
func TestAMirrorIsClosedOnlyOnceNobodyReadsIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
	k := r.open(0, 0).keeper
	closed := make(chan error, 1)
	check(t, k.lend(func(db *pebble.DB, _ *mirror.Mirror) {
		snapshot := db.NewSnapshot()
		defer snapshot.Close()
		go func() { closed <- k.close() }()
		r.until("the stop has begun", func() bool { return len(closed) > 0 || k.lend(func(*pebble.DB, *mirror.Mirror) {}) != nil })
		readAll(disk.Reader(snapshot))
	}))
	check(t, <-closed)
	if k.lend(func(*pebble.DB, *mirror.Mirror) {}) == nil {
		t.Error("a closed mirror was lent")
	}
}

func readAll(r store.Reader) {
	for range r.Scan(nil, nil) {
	}
}

// damageTables returns what each table holds afterwards, by its path.
func damageTables(t *testing.T, dir string, percent int) map[string][]byte {
	const damagedBytes = 64
	paths, _ := filepath.Glob(filepath.Join(dir, "claims", "*.sst"))
	if len(paths) == 0 {
		t.Fatal("there is no table to damage")
	}
	tables := map[string][]byte{}
	for _, path := range paths {
		table, err := os.ReadFile(path)
		check(t, err)
		copy(table[(len(table)-damagedBytes)*percent/100:], bytes.Repeat([]byte{0xa5}, damagedBytes))
		check(t, os.WriteFile(path, table, 0o600))
		tables[path] = table
	}
	return tables
}
