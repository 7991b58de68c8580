package trials

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

func deed(from int, number uint64, to int, hour time.Time, energyJ int64) *msg.Deed {
	id := &msg.DeedID{Giver: int32(from), Mandate: 1, Number: number}
	return &msg.Deed{Id: id, Receiver: int32(to), Hour: hour.Unix() / 3600, EnergyJ: energyJ}
}

// awaitIncident waits until some replica of a nation blames a partner.
func (tr trial) awaitIncident(nation, blamed int, kind string) {
	tr.Helper()
	desks := []*client.Client{tr.replica(nation, 0), tr.replica(nation, 1), tr.replica(nation, 2)}
	tr.await(func(ctx context.Context) error {
		var incidents []client.Incident
		for _, desk := range desks {
			status, err := desk.Status(ctx)
			if err != nil {
				return err
			}
			incidents = append(incidents, status.Incidents...)
		}
		if i := slices.IndexFunc(incidents, func(i client.Incident) bool { return i.Nation != blamed }); i >= 0 {
			tr.Fatalf("nation %d blames an honest partner: %+v", nation, incidents[i])
		}
		return unless(slices.ContainsFunc(incidents, func(i client.Incident) bool { return i.Kind == kind }), nil,
			"nation %d has seen nothing %s: %+v", nation, kind, incidents)
	})
}

func TestADeedThatIsRepeatedOrComesEarlyCountsOnce(t *testing.T) {
	tr := start(t, launch.Config{})
	tr.awaitPartners()
	im, hour := tr.impersonate(1, true), tr.hour(10)
	im.witnesses.Store(true)
	had := tr.held(2, 2, hour)

	// Nation 1 passes on more than its own share, and nation 2 hears of that first.
	heal := tr.fault(tr.accord.CutLink(0, 2, false, links.Reset))
	tr.give(0, client.Gift{ID: "first", Receiver: 1, Hour: hour, EnergyJ: 1000})
	second := deed(1, 1, 2, hour, tr.shareJ()+1000)
	second.FundedBy = []*msg.DeedID{{Giver: 0, Mandate: 1, Number: 1}}
	im.publish(deedNotice(im.sign(second)), deedNotice(im.sign(second)))
	tr.awaitStatus(2, "the second deed", func(s client.Status) bool { return s.Partners[1].Feeds.Deeds == 1 })
	if held := tr.held(2, 2, hour); held != had {
		t.Fatalf("nation 2 holds %+v before the deed that funds it has come", held)
	}
	heal()
	had.EnergyJ += second.EnergyJ
	tr.awaitHeld(2, 2, hour, had)

	// A new leader is sent the whole log again, and then something new.
	tr.kill(launch.Leader(2))()
	im.publish(deedNotice(im.sign(deed(1, 2, 2, hour.Add(time.Hour), 1))))
	tr.awaitStatus(2, "the third deed", func(s client.Status) bool { return s.Partners[1].Feeds.Deeds == 2 })
	if held := tr.held(2, 2, hour); held != had {
		t.Fatalf("nation 2 holds %+v after the repeat, want %+v", held, had)
	}
}

