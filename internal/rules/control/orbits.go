package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

const (
	orbitsEvery = 250 * time.Millisecond
	// Partners' new elements are rate limited: a pilot gets refitBurst refits in a row, and then one every
	// refitEveryS. Each refit may revise two days' timetables, which every nation must commit. Elements that come
	// sooner wait, and the latest for each satellite are then taken together.
	refitBurst, refitEveryS = 6, 600
)

// An orbitUpdater signs the nation's flight notices, judges the elements in its partners', and works out which
// contacts and orders a new orbit rules out. It goes round the fleet whenever the ledger's flights change, one
// satellite at a step.
type orbitUpdater struct {
	*Leader
	revision uint64  // of the ledger's flights when the round began, or 0 if the next should begin anyway
	judgeAt  int64   // when rate-limited elements can next be judged; 0 if none wait
	restedAt []int64 // by pilot: when its rate limit will allow a whole burst again

	round    []int
	surveyed []surveyMark // by satellite
	aimsFrom int64        // where to go on in the round's first lane
}

type surveyMark struct{ contacts, aims uint64 }

func newOrbitUpdater(ld *Leader) *orbitUpdater {
	return &orbitUpdater{Leader: ld}
}

func flightCommand(c *ledger.FlightCommand) *ledger.Command {
	return &ledger.Command{Does: &ledger.Command_Flight{Flight: c}}
}

func (n *orbitUpdater) Step(_ time.Duration, last ledger.Result) ChoreStep {
	if last.Err != nil { // a survey may have been lost, so begin again
		clear(n.surveyed)
		n.revision, n.round, n.aimsFrom = 0, nil, 0
		return ChoreStep{Rest: orbitsEvery}
	}
	if len(n.round) > 0 {
		if survey := n.survey(); survey != nil {
			return ChoreStep{Propose: flightCommand(&ledger.FlightCommand{Does: &ledger.FlightCommand_Survey{Survey: survey}})}
		}
		if len(n.round) > 0 {
			return ChoreStep{}
		}
		return ChoreStep{Rest: orbitsEvery}
	}
	return n.beginRound()
}

// beginRound does the first that is due of three things: sign our notices, judge partners' elements, or list the
// lanes to survey.
func (n *orbitUpdater) beginRound() ChoreStep {
	var unsigned [][]byte
	var unjudged []ledger.Flight
	var due []int
	var sky *orbit.Sky
	var now int64
	refits := new(ledger.Refits)
	n.config.Look(func(l *ledger.Ledger) {
		if now = l.Now(); n.revision == l.FlightsRevision() && (n.judgeAt == 0 || now < n.judgeAt && n.judgeAt <= now+refitEveryS) {
			return
		}
		n.revision, n.judgeAt, sky, refits.ConditionsRevision = l.FlightsRevision(), 0, l.Sky(), l.ConditionsRevision()
		n.surveyed, n.restedAt = grown(n.surveyed, len(l.Charter().Satellites)), grown(n.restedAt, len(l.Charter().Nations))
		for satellite, mark := range n.surveyed {
			if body := l.UnsignedNotice(satellite); body != nil {
				unsigned = append(unsigned, body)
			}
			if l.Unjudged(satellite) {
				unjudged = append(unjudged, l.Flight(satellite))
			}
			if contacts, aims := l.SurveyRevisions(satellite); mark != (surveyMark{contacts, aims}) {
				due = append(due, satellite)
			}
		}
	})
	if len(unsigned) > 0 {
		return n.sign(unsigned[:min(len(unsigned), ledger.NewsAtOnce)])
	}
	admitted := map[int32]bool{} // by pilot
	for _, f := range unjudged {
		by := f.Notice.Pilot
		if newPilot := f.Notice.Appointment > f.OrbitAppointment; !newPilot && !admitted[by] {
			if admitted[by] = n.admit(by, now); !admitted[by] {
				continue
			}
		}
		refits.Refits = append(refits.Refits, n.judge(f, sky, now))
	}
	if n.round = due; len(refits.Refits) > 0 {
		// The lanes in n.round are surveyed before more elements are judged, so a stream of elements can't starve
		// them.
		return ChoreStep{Propose: flightCommand(&ledger.FlightCommand{Does: &ledger.FlightCommand_Refits{Refits: refits}})}
	}
	if len(due) > 0 {
		return ChoreStep{}
	}
	return ChoreStep{Rest: orbitsEvery}
}

