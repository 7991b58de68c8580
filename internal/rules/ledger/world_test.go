package ledger_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/rules/onboard/onboardtest"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	nations = 3
	hourS   = escrow.HourS
)

// A failer is a testing.T, a testing.F or a rapid.T.
type failer interface{ Fatalf(string, ...any) }

// A world is three nations' ledgers and the real rules of one satellite. Nothing
// passes between them unless a test says so, but for pleas.
//
// Each nation has one station, which sees the satellite for five minutes of every
// hour: from :05, :25 and :45. The uplink is slow, so that tests can fill it.
type world struct {
	t       failer
	charter *charter.Charter
	keys    *charter.Keyring
	accord  msg.Accord

	start, now int64
	lagS       int64 // how far each ledger's time is held back by one replica's clock
	nations    []*nation
	hearsay    bool                 // whether logs are heard as a leader hears them, and not checked in Apply
	laterKeys  []ed25519.PrivateKey // beside laterKey

	satellite *onboard.Computer
	boots     uint64
	disk      onboard.Disk
	// How far its clock is ahead, and was when it booted.
	skewS, bootSkewS int64

	// Tests may listen in.
	onOutcome func(n int, outcome *ledger.Outcome)
	onEntry   func(onboard.Entry)
}

// A nation has two replicas. The twin is loaded afresh for every batch, and must
// stay the same as the one that never is.
type nation struct {
	*ledger.Ledger
	store, twin *store.Memory
	unreachable []int32
	behind      []int32
	keys        [][]byte
	leadS       int64 // how far ahead of the truth its time has leapt
	alone       bool  // no majority bears out its time
	noticeS     int64 // if not the least
}

var founding = sync.OnceValues(func() (*charter.Charter, *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 1})
	if err == nil {
		c.UplinkBitS = 1141 // 1,000 bit/s over the whole of a 300 s contact
		err = keys.SignAll(c)
	}
	if err != nil {
		panic(err)
	}
	return c, keys
})

// laterKey is the key of every mandate but the first.
var laterKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func newWorld(t failer) *world {
	c, keys := founding()
	return newWorldOf(t, c, keys)
}

func newWorldOf(t failer, c *charter.Charter, keys *charter.Keyring) *world {
	w := &world{t: t, disk: onboard.Disk{}, onOutcome: func(int, *ledger.Outcome) {}, onEntry: func(onboard.Entry) {}}
	w.charter, w.keys = c, keys
	w.accord, w.start, w.now = w.charter.Fingerprint(), w.charter.Start.Unix(), w.charter.Start.Unix()
	for n := range c.Nations {
		w.restore(n, store.NewMemory())
		w.tick(n)
	}
	w.boot(0) // which a new ledger's segments name
	for _, segment := range onboardtest.Greetings(c, keys, 0, 0, w.now) {
		w.record(w.satellite.Receive(w.moment(w.now), segment))
	}
	return w
}

func (w *world) must(err error) {
	if err != nil {
		w.t.Fatalf("%v", err)
	}
}

func (w *world) load(n int, from store.Reader) *ledger.Ledger {
	l, err := ledger.Load(w.charter, n, from)
	w.must(err)
	return l
}

func (w *world) restore(n int, from *store.Memory) {
	if w.nations == nil {
		w.nations = make([]*nation, len(w.charter.Nations))
	}
	w.nations[n] = &nation{Ledger: w.load(n, from), store: from.Clone(), twin: from.Clone()}
}

func (w *world) apply(n int, commands ...*ledger.Command) []ledger.Result {
	nation := w.nations[n]
	return w.commit(n, &ledger.Batch{Now: w.now + nation.leadS - w.lagS, ClockErrorS: w.lagS, Era: nation.Era(), Alone: nation.alone, Commands: commands})
}

func (w *world) commit(n int, batch *ledger.Batch) []ledger.Result {
	nation, entry := w.nations[n], msg.Encode(batch)
	decoded := func() *ledger.Batch {
		batch := new(ledger.Batch)
		w.must(batch.UnmarshalVT(entry))
		return batch
	}
	outcome := nation.Apply(nation.store, decoded())
	w.load(n, nation.twin).Apply(nation.twin, decoded())
	w.onOutcome(n, outcome)
	return outcome.Results
}

