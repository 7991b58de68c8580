package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// members are the desks of the nations that have been admitted so far.
func (d *drill) members() []*desk { return d.desks[:len(d.charter.Nations)+int(d.admitted.Load())] }

func (d *drill) majority() int { return len(d.members())/2 + 1 }

// text returns the step's amendment.
func (c runningStep) text() client.Change {
	text := client.Change{Reason: "a drill"}
	switch c.Do {
	case workload.AddSatellite:
		s, spare := c.NewSatellite(c.charter), c.spares[0]
		text.AddSatellite = &client.NewSatellite{
			Name: s.Name, Like: c.Like, Pilot: c.Nation, Elements: string(orbit.OMM([]orbit.Entry{{Name: s.Name, Elements: s.Orbit}})),
			Address: spare.Address, Key: spare.Public(), SealKey: charter.SealKey(spare.Key).PublicKey().Bytes(),
		}
		if c.Shares != nil {
			text.AddSatellite.Shares = s.Shares
		}
	case workload.RetireSatellite:
		text.RetireSatellite = &client.Retirement{Satellite: *c.Satellite}
	case workload.AdmitNation:
		text.AdmitNation = &client.NewNation{Name: fmt.Sprint("Newcomer-", *c.Nation), Key: c.spares[0].Public()}
		for _, replica := range c.spares[1:] {
			text.AdmitNation.Replicas = append(text.AdmitNation.Replicas, client.NewReplica{Address: replica.Address, API: replica.API, Key: replica.Public()})
		}
	case workload.GiveShare:
		text.GiveShare = &client.ShareGift{To: *c.To, Percent: c.Percent, Satellites: c.Satellites, From: time.Unix(c.run.Began+c.From, 0).UTC()}
	case workload.ReplaceKey, workload.Recover:
		text.ReplaceKey = &client.NewKey{Nation: *c.Nation, Key: c.spares[0].Public(), NewLife: c.Do == workload.Recover}
	}
	return text
}

// A vote is on one step's texts, of which only one can carry.
type vote struct {
	runningStep
	carried    chan struct{}
	winner     atomic.Pointer[string] // its id
	complaints []error                // by nation; mu guards them
}

// carry has one nation propose the text, and every other sign it as soon as it can. A text that names
// the carried motions goes stale if another carries meanwhile, and is then proposed again, as the API advises.
func (c runningStep) carry(ctx context.Context) error {
	const patience = 5 * time.Second
	v := &vote{runningStep: c, carried: make(chan struct{}), complaints: make([]error, len(c.desks))}
	var amendment client.Amendment
	err := retry(ctx, func(ctx context.Context) (err error) {
		amendment, err = c.propose(ctx)
		return err
	})
	if err != nil {
		return err
	}
	for v.signEverywhere(amendment); ; {
		select {
		case <-v.carried:
			return nil
		case <-ctx.Done():
		case <-time.After(patience):
		}
		c.note(func(*record.Record) { err = errors.Join(v.complaints...) })
		if ctx.Err() != nil {
			return errors.Join(ctx.Err(), err)
		}
		if err != nil && strings.Contains(err.Error(), "propose it again") {
			trying, cancel := context.WithTimeout(ctx, pollTimeout)
			if again, err := c.propose(trying); err == nil && again.ID != amendment.ID {
				amendment = again
				v.signEverywhere(again)
			}
			cancel()
		}
	}
}

// signEverywhere has every nation sign a text, and notes when each sees it carry. One that is cut off may do so long
// after the change is done.
func (v *vote) signEverywhere(text client.Amendment) {
	for _, k := range v.members() {
		if text.Sequel != nil {
			v.noteSequel(k.nation, text.Sequel.Mandate)
		}
		v.watchers.Go(func() {
			signed := false
			_ = retry(v.watching, func(ctx context.Context) error {
				if winner := v.winner.Load(); winner != nil && *winner != text.ID {
					return nil
				}
				shown, err := k.client.Amendment(ctx, text.ID)
				if err == nil && shown.State == client.AmendmentCarried {
					v.update(func(noted *record.Change) { noted.Edition = shown.Edition })
					if v.heard(k.nation); v.winner.CompareAndSwap(nil, &text.ID) {
						close(v.carried)
					}
					return nil
				}
				if err == nil && !signed {
					_, err = k.client.Sign(ctx, text.ID)
					signed = err == nil
				}
				err = errors.Join(err, fmt.Errorf("nation %d has it %s, signed by %v %s", k.nation, shown.State, shown.Signers, shown.Conflict))
				v.note(func(*record.Record) { v.complaints[k.nation] = err })
				return err
			})
		})
	}
}