// admit reports whether a pilot's elements may be judged now, and otherwise notes when.
func (n *orbitUpdater) admit(by int32, now int64) bool {
	const burstS = refitBurst * refitEveryS
	restedAt := min(max(n.restedAt[by], now), now+burstS) + refitEveryS // the time may have been set back
	if at := restedAt - burstS; now < at {
		n.restedAt[by], n.judgeAt = restedAt-refitEveryS, min(cmp.Or(n.judgeAt, at), at)
		return false
	}
	n.restedAt[by] = restedAt
	return true
}

func (n *orbitUpdater) sign(bodies [][]byte) ChoreStep {
	key, err := n.config.Key(n.charter().Nations[n.config.Nation].Key)
	if err != nil {
		n.revision = 0
		return ChoreStep{Err: fmt.Errorf("flight notices wait to be signed: %w", err), Rest: time.Second}
	}
	signed := new(ledger.Notices)
	for _, body := range bodies {
		signed.News = append(signed.News, &msg.FlightNews{Notice: n.accord.SignBody(key, new(msg.FlightNotice), body)})
	}
	return ChoreStep{Propose: flightCommand(&ledger.FlightCommand{Does: &ledger.FlightCommand_Sign{Sign: signed}})}
}

// judge takes or refuses the elements in a notice. A new pilot's first elements are not compared with those in use,
// since its predecessor may have published false ones.
func (n *orbitUpdater) judge(f ledger.Flight, sky *orbit.Sky, now int64) *ledger.Refit {
	refit := &ledger.Refit{Satellite: f.Notice.Satellite, Elements: f.Notice.Elements, Appointment: f.Notice.Appointment}
	fresh, horizonS := pilot.Unpack(refit.Elements), n.config.Charter.HorizonS
	err := pilot.Flyable(fresh, now, horizonS)
	if err == nil && f.Notice.Appointment <= f.OrbitAppointment {
		err = pilot.Follows(sky.Elements(int(refit.Satellite)), fresh, now, horizonS)
	}
	if err != nil {
		refit.Refused = err.Error()
	}
	return refit
}

// survey checks the contacts and the next few orders of the round's first lane against the present orbit. It returns
// nil if the ledger already knows the result.
func (n *orbitUpdater) survey() *ledger.Survey {
	satellite := n.round[0]
	var sky *orbit.Sky
	var contacts []ledger.Contact
	var known []*ledger.ContactName
	var aims []ledger.Aim
	n.config.Look(func(l *ledger.Ledger) {
		sky, contacts, known = l.Sky(), slices.Clone(l.Contacts(satellite)), l.Unseen(satellite)
		mark, first := &n.surveyed[satellite], n.aimsFrom == 0
		contactsAt, aimsAt := l.SurveyRevisions(satellite)
		if !first || mark.aims != aimsAt {
			aims, n.aimsFrom = l.Aims(satellite, n.aimsFrom)
		}
		if first {
			*mark = surveyMark{contactsAt, aimsAt}
		}
	})
	if sky == nil {
		n.revision, n.round, n.aimsFrom, n.surveyed[satellite] = 0, nil, 0, surveyMark{}
		return nil
	}
	if n.aimsFrom == 0 {
		n.round = n.round[1:]
	}

	s := &ledger.Survey{Satellite: int32(satellite), Elements: pilot.Pack(sky.Elements(satellite))}
	// A link needs only a part of its contact, so one counts as long as its middle is in sight.
	for _, c := range contacts {
		station := &n.charter().Stations[c.Station]
		if !sky.Propagator(satellite).Above(orbit.Site{LonDeg: station.LonDeg, LatDeg: station.LatDeg, MaskDeg: station.MaskDeg}, (c.Start+c.End)/2) {
			s.Unseen = append(s.Unseen, &ledger.ContactName{Start: c.Start, Station: int32(c.Station)})
		}
	}
	sensor := cmp.Or(n.charter().Satellites[satellite].Sensor, charter.Radar) // an ideal imager needs only the angle
	for _, aim := range aims {
		good := aim.Fault(sensor, sky.Propagator(satellite), aim.Start, aim.End) == msg.Reason_NO_REASON
		if good && aim.Spoiled {
			s.Mended = append(s.Mended, aim.Serial)
		} else if !good && !aim.Spoiled {
			s.Spoiled = append(s.Spoiled, aim.Serial)
		}
	}
	if len(s.Spoiled)+len(s.Mended) == 0 && ledger.SameContacts(known, s.Unseen) {
		return nil
	}
	return s
}