func (w *world) do(n int, command *ledger.Command) ledger.Result { return w.apply(n, command)[0] }

// compareTwins fails unless each nation's replicas have the same bytes, and would
// send the same segment.
func (w *world) compareTwins() {
	for n, nation := range w.nations {
		next, stop := iter.Pull2(nation.twin.Scan(nil, nil))
		defer stop()
		for key, value := range nation.store.Scan(nil, nil) {
			if twinKey, twinValue, _ := next(); !bytes.Equal(key, twinKey) || !bytes.Equal(value, twinValue) {
				w.t.Fatalf("nation %d has %q = %x, and its reloaded twin %q = %x", n, key, value, twinKey, twinValue)
			}
		}
		if key, _, more := next(); more {
			w.t.Fatalf("only the reloaded twin of nation %d has %q", n, key)
		}
		if one, other := nation.Draft(0, w.contact()), w.load(n, nation.twin).Draft(0, w.contact()); !bytes.Equal(msg.Encode(one.Segment), msg.Encode(other.Segment)) {
			w.t.Fatalf("nation %d drafts %v, and its reloaded twin %v", n, one.Segment, other.Segment)
		}
	}
}

// tick does what a leader does by itself.
func (w *world) tick(n int) {
	const hoursAhead = 12
	nation := w.nations[n]
	var commands []*ledger.Command
	now := (w.now + nation.leadS) / hourS
	for hour := max(nation.ScheduledTo(), now); hour <= now+hoursAhead; hour++ {
		start := hour*hourS + 300 + int64(n)*hourS/int64(len(w.nations))
		timetable := &msg.Timetable{Hour: hour, Contacts: []*msg.Contact{{Station: int32(n), Start: start, End: start + 300}}}
		commands = append(commands, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}})
	}
	_, missing := nation.Keyless(nation.keys)
	tick := &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: max(nation.noticeS, 5), Probed: true, Unreachable: nation.unreachable, Behind: nation.behind, Keys: nation.keys, MissingKeys: missing}}}
	for results := w.apply(n, append(commands, tick)...); results[len(results)-1].More; {
		results = w.apply(n, tick)
	}
}

// wait moves every clock on in one step. The satellite misses no window.
func (w *world) wait(until int64) {
	for next, ok := w.satellite.Next(); ok && next <= until+w.skewS; next, ok = w.satellite.Next() {
		w.record(w.satellite.Advance(w.moment(next)))
	}
	w.now = until
	for n := range w.nations {
		w.tick(n)
	}
}

func (w *world) private(n int, public ed25519.PublicKey) ed25519.PrivateKey {
	for _, key := range append(slices.Clip(w.laterKeys), laterKey, lifeKey) {
		if public.Equal(key.Public()) {
			return key
		}
	}
	return w.keys.Nations[n]
}

func (w *world) voices(n int) (keys []ed25519.PrivateKey) {
	for _, public := range w.nations[n].Mandates().Voices().Ever(n) {
		keys = append(keys, w.private(n, public))
	}
	return keys
}

// give commits a debit, and publishes its deed if its witnesses countersign that.
func (w *world) give(n int, give *ledger.Give) ledger.Result {
	result := w.do(n, &ledger.Command{By: "desk", Does: &ledger.Command_Give{Give: give}})
	w.plead(n)
	return result
}

func (w *world) vote(n int, vote *msg.Vote) error {
	return w.do(n, &ledger.Command{By: "desk", Does: &ledger.Command_Vote{Vote: escrow.SignVote(w.accord, vote, w.keys.Nations[n], w.voices(n)...)}}).Err
}

func (w *world) motion(kind msg.Motion_Kind, of int) *msg.Motion {
	motion := &msg.Motion{Kind: kind, Nation: int32(of), Mandate: escrow.FirstMandate}
	if kind == msg.Motion_GRANT {
		motion.Mandate, motion.Key = escrow.FirstMandate+1, laterKey.Public().(ed25519.PublicKey)
	}
	return motion
}

func authority(n int) chain.Log { return chain.Log{Nation: n, Kind: msg.Log_AUTHORITY} }

// forge puts anything at all into a nation's own log, as a thief of its key could.
func (w *world) forge(n int, entry []byte) {
	authority(n).Append(w.nations[n].store, entry)
	authority(n).Append(w.nations[n].twin, entry)
}

