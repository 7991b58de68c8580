package mirror_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const hourS = 3600

var accord = sync.OnceValues(func() (*charter.Charter, *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 6})
	if err != nil {
		panic(err)
	}
	return c, keys
})

// A rig is the nations' own logs and one mirror of them.
type rig struct {
	owners, saved *store.Memory
	*mirror.Mirror
}

func newRig() *rig {
	r := &rig{owners: store.NewMemory(), saved: store.NewMemory()}
	r.restart()
	return r
}

func (r *rig) restart() {
	c, _ := accord()
	r.Mirror = mirror.New(c, r.saved, func(write func(store.Store)) { write(r.saved) })
}

func logOf(nation int) chain.Log { return chain.Log{Nation: nation, Kind: msg.Log_CLAIMS} }

// catchUp returns the last refusal or error.
func (r *rig) catchUp(nation int) (problem error) {
	c, keys := accord()
	for {
		at, _ := logOf(nation).End(r.saved)
		e, refused, err := r.Accept(nation, logOf(nation).Publish(r.owners, c, keys.Nations[nation], at, 1))
		if problem = errors.Join(problem, refused, err); err != nil || !e.Grows() {
			return problem
		}
	}
}

func (r *rig) all(q mirror.Query) (claims []string) {
	for next := new(mirror.Place); next != nil; {
		var page []mirror.Claim
		q.Start = *next
		page, next = r.Page(q)
		for _, claim := range page {
			claims = append(claims, describe(claim))
		}
	}
	return claims
}

func describe(c mirror.Claim) string {
	return fmt.Sprint(c.Nation, c.Order, c.Satellite, c.Start, c.DurationS, c.EnergyJ, c.StorageMb, c.State)
}

func TestTheMirrorAgreesWithAPlainList(t *testing.T) {
	const hours = 6
	states := rapid.Custom(func(t *rapid.T) msg.State {
		return msg.State(rapid.Int32Range(int32(msg.State_HELD), int32(msg.State_CANCELLED)).Draw(t, "state"))
	})
	nations, satellites, times := rapid.IntRange(0, 1), rapid.IntRange(0, 2), rapid.Int64Range(0, hours*hourS)
	seeds.Check(t, func(t *rapid.T) {
		r := newRig()
		var list []mirror.Claim
		var floor int64
		var floorSerials [2]uint64
		t.Repeat(map[string]func(*rapid.T){
			"grant": func(t *rapid.T) {
				claim := mirror.Claim{Nation: nations.Draw(t, "nation"), Claim: &msg.Claim{
					Order: uint64(len(list) + 1), Satellite: int32(satellites.Draw(t, "satellite")), Start: times.Draw(t, "start"),
					DurationS: rapid.Int64Range(1, hourS).Draw(t, "duration"), EnergyJ: 7, StorageMb: 3, State: states.Draw(t, "state"),
				}}
				list = append(list, claim)
				logOf(claim.Nation).AppendClaims(r.owners, []*msg.Claim{claim.Claim})
			},
			"change": func(t *rapid.T) {
				if len(list) == 0 {
					t.Skip()
				}
				claim := rapid.SampledFrom(list).Draw(t, "claim")
				claim.Was, claim.State = claim.State, states.Draw(t, "state")
				logOf(claim.Nation).AppendClaims(r.owners, []*msg.Claim{claim.Claim})
			},
			"restart": func(*rapid.T) { r.restart() },
			"forget": func(t *rapid.T) {
				now := times.Draw(t, "now")
				if err := errors.Join(r.catchUp(0), r.catchUp(1)); err != nil {
					t.Fatal(err)
				}
				r.Retain(now, 3*hourS)
				for _, c := range list {
					if floor <= c.Start && c.Start < (now/hourS-3)*hourS {
						floorSerials[c.Nation] = max(floorSerials[c.Nation], c.Order+1)
					}
				}
				floor = max(floor, (now/hourS-3)*hourS)
			},
			"compare": func(t *rapid.T) {
				if err := errors.Join(r.catchUp(0), r.catchUp(1)); err != nil {
					t.Fatal(err)
				}
				kept := slices.DeleteFunc(slices.Clone(list), func(c mirror.Claim) bool { return c.Start < floor || c.Order < floorSerials[c.Nation] })
				slices.SortStableFunc(kept, func(a, b mirror.Claim) int { return a.Nation - b.Nation })
				comparePages(t, r, kept, mirror.Query{
					Nation: rapid.Ptr(nations, true).Draw(t, "nation"), Satellite: rapid.Ptr(satellites, true).Draw(t, "satellite"),
					States: rapid.SliceOfN(states, 0, 3).Draw(t, "states"), From: times.Draw(t, "from"), To: times.Draw(t, "to"), Limit: 2,
				})
				comparePages(t, r, kept, mirror.Query{Limit: 3})
				// An hour's sums still count the claims that were forgotten before it.
				wholeFrom := int64(0)
				for _, c := range list {
					if c.Start < floor || c.Order < floorSerials[c.Nation] {
						wholeFrom = max(wholeFrom, c.Start/hourS+2)
					}
				}
				compareSums(t, r, kept, nations.Draw(t, "nation"), satellites.Draw(t, "satellite"), wholeFrom+times.Draw(t, "hour")/hourS)
			},
		})
	})
}