// amend returns once the step's amendment has carried, and a nation that it admits is ready.
func (c runningStep) amend(ctx context.Context) error {
	if err := c.carry(ctx); err != nil {
		return err
	}
	if c.rulings++; c.Do != workload.AdmitNation {
		return nil
	}
	c.admitted.Add(1)
	return retry(ctx, func(ctx context.Context) error {
		for _, replica := range c.desks[*c.Nation].replicas {
			if status, err := replica.Status(ctx); err == nil && status.Ready {
				return nil
			}
		}
		return errors.New("no replica of the newcomer is ready")
	})
}

// propose asks a gift's giver, or else a nation on the largest side. That must have heard all earlier rulings, or its text might not fit.
func (c runningStep) propose(ctx context.Context) (client.Amendment, error) {
	lost := -1 // its backup may know of too few motions
	if c.Do == workload.Recover {
		lost = *c.Nation
	}
	at := float64(c.run.Mission(c.now()) - c.run.Began)
	side := slices.DeleteFunc(c.reachablePartners(lost, at), func(nation int) bool { return destroyedAbout(c.workload, nation, at) })
	if c.Do == workload.GiveShare {
		side = []int{*c.Nation}
	}
	if len(side) == 0 {
		return client.Amendment{}, errors.New("no nation is working")
	}
	proposer := c.desks[side[c.number%len(side)]].client
	known, err := proposer.Amendments(ctx)
	if err != nil {
		return client.Amendment{}, err
	}
	if c.rulings > 0 && !slices.ContainsFunc(known, func(a client.Amendment) bool { return a.Edition == c.rulings }) {
		return client.Amendment{}, errors.New("the proposer lacks an earlier ruling")
	}
	return proposer.Amend(ctx, c.text())
}

// destroyedAbout reports whether a nation loses all its disks within some wall seconds of a time. A text that it had
// proposed could be lost with them, before any partner has heard of it.
func destroyedAbout(w *workload.Workload, nation int, at float64) bool {
	const withinS = 10
	return slices.ContainsFunc(w.Events, func(e workload.Event) bool {
		return e.Change != nil && e.Change.Do == workload.Recover && *e.Change.Nation == nation && math.Abs(e.At-at) <= withinS*w.Header.Speed
	})
}

// noteSequel records the vote that a nation casts by itself once a charter key is replaced. The
// grant ends every earlier mandate.
func (c runningStep) noteSequel(voter int, mandate uint32) {
	grant := record.Motion{Nation: *c.Nation, Mandate: mandate}
	c.note(func(r *record.Record) {
		for _, motion := range append(endedBy(grant), grant) {
			r.Votes = append(r.Votes, record.Vote{Motion: motion, Voter: voter, Sent: c.now()})
		}
		c.sequels = append(c.sequels, grant)
	})
}

func endedBy(grant record.Motion) (revocations []record.Motion) {
	for mandate := uint32(escrow.FirstMandate); mandate < grant.Mandate; mandate++ {
		revocations = append(revocations, record.Motion{Revokes: true, Nation: grant.Nation, Mandate: mandate})
	}
	return revocations
}

// appoint has every nation propose the same, and returns once the new pilot knows that it is.
func (c runningStep) appoint(ctx context.Context) error {
	pilot := c.desks[*c.Nation].client
	orbitOf := func(ctx context.Context) (client.Orbit, error) {
		orbits, err := pilot.Orbits(ctx)
		if i := slices.IndexFunc(orbits, func(o client.Orbit) bool { return o.Satellite == *c.Satellite }); i >= 0 {
			return orbits[i], nil
		}
		return client.Orbit{}, errors.Join(err, errors.New("the new pilot has not heard of the satellite"))
	}
	var was client.Orbit
	if err := retry(ctx, func(ctx context.Context) (err error) { was, err = orbitOf(ctx); return err }); err != nil {
		return err
	}
	proposal := client.Proposal{Kind: client.Appoint, Nation: *c.Nation, Mandate: new(was.Appointment + 1), Satellites: []int{*c.Satellite}, Reason: "a drill"}
	var votes sync.WaitGroup
	defer votes.Wait()
	voting, stop := context.WithCancel(ctx)
	defer stop()
	for _, k := range c.members() {
		votes.Go(func() {
			_ = retry(voting, func(ctx context.Context) error {
				motion, err := k.client.Propose(ctx, proposal)
				if err == nil && !motion.Carried { // a vote lapses if the nation then hears of a new electorate
					err = errors.New("it has not carried")
				}
				return err
			})
		})
	}
	return retry(ctx, func(ctx context.Context) error {
		is, err := orbitOf(ctx)
		if err == nil && (is.Pilot != *c.Nation || is.Appointment == was.Appointment) {
			err = fmt.Errorf("nation %d is still the pilot", is.Pilot)
		}
		return err
	})
}