func TestALyingPartnerIsReportedAndHarmsNobodyElse(t *testing.T) {
	const liar, victim = 1, 2
	tr := start(t, launch.Config{})
	tr.awaitPartners()
	im, hour := tr.impersonate(liar, false), tr.hour(10)
	had, err := tr.holding(tr.ctx(), victim, victim, hour)
	tr.must(err)
	reported := func(tr trial, kind string) {
		tr.Helper()
		tr.awaitIncident(0, liar, kind)
		tr.awaitIncident(victim, liar, kind)
	}

	tr.step("bad notices in a sound log", func(tr trial) {
		theirSeconds, unsigned := deed(liar, 2, 0, hour, 0), im.sign(deed(liar, 3, 0, hour, 1))
		theirSeconds.Time = []*msg.Seconds{{OffsetS: uint32(had.Runs[0].Start.Sub(hour).Seconds()), LengthS: 1, Epoch: 1}}
		unsigned.Signature[0]++
		vote := im.sign(&msg.Vote{Voter: liar, Motion: &msg.Motion{Nation: victim, Mandate: 1}})
		im.publish(
			deedNotice(im.sign(deed(liar, 1, 0, hour, tr.shareJ()+1))), deedNotice(im.sign(theirSeconds)), deedNotice(unsigned),
			deedNotice(im.sign(deed(victim, 1, 0, hour, 1))), deedNotice(im.sign(deed(liar, 4, 0, hour, -1))), []byte("\xff\xff\xff"),
			msg.Encode(&msg.Notice{About: &msg.Notice_Certificate{Certificate: &msg.Certificate{Votes: []*msg.Signed{vote, vote}}}}),
			deedNotice(im.sign(deed(liar, 4, 0, hour, 3)).Bare()),
			deedNotice(im.sign(deed(liar, 5, 0, hour, 7))), // the rest of the log still counts
		)
		reported(tr, "refused")
		tr.awaitStatus(0, "the last deed", func(s client.Status) bool { return s.Partners[0].Feeds.Deeds == 5 })
	})
	tr.step("a forged head", func(tr trial) {
		im.change(func() { im.tamper = func(c *msg.Chunk) { c.Head.Signature[0]++ } })
		im.publish(deedNotice(im.sign(deed(liar, 6, 0, hour.Add(time.Hour), 1))))
		reported(tr, "forged")
	})
	tr.step("a malformed chunk", func(tr trial) {
		im.change(func() { im.tamper = func(c *msg.Chunk) { c.Previous = nil } })
		reported(tr, "malformed")
	})
	tr.step("a second history", func(tr trial) {
		im.change(func() {
			log := chain.Log{Nation: liar, Kind: msg.Log_AUTHORITY}
			end, _ := log.End(im.logs)
			im.tamper = nil
			im.logs.DeleteRange([]byte{0}, []byte{0xff})
			for range end + 1 {
				log.Append(im.logs, deedNotice(im.sign(deed(liar, 9, 0, hour, tr.shareJ()))))
			}
		})
		reported(tr, "forked")
	})

	for _, believer := range []int{0, victim} {
		tr.awaitHeld(believer, victim, hour, had.Held)
		if energyJ := tr.held(believer, 0, hour).EnergyJ; energyJ != tr.shareJ()+7 {
			t.Errorf("nation %d believes that nation 0 gained %d J, want 7", believer, energyJ-tr.shareJ())
		}
	}
	tr.granted(victim, during("whole-share", hour, tr.shareJ()))
	tr.awaitClaim(0, victim, 1, client.Held)
}

// The list of claims goes by nation, so a claim that can't be written, or can't be
// paged past, would hide those of every later nation.
func TestAbsurdClaimsHideNobodyElses(t *testing.T) {
	const liar, honest = 1, 2
	tr := start(t, launch.Config{})
	tr.awaitPartners()
	im, hour := tr.impersonate(liar, false), tr.hour(10)
	tr.granted(honest, during("honest", hour, 1))
	tr.awaitClaim(0, honest, 1, client.Held)

	claim := func(serial uint64, start int64) *msg.Claim {
		return &msg.Claim{Order: serial, Start: start, DurationS: 1, State: msg.State_HELD}
	}
	var claims []*msg.Claim
	for bits := 32; bits < 63; bits++ {
		claims = append(claims, claim(1<<bits, hour.Unix()), claim(uint64(bits), 1<<bits))
	}
	im.change(func() { chain.Log{Nation: liar, Kind: msg.Log_CLAIMS}.AppendClaims(im.logs, claims) })

	desk := tr.replica(0, 0)
	tr.await(func(ctx context.Context) error {
		_, lies := desk.Claim(ctx, liar, 32)
		_, truth := desk.Claim(ctx, honest, 1)
		return errors.Join(lies, truth)
	})
	var last client.Claim
	for claim, err := range client.EvenIfIncomplete(desk.AllClaims(tr.ctx(), client.ClaimFilter{Paging: client.Paging{Limit: 1}})) {
		tr.must(err)
		last = claim
	}
	if last.Nation != honest {
		t.Errorf("the list ends with %+v, before the honest nation's order", last)
	}
}