func comparePages(t rapid.TB, r *rig, list []mirror.Claim, q mirror.Query) {
	if q.To != 0 && q.To <= q.From {
		q.To = 0
	}
	var want []string
	for _, c := range list {
		switch {
		case q.Nation != nil && *q.Nation != c.Nation, q.Satellite != nil && *q.Satellite != int(c.Satellite):
		case len(q.States) > 0 && !slices.Contains(q.States, c.State):
		case c.Start+c.DurationS <= q.From, q.To != 0 && c.Start >= q.To:
		default:
			want = append(want, describe(c))
		}
	}
	if got := r.all(q); !slices.Equal(got, want) {
		t.Fatalf("%+v gives %q, want %q", q, got, want)
	}
}

func compareSums(t *rapid.T, r *rig, list []mirror.Claim, nation, satellite int, hour int64) {
	var use mirror.Use
	var counts mirror.Counts
	for _, c := range list {
		if c.Nation != nation {
			continue
		}
		counts[c.State]++
		if int(c.Satellite) == satellite && c.State.Claims() {
			use.Seconds += max(0, min(c.Start+c.DurationS, (hour+1)*hourS)-max(c.Start, hour*hourS))
			if c.Start/hourS == hour {
				use.EnergyJ, use.StorageMB = use.EnergyJ+c.EnergyJ, use.StorageMB+c.StorageMb
			}
		}
	}
	if got := r.Used(nation, satellite, hour); got != use {
		t.Fatalf("used is %v, want %v", got, use)
	}
	if got := r.Counts(nation); got != counts {
		t.Fatalf("the counts are %v, want %v", got, counts)
	}
}

func TestClaimedSecondsFollowTheLogAndOutliveARestart(t *testing.T) {
	r := newRig()
	for _, claims := range [][]*msg.Claim{
		{{Order: 1, Start: 3590, DurationS: 30, State: msg.State_HELD}, {Order: 2, Start: 3700, DurationS: 10, State: msg.State_HELD}},
		{{Order: 2, Start: 3700, DurationS: 10, Was: msg.State_HELD, State: msg.State_CANCELLED}, {Order: 3, Start: 3705, DurationS: 10, State: msg.State_HELD}},
	} {
		logOf(1).AppendClaims(r.owners, claims)
		if err := r.catchUp(1); err != nil {
			t.Fatal(err)
		}
		r.restart()
	}
	if got, want := r.Claimed(1, 0, 1), (escrow.Runs{{Start: 3600, End: 3620}, {Start: 3705, End: 3715}}); !slices.Equal(got, want) {
		t.Errorf("claimed are %v, want %v", got, want)
	}
}

