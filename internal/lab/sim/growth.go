package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

// FirstGrowthSeed is the first seed in which satellites are added and retired, a nation is admitted, and each nation
// finishes an upgrade. Ledgers start at the oldest rules, so the upgrade does nothing in a program that has only one
// version.
const FirstGrowthSeed = 7 << 50

func (w *world) grows() bool { return w.Seed >= FirstGrowthSeed && w.amends() }

// maxNations leaves room for one to be admitted.
func (w *world) maxNations() int {
	if w.grows() {
		return len(w.charter.Nations) + 1
	}
	return len(w.charter.Nations)
}

func (w *world) planGrowth() {
	if !w.grows() {
		return
	}
	w.spareKeys = map[string]ed25519.PrivateKey{}
	sometime := func(times int, do func()) {
		for range times {
			w.after(w.between(opening, w.closing*2/3), do)
		}
	}
	sometime(pick(w, 0, 1, 1, 2), w.addSatellite)
	sometime(pick(w, 0, 1, 1), w.admitNation)
	sometime(pick(w, 0, 0, 1), func() {
		retire := &msg.RetireSatellite{Satellite: int32(w.number(1, int64(len(w.satellites)-1)))}
		w.proposeAmendment(&msg.Amendment{Subject: &msg.Amendment_RetireSatellite{RetireSatellite: retire}})
	})
	for _, n := range w.nations {
		sometime(1, n.whileUp(n.finishUpgrade))
	}
}

func (w *world) spareKey() ed25519.PrivateKey {
	key := w.newKey()
	w.spareKeys[string(public(key))] = key
	return key
}

func (w *world) addSatellite() {
	key, s := w.spareKey(), pick(w, w.charter.Satellites...)
	s.Name, s.Address, s.Key, s.SealKey = fmt.Sprint("Added-", w.random.Uint32()), "simulated:1", public(key), charter.SealKey(key).PublicKey().Bytes()
	s.Orbit.AnomalyDeg, s.Shares = float64(w.number(0, 359)), []int64{1}
	for range w.nations[1:] {
		s.Shares = append(s.Shares, w.number(0, 2))
	}
	w.proposeAmendment(&msg.Amendment{Subject: &msg.Amendment_AddSatellite{AddSatellite: amend.PackSatellite(s)}})
}

func (w *world) admitNation() {
	w.proposeAmendment(&msg.Amendment{Subject: &msg.Amendment_AdmitNation{AdmitNation: &msg.AdmitNation{
		Succession: pick(w, w.nations...).twin.Mandates().Succession(), Name: "Newcomer", Key: public(w.spareKey()),
		Replicas: []*msg.AdmitNation_Replica{{Address: "simulated:1", Api: "simulated:2", Key: public(w.newKey())}},
	}}})
}

func (n *nation) finishUpgrade() {
	was := n.ledger.Rules()
	n.propose(&ledger.Command{Does: &ledger.Command_Upgrade{Upgrade: release.Version}}, func(ledger.Result) {
		if n.ledger.Rules() > was {
			n.Tally["upgrades finished"]++
		}
	})
}

// grow makes the world and the record agree with the rulings that the nation has, and notes that it has heard.
func (n *nation) grow() {
	c := n.ledger.Charter()
	for i := range n.replicas {
		if keeper := n.replicas[i].keeper; keeper != nil {
			keeper.Admit(len(c.Nations))
		}
	}
	for _, s := range n.stations {
		if s.nation == n.index {
			s.followCharter()
		}
	}
	if len(c.Satellites) > len(n.satellites) || len(c.Nations) > len(n.nations) || c.Edition() > n.enacted {
		var err error
		n.record.Charter, err = chartersync.Follow(n.record.Charter, chartersync.All(c), nil)
		must(err)
	}
	for n.enacted < c.Edition() {
		n.enacted++
		n.enact(c, n.enacted)
	}
	for i := range n.record.Changes {
		noted := &n.record.Changes[i]
		if noted.Edition > 0 && noted.Edition <= c.Edition() && !slices.ContainsFunc(noted.Heard, func(h record.Hearing) bool { return h.Nation == n.index }) {
			noted.Heard = append(noted.Heard, record.Hearing{Nation: n.index, At: n.now})
		}
	}
}

// enact starts what a ruling adds, from an edition that has it.
func (w *world) enact(c *charter.Charter, number int) {
	noted := record.Change{Number: len(w.record.Changes), Due: w.now, Sent: w.now, Done: w.now, Edition: number}
	switch text := amend.Text(c, number); {
	case text.GetAddSatellite() != nil:
		noted.Do, noted.Satellite = record.AddSatellite, new(len(w.satellites))
		key := w.spareKeys[string(c.Satellites[*noted.Satellite].Key)]
		w.satellites = append(w.satellites, w.launch(onboard.Config{Charter: c, Satellite: *noted.Satellite, Key: key}))
	case text.GetRetireSatellite() != nil:
		noted.Do, noted.Satellite = record.RetireSatellite, new(int(text.GetRetireSatellite().Satellite))
	case text.GetAdmitNation() != nil:
		noted.Do, noted.Nation = record.AdmitNation, new(len(w.nations))
		n := w.newNation(c, *noted.Nation, w.spareKeys[string(c.Nations[*noted.Nation].FirstKey())])
		w.nations = append(w.nations, n)
		n.joinCouncil()
		w.every(time.Second, n.whileUp(n.takeBriefs))
		w.after(w.between(opening, hour/3), n.whileUp(n.changeStations))
		for left := w.closing - w.now - opening; left > 0; left -= hour / 15 {
			w.after(opening+w.between(0, left), n.order)
		}
	default:
		return
	}
	w.Tally["changes: "+noted.Do]++
	w.tell("edition %d: %s", number, noted.Do)
	w.record.Changes = append(w.record.Changes, noted)
}

// followCharter has a station hear of an edition as soon as its nation has.
func (s *groundStation) followCharter() {
	if c := s.nations[s.nation].ledger.Charter(); !s.down && c.Edition() > s.edition {
		if s.edition = c.Edition(); s.planner.Amend(c) {
			for _, n := range s.nations {
				n.leading.hangUp(s.index)
			}
		}
	}
}

// strangers reports whether one of two nations has yet to hear that the other is a member. It then takes no call.
func (w *world) strangers(a, b int) bool {
	return max(a, b) >= len(w.charter.Nations) && max(a, b) >= len(w.nations[min(a, b)].ledger.Charter().Nations)
}

// knows reports whether the nation has heard of a satellite.
func (n *nation) knows(satellite int) bool { return satellite < len(n.twin.Charter().Satellites) }

// known leaves out the sightings by satellites that a restore has since made the nation forget.
func (n *nation) known(sightings []*ledger.Sighting) []*ledger.Sighting {
	return slices.DeleteFunc(slices.Clone(sightings), func(s *ledger.Sighting) bool { return !n.knows(int(s.Satellite)) })
}

// padPulses gives each pulse an entry for any nation that was admitted after it.
func (w *world) padPulses() {
	for i := range w.record.Pulses {
		p := &w.record.Pulses[i]
		p.Claims, p.AsksTo = append(p.Claims, make([]uint64, len(w.nations)-len(p.Claims))...), p.AsksTo[:len(w.nations)]
	}
}
