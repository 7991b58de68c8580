package ledger_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// One of 32 nations hears 62,000 deeds that its partners gave each other, about ten
// for each hour and satellite, and then that one of those partners is revoked.
// Orders wait for all that is timed here.
func BenchmarkHear(b *testing.B) {
	const members, satellites, hours, each = 32, 250, 24, 2000
	c, keys, err := charter.Reference(charter.Size{Nations: members, Stations: members, Satellites: satellites})
	w := &world{t: b, charter: c, keys: keys}
	w.must(err)
	w.accord, w.now = c.Fingerprint(), c.Start.Unix()
	batch := func(commands ...*ledger.Command) *ledger.Batch { return &ledger.Batch{Now: w.now, Commands: commands} }

	var hearings []*ledger.Command
	random := rand.New(rand.NewPCG(1, 2))
	for n := 1; n < members; n++ {
		saved, publish := store.NewMemory(), new(ledger.Publish)
		giver := w.load(n, saved)
		for range each {
			giver.Apply(saved, batch(&ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{
				Receiver: int32(1 + n%(members-1)), Satellite: random.Int32N(satellites), Hour: w.now/hourS + random.Int64N(hours), Seconds: 5, EnergyJ: 100,
			}}}))
		}
		for _, deed := range giver.Unsigned() {
			signed := w.collude(n, deed.Body)
			publish.Signatures = append(publish.Signatures, &ledger.Signature{Deed: deed.Number, Signature: signed.Signature, Countersignatures: signed.Countersignatures})
		}
		giver.Apply(saved, batch(&ledger.Command{Does: &ledger.Command_Publish{Publish: publish}}))
		for end, after := uint64(len(publish.Signatures)), uint64(0); after < end; {
			chunk := authority(n).Publish(saved, c, keys.Nations[n], after, 0)
			hearings = append(hearings, &ledger.Command{Does: &ledger.Command_Hear{Hear: &ledger.Hear{Nation: int32(n), Chunk: chunk, Checked: true}}})
			after += uint64(len(chunk.Entries))
		}
	}
	certificate := new(msg.Certificate)
	for voter := range c.Majority() {
		motion := &msg.Motion{Kind: msg.Motion_REVOKE, Nation: members - 1, Mandate: escrow.FirstMandate}
		vote := &msg.Vote{Motion: motion, Voter: int32(voter), LastHour: w.now/hourS + hours}
		certificate.Votes = append(certificate.Votes, w.accord.Sign(keys.Nations[voter], vote))
	}
	revocation := &ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{
		Report: &msg.Report{Certificates: []*msg.Certificate{certificate}}, Pass: new(ledger.Pass),
	}}}

	var hearing, ruling time.Duration
	for b.Loop() {
		db, err := pebble.Open(b.TempDir(), &pebble.Options{})
		w.must(err)
		l := w.load(0, disk.Reader(db))
		timed := func(command *ledger.Command) time.Duration {
			began, writes := time.Now(), db.NewIndexedBatch()
			buffer := disk.NewBuffer(writes)
			w.must(l.Apply(buffer, batch(command)).Results[0].Err)
			buffer.Flush()
			w.must(writes.Commit(pebble.NoSync))
			return time.Since(began)
		}
		for _, command := range hearings {
			hearing += timed(command)
		}
		ruling += timed(revocation)
		if _, live := l.Mandates().Current(members-1, 0); live {
			b.Fatal("the revocation was not taken in")
		}
		w.must(db.Close())
	}
	b.ReportMetric(float64(hearing.Microseconds())/float64(b.N*each*(members-1)), "µs/deed")
	b.ReportMetric(float64(ruling.Milliseconds())/float64(b.N), "ms/ruling")
	b.ReportMetric(0, "ns/op")
}
