package control

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

var errNoLedger = errors.New("the replica has no ledger just now")

// FilterNews returns the command that takes in what is new in a partner's answer to a poll for flight notices, or nil
// if nothing is. Signatures are checked here, so that neither forgeries nor repeats reach Raft. It stops at the first
// error, and returns that along with a command for the notices before it. The caller should then poll again, since
// the certificate that appoints a pilot may still be on its way.
func FilterNews(c *charter.Charter, look func(func(*ledger.Ledger)), news []*msg.FlightNews) (_ *ledger.Command, err error) {
	take, seen := new(ledger.Notices), map[int32]bool{}
	var mandates *escrow.Mandates
	if look(func(l *ledger.Ledger) { mandates = l.Mandates().Clone() }); mandates == nil {
		return nil, errNoLedger
	}
	for _, item := range news[:min(len(news), ledger.NewsAtOnce)] {
		var notices []*pilot.Notice
		if notices, err = parseNews(c, item); err == nil && seen[notices[0].Satellite] {
			err = fmt.Errorf("%w news: it names a satellite twice", escrow.ErrMalformed)
		}
		if err != nil {
			break
		}
		seen[notices[0].Satellite], err = true, errNoLedger
		look(func(l *ledger.Ledger) {
			if err = nil; len(notices) > 1 && !l.WantsLie(notices[1]) {
				notices = notices[:1]
			}
			if len(notices) == 1 && !l.Wants(notices[0]) {
				notices = nil
			}
		})
		var signed []*msg.Signed
		for _, n := range notices {
			err, signed = errors.Join(err, n.Verify(c, mandates)), append(signed, n.Signed)
		}
		if err != nil {
			break
		}
		if len(signed) > 0 {
			take.News = append(take.News, &msg.FlightNews{Notice: signed[0], Lie: signed[1:]})
		}
	}
	if len(take.News) == 0 {
		return nil, err
	}
	return flightCommand(&ledger.FlightCommand{Does: &ledger.FlightCommand_Take{Take: take}}), err
}

// parseNews returns the notice. If the news has proof that a pilot lied, the two contradicting notices follow.
func parseNews(c *charter.Charter, news *msg.FlightNews) (notices []*pilot.Notice, _ error) {
	if len(news.Lie) != 0 && len(news.Lie) != 2 {
		return nil, fmt.Errorf("%w news: a lie takes two notices", escrow.ErrMalformed)
	}
	for _, signed := range slices.Concat([]*msg.Signed{news.Notice}, news.Lie) {
		n, err := pilot.Parse(c, signed)
		if err != nil {
			return nil, err
		}
		notices = append(notices, n)
	}
	if len(notices) > 1 && (notices[1].Satellite != notices[0].Satellite || !notices[1].Contradicts(notices[2])) {
		return nil, fmt.Errorf("%w news: its notices prove no lie", escrow.ErrMalformed)
	}
	return notices, nil
}

// An OrbitLoad is elements that an administrator gives for a satellite, and what JudgeLoads made of them.
type OrbitLoad struct {
	Satellite int
	Elements  orbit.Elements

	Unchanged bool
	Refused   error
	MovedKm   float64
}

// JudgeLoads compares the new elements with those in a ledger's Sky, read at some ConditionsRevision, and fills in
// each load's verdict. It returns the command that loads those that pass, or nil if none does. With force, elements
// need only describe a possible orbit.
func JudgeLoads(c *charter.Charter, sky *orbit.Sky, revision uint64, now int64, loads []OrbitLoad, force bool) *ledger.Command {
	refits, taken := &ledger.Refits{ConditionsRevision: revision}, map[int]orbit.Elements{}
	for i := range loads {
		load := &loads[i]
		old, again := taken[load.Satellite]
		if !again {
			old = pilot.Unpack(pilot.Pack(sky.Elements(load.Satellite)))
		}
		packed := pilot.Pack(load.Elements)
		fresh := pilot.Unpack(packed)
		load.Unchanged, load.Refused, load.MovedKm = bytes.Equal(msg.Encode(packed), msg.Encode(pilot.Pack(old))), nil, 0
		if load.Unchanged {
			continue
		}
		if gap, err := orbit.Compare(old, fresh, fresh.Epoch.Unix()); err == nil {
			load.MovedKm = gap.DistanceKm
		}
		if load.Refused = pilot.Flyable(fresh, now, c.HorizonS); load.Refused == nil && !force {
			load.Refused = pilot.Follows(old, fresh, now, c.HorizonS)
		}
		if load.Refused == nil {
			taken[load.Satellite] = fresh
			refits.Refits = append(refits.Refits, &ledger.Refit{Satellite: int32(load.Satellite), Elements: packed})
		}
	}
	if len(refits.Refits) == 0 {
		return nil
	}
	return flightCommand(&ledger.FlightCommand{Does: &ledger.FlightCommand_Refits{Refits: refits}})
}

// CloseSatellite returns the command with which a pilot adds a blackout. A start of 0 is now, and an end of 0 never.
func CloseSatellite(satellite int, blackout *msg.Blackout) *ledger.Command {
	return flightCommand(&ledger.FlightCommand{Does: &ledger.FlightCommand_Close{Close: &ledger.Close{Satellite: int32(satellite), Blackout: blackout}}})
}

// OpenSatellite returns the command with which a pilot lifts the blackouts that hold a second, or with 0 all.
func OpenSatellite(satellite int, at int64) *ledger.Command {
	return flightCommand(&ledger.FlightCommand{Does: &ledger.FlightCommand_Open{Open: &ledger.Open{Satellite: int32(satellite), At: at}}})
}