// Orders that were queued are granted after higher serials, so bundles interleave.
func TestClaimsThatComeOutOfOrderAreListedInOrderAndForgottenWhole(t *testing.T) {
	const orders = 24_000
	r := newRig()
	var want []mirror.Claim
	for serial := range int64(orders) {
		want = append(want, mirror.Claim{Nation: 1, Claim: &msg.Claim{
			Order: uint64(serial + 1), Satellite: int32(serial % 3), Start: (serial/1000 + serial%24) * hourS, DurationS: 5, EnergyJ: serial, State: msg.State_HELD,
		}})
	}
	for turn := range 7 {
		for i := turn; i < orders; i += 7 {
			logOf(1).AppendClaims(r.owners, []*msg.Claim{want[i].Claim})
		}
		if err := r.catchUp(1); err != nil {
			t.Fatal(err)
		}
	}
	for _, floorHour := range []int64{0, 3, 15, 72} {
		r.Retain(floorHour*hourS, 0)
		for i, c := range slices.Backward(want) {
			if c.Start < floorHour*hourS {
				want = want[i+1:]
				break
			}
		}
		for _, q := range []mirror.Query{{}, {Satellite: new(2)}, {From: 20 * hourS, To: 40 * hourS}} {
			q.Limit = 500
			comparePages(t, r, want, q)
		}
	}
	left := 0
	for range r.saved.Scan([]byte("m"), []byte("n")) {
		left++
	}
	if summaries := 3; left > summaries {
		t.Errorf("%d records are left of claims that were all forgotten", left)
	}
}

// A satellite that is seldom used has its claims far apart, and so are their states.
func TestClaimsFarApartAreListedWithTheirOwnStates(t *testing.T) {
	r := newRig()
	var list []mirror.Claim
	for i, serial := range []uint64{1, 63, 64, 5000, 5001, 20_000, 1 << 40, 1<<62 - 1, 1 << 62} {
		claim := &msg.Claim{Order: serial, Satellite: int32(i % 2), Start: hourS, DurationS: 5, State: msg.State_HELD + msg.State(i%5)}
		list = append(list, mirror.Claim{Nation: 1, Claim: claim})
		logOf(1).AppendClaims(r.owners, []*msg.Claim{claim})
	}
	if err := r.catchUp(1); err != nil {
		t.Fatal(err)
	}
	for _, q := range []mirror.Query{{}, {Satellite: new(0)}, {From: hourS}, {States: []msg.State{msg.State_ACCEPTED}}} {
		q.Limit = 100
		comparePages(t, r, list, q)
	}
}

func TestAClaimGrantedLateIsListedThoughItsSerialIsBelowAllThatWereKept(t *testing.T) {
	r := newRig()
	for _, serial := range []uint64{9000, 7} {
		logOf(1).AppendClaims(r.owners, []*msg.Claim{{Order: serial, Start: 60 * hourS, DurationS: 5, State: msg.State_HELD}})
		r.Retain(48*hourS, 0)
		if err := r.catchUp(1); err != nil {
			t.Fatal(err)
		}
	}
	if got := r.all(mirror.Query{}); len(got) != 2 {
		t.Errorf("the list is %q", got)
	}
}

// A queued order may be granted days after it got its serial, and then reaches a whole horizon further.
func TestAnOrderThatWasLongQueuedOutlivesHigherSerials(t *testing.T) {
	c, _ := accord()
	r, keepS := newRig(), 24*hourS+c.HorizonS
	publish := func(serial uint64, startHour int64, was, state msg.State) mirror.Claim {
		claim := msg.Claim{Order: serial, Start: startHour * hourS, DurationS: 5, Was: was, State: state}
		logOf(1).AppendClaims(r.owners, []*msg.Claim{&claim})
		if err := r.catchUp(1); err != nil {
			t.Fatal(err)
		}
		return mirror.Claim{Nation: 1, Claim: &claim}
	}
	lists := func(want ...mirror.Claim) {
		for range 2 {
			for _, q := range []mirror.Query{{}, {Satellite: new(0)}, {From: 100 * hourS}} {
				q.Limit = 10
				comparePages(t, r, want, q)
			}
			if got := r.Counts(1).Total(); got != int64(len(want)) {
				t.Errorf("%d claims are counted, want %d", got, len(want))
			}
			r.restart()
		}
	}
	publish(9000, 1, msg.State_STATE_UNKNOWN, msg.State_EXECUTED)
	early := publish(8000, 140, msg.State_STATE_UNKNOWN, msg.State_HELD)
	r.Retain(100*hourS, keepS)
	lists(early)

	late := publish(7, 170, msg.State_STATE_UNKNOWN, msg.State_HELD)
	early = publish(8000, 140, msg.State_HELD, msg.State_ACCEPTED)
	lists(late, early)
	r.Retain(170*hourS, keepS)
	lists(late)
	r.Retain(300*hourS, keepS)
	lists()
	left := 0
	for range r.saved.Scan([]byte("m"), []byte("n")) {
		left++
	}
	if summaries := 3; left > summaries {
		t.Errorf("%d records are left of claims that were all forgotten", left)
	}
}