// hear brings a nation all that is new in a partner's log, or all of it again. First the partner
// pleads again for its pending deeds.
func (w *world) hear(n, from int, again bool) error {
	w.plead(from)
	after, _ := authority(from).End(w.nations[n].store)
	if again {
		after = 0
	}
	for swapped := false; ; {
		chunk := authority(from).Publish(w.nations[from].store, w.charter, w.keys.Nations[from], after, 0, w.voices(from)...)
		if chunk.After <= after && len(chunk.Entries) == 0 {
			return nil
		}
		hear := &ledger.Hear{Nation: int32(from), Chunk: chunk}
		if w.hearsay {
			ledger.InspectChunk(w.nations[n].Ledger, w.nations[n].store, from, ledger.DeedsIn(chunk)).Complete(hear)
		}
		err := w.do(n, &ledger.Command{Does: &ledger.Command_Hear{Hear: hear}}).Err
		if errors.Is(err, chain.ErrReplacedKey) && !swapped {
			// The two then fetch each other's certificates, as their feeds do.
			for _, pair := range [][2]int{{n, from}, {from, n}} {
				for _, ruling := range w.nations[pair[0]].Mandates().Concerning(from) {
					w.must(w.do(pair[1], &ledger.Command{Does: &ledger.Command_Certificate{Certificate: ruling.Certificate}}).Err)
				}
			}
			swapped = true
			continue
		}
		if err != nil {
			return err
		}
		after = chunk.After + uint64(len(chunk.Entries))
	}
}

func (w *world) boot(id uint64) {
	satellite, out, err := onboard.Boot(onboard.Config{Charter: w.charter, Key: w.keys.Satellites[0]}, id, w.now+w.skewS, maps.Clone(w.disk))
	w.must(err)
	w.satellite, w.bootSkewS = satellite, w.skewS
	w.record(out)
}

func (w *world) moment(onBoard int64) onboard.Moment {
	return onboard.Moment{Now: onBoard, SetS: w.skewS - w.bootSkewS}
}

func (w *world) reboot(disk onboard.Disk) {
	w.disk, w.boots = maps.Clone(disk), w.boots+1
	w.boot(w.boots)
}

func (w *world) record(out onboard.Output) []onboard.Report {
	w.disk.Apply(out.Save)
	for _, entry := range out.Log {
		w.onEntry(entry)
	}
	return out.Reports
}

func (w *world) contact() ledger.Contact { return ledger.Contact{Start: w.now, End: w.now + 300} }

func (w *world) sign(n int, draft ledger.Draft) *msg.Signed {
	signed, err := draft.Sign(w.accord, w.charter.Satellites[0].SealKey, w.private(n, draft.Key))
	w.must(err)
	return signed
}

// uplink gives the satellite a segment, and returns its last word to one nation.
func (w *world) uplink(n int, segment *msg.Signed) (report *msg.Report) {
	moment := w.moment(w.now + w.skewS)
	for _, r := range slices.Concat(w.record(w.satellite.Hail(moment)), w.record(w.satellite.Receive(moment, segment))) {
		if r.Nation == n {
			report = new(msg.Report)
			w.must(report.UnmarshalVT(r.Signed.Body))
		}
	}
	return report
}

func (w *world) downlink(n int, report *msg.Report) (reply bool) {
	downlink := &ledger.Downlink{Report: report, Pass: &ledger.Pass{Start: w.now}}
	return report != nil && w.do(n, &ledger.Command{Does: &ledger.Command_Downlink{Downlink: downlink}}).Reply
}

// pass is a whole contact between one nation and the satellite.
func (w *world) pass(n int) {
	w.tick(n)
	report := w.uplink(n, w.sign(n, w.nations[n].Draft(0, w.contact())))
	for trips := 0; w.downlink(n, report) && trips < 3; trips++ {
		report = w.uplink(n, w.sign(n, w.nations[n].Answer(report, w.contact())))
	}
}

func (w *world) orders(n int) []*ledger.Order {
	return slices.Collect(ledger.Archive{Reader: w.nations[n].store}.Orders(ledger.Listing{}))
}

// clock shows a time as hours, minutes and seconds since the start.
func (w *world) clock(t int64) string {
	t -= w.start
	return fmt.Sprintf("%d:%02d:%02d", t/hourS, t/60%60, t%60)
}