func TestABadClaimIsLeftOutAndHidesNoOther(t *testing.T) {
	for name, spoil := range map[string]func(*msg.Claim){
		"satellite": func(c *msg.Claim) { c.Satellite = 6 },
		"state":     func(c *msg.Claim) { c.State = 99 },
		"was":       func(c *msg.Claim) { c.Was = -1 },
		"start":     func(c *msg.Claim) { c.Start = 1<<63 - 1 },
		"duration":  func(c *msg.Claim) { c.DurationS = 1 << 40 },
		"energy":    func(c *msg.Claim) { c.EnergyJ = -1 },
		"storage":   func(c *msg.Claim) { c.StorageMb = 1 << 60 },
	} {
		r := newRig()
		bad := &msg.Claim{Order: 1, DurationS: 5, State: msg.State_HELD}
		spoil(bad)
		logOf(1).AppendClaims(r.owners, []*msg.Claim{bad, {Order: 2, DurationS: 5, State: msg.State_HELD}})
		if err := r.catchUp(1); !errors.Is(err, mirror.ErrBadClaim) || len(r.all(mirror.Query{})) != 1 || r.Used(1, 0, 0).Seconds != 5 {
			t.Errorf("a bad %s gives %v and %q", name, err, r.all(mirror.Query{}))
		}
	}
}

func TestAfterACheckpointTheHoursKeptAreWhole(t *testing.T) {
	const keepS, lastHour = 100 * hourS, 300
	c, _ := accord()
	r := newRig()
	claim := func(hour int64, was, state msg.State) *msg.Claim {
		return &msg.Claim{Order: uint64(hour + 1), Start: hour*hourS + c.HorizonS, DurationS: 5, Was: was, State: state}
	}
	for hour := range int64(lastHour + 1) {
		claims := []*msg.Claim{claim(hour, msg.State_STATE_UNKNOWN, msg.State_HELD)}
		if hour >= 50 {
			claims = append(claims, claim(hour-50, msg.State_HELD, msg.State_ACCEPTED))
		}
		logOf(1).AppendClaims(r.owners, claims)
		logOf(1).Retain(r.owners, hour*hourS, keepS)
		if hour == 10 || hour == lastHour {
			if err := r.catchUp(1); err != nil {
				t.Fatal(err)
			}
		}
	}
	if got, want := r.Counts(1), (mirror.Counts{msg.State_HELD: 50, msg.State_ACCEPTED: 50}); got != want || len(r.all(mirror.Query{})) != 100 {
		t.Errorf("the counts are %v, want %v", got, want)
	}
	for hour := int64(lastHour); hour <= lastHour+c.HorizonS/hourS; hour++ {
		if use := r.Used(1, 0, hour); use.Seconds != 5 {
			t.Errorf("hour %d has %v", hour, use)
		}
	}
}

// The entries are validly signed, as a hostile partner's would be.
func FuzzEntries(f *testing.F) {
	good := &msg.Claim{Order: 1, Start: 3599, DurationS: 5, EnergyJ: 1, State: msg.State_HELD}
	f.Add(msg.Encode(&msg.Claims{Claims: []*msg.Claim{good}}), []byte{0x0a, 0xff})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if len(first)+len(second) > chain.MaxEntryBytes {
			return
		}
		r := newRig()
		logOf(0).AppendClaims(r.owners, []*msg.Claim{good})
		logOf(1).Append(r.owners, first)
		logOf(1).Append(r.owners, second)
		if err := errors.Join(r.catchUp(0), r.catchUp(1)); err != nil && !errors.Is(err, mirror.ErrBadClaim) {
			t.Fatal(err)
		}
		r.restart()
		r.all(mirror.Query{From: 1, Satellite: new(0), Limit: 100})
		if r.Counts(0).Total() != 1 || r.Used(0, 0, 1).Seconds != 4 {
			t.Fatal("one nation's entries changed the picture of another")
		}
		r.Retain(1<<39, 0)
	})
}
