package audit

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
)

const added, newcomer = 6, 3

// change takes a second, and some nations show it at once.
func (sc *scene) change(c record.Change, at time.Duration, heardBy ...int) *record.Change {
	c.Number, c.Due, c.Sent, c.Done = len(sc.Changes), at, at, at+sec
	for _, nation := range heardBy {
		c.Heard = append(c.Heard, record.Hearing{Nation: nation, At: c.Done})
	}
	sc.Changes, sc.ChangesDue = append(sc.Changes, c), append(sc.ChangesDue, c)
	return &sc.Changes[c.Number]
}

func (sc *scene) amend(c record.Change, at time.Duration, edit func(*charter.Charter), heardBy ...int) *record.Change {
	sc.Charter = sc.Charter.Amended(func(next *charter.Charter) {
		edit(next)
		next.Rulings = append(next.Rulings, charter.Ruling{Amendment: [32]byte{byte(len(sc.Changes))}})
	})
	c.Edition = sc.Charter.Edition()
	return sc.change(c, at, heardBy...)
}

// launch adds a satellite at 10 s, with the contacts that the others have.
func (sc *scene) launch(heardBy ...int) {
	sc.amend(record.Change{Do: record.AddSatellite, Satellite: new(added)}, 10*sec, func(next *charter.Charter) {
		next.Satellites = append(next.Satellites, next.Satellites[0])
		next.Satellites[added].Shares = []int64{1, 1, 1}
	}, heardBy...)
	sc.log(added, 11*sec, onboard.Entry{Event: onboard.Booted, Disk: "launch"})
	for _, c := range sc.Contacts[:18] {
		c.Satellite = added
		sc.Contacts = append(sc.Contacts, c)
	}
}

// retire retires satellite 0 at 10 s.
func (sc *scene) retire(heardBy ...int) {
	sc.amend(record.Change{Do: record.RetireSatellite, Satellite: new(0)}, 10*sec, func(next *charter.Charter) { next.Satellites[0].Retired = true }, heardBy...)
}

// admit admits a nation at 10 s.
func (sc *scene) admit() {
	sc.amend(record.Change{Do: record.AdmitNation, Nation: new(newcomer)}, 10*sec, func(next *charter.Charter) {
		next.Nations = append(next.Nations, charter.Nation{Replicas: next.Nations[0].Replicas})
	}, 0, 1, 2)
}

// restartBesideTheDead stops replica 0 of nation 0 cleanly at 20 s, and has it ready again at some time.
func (sc *scene) restartBesideTheDead(ready time.Duration) {
	sc.fault(record.Fault{Do: record.Kill, Nations: []int{0}, Replicas: []int{1}, From: 15 * sec, To: 60 * sec})
	sc.change(record.Change{Do: record.Restart, Nation: new(0), Replica: new(0)}, 20*sec)
	sc.pulses(0, func(at time.Duration, p *record.Pulse) { p.Ready = at < 20*sec || at >= ready })
}

func (sc *scene) export() {
	for nation := range sc.Charter.Nations {
		sc.Editions = append(sc.Editions, record.EditionOf(nation, sc.Charter))
	}
}

var amidChanges = []violation{
	{"changes_take_effect", "a change is left out", "never begun", func(sc *scene) {
		sc.retire(0, 1, 2)
		sc.Changes = nil
	}},
	{"changes_take_effect", "a change never carries", "never took effect", func(sc *scene) {
		sc.change(record.Change{Do: record.AdmitNation, Nation: new(newcomer)}, 10*sec).Done = 0
	}},
	{"changes_take_effect", "a change takes a minute", "no fault in its way", func(sc *scene) {
		sc.retire(0, 1, 2)
		sc.Changes[0].Done += 60 * sec
	}},
	{"changes_take_effect", "a retired station is back in the charter", "doesn't show it", func(sc *scene) {
		sc.change(record.Change{Do: record.RetireStation, Nation: new(0), Station: new(0)}, 10*sec, 0)
	}},
	{"changes_take_effect", "a new satellite never starts", "never started", func(sc *scene) {
		sc.launch(0, 1, 2)
		sc.SatelliteLog = sc.SatelliteLog[:len(sc.SatelliteLog)-1]
	}},
	{"changes_take_effect", "a clean restart waits for a dead sibling", "not ready within", func(sc *scene) { sc.restartBesideTheDead(61 * sec) }},
	{"changes_take_effect", "an upgrade drops a satellite's disk", "with its disk", func(sc *scene) {
		sc.change(record.Change{Do: record.Upgrade, Satellite: new(0)}, 20*sec)
		sc.log(0, 21*sec, onboard.Entry{Event: onboard.Booted, Boot: 1, Disk: "empty"})
	}},
	{"changes_take_effect", "a finished upgrade leaves the old rules", "rules of version 1", func(sc *scene) {
		sc.Run.Release = 1
		sc.change(record.Change{Do: record.Upgrade, Nation: new(0), Replica: new(0), NextProgram: true}, 20*sec)
		sc.change(record.Change{Do: record.FinishUpgrade, Nation: new(0), Rules: 1}, 30*sec)
	}},

	{"one_charter", "a connected nation never hears", "first showed it at never", func(sc *scene) { sc.retire(0, 1) }},
	{"one_charter", "two nations have different rulings", "and others have", func(sc *scene) {
		sc.retire(0, 1, 2)
		sc.export()
		sc.Editions[1].Rulings[0] = "other"
	}},
	{"one_charter", "a roster never arrives", "ended with", func(sc *scene) {
		sc.Charter = sc.Charter.Amended(func(next *charter.Charter) { next.Nations[0].Roster.Rank = 1 })
		sc.export()
		sc.Editions[1].Rosters[0] = 0
	}},
	{"one_charter", "a ruling that nobody asked for", "0 amendments", func(sc *scene) {
		sc.retire(0, 1, 2)
		sc.export()
		sc.Changes, sc.ChangesDue = nil, nil
	}},

	{"fleet_as_chartered", "a grant before the vote", "before its satellite was proposed", func(sc *scene) {
		sc.launch(0, 1, 2)
		sc.order(0, added, sc.dealt(added, 0, 9000), 5*sec)
	}},
	{"fleet_as_chartered", "a grant after the retirement", "knew from 11.000s", func(sc *scene) {
		sc.retire(0, 1, 2)
		sc.own(9000, 12*sec)
	}},
	{"fleet_as_chartered", "a satellite runs on after it has heard", "its satellite knew", func(sc *scene) {
		sc.retire(0, 1, 2)
		sc.log(0, 20*sec, onboard.Entry{Event: onboard.EditionTaken, Edition: 1})
		sc.own(2000, sec).run()
	}},

	{"endings_are_true", "a retirement that never was", "nobody had proposed", func(sc *scene) { sc.own(9000, sec).becomes(record.Expired, "retired") }},
	{"endings_are_true", "a retired satellite is given up too soon", "no restart", func(sc *scene) {
		sc.retire(0, 1, 2)
		sc.own(2000, sec).becomes(record.Expired, "no_record").exchange(record.Read, 40*sec)
	}},
	{"within_quota", "a partner's seconds on a new satellite", "was dealt to nation 1", func(sc *scene) {
		sc.launch(0, 1, 2)
		sc.order(0, added, sc.dealt(added, 1, 9000), 20*sec)
	}},
	{"within_quota", "a newcomer grants without a loan", "was dealt to nation 1", func(sc *scene) {
		sc.admit()
		sc.order(newcomer, 0, sc.dealt(0, 1, 9000), 20*sec)
	}},
	{"working_nations_grant", "a new satellite's orders are refused", "fitted its nation's own quota", func(sc *scene) {
		sc.launch(0, 1, 2)
		sc.draft(0, added, sc.dealt(added, 0, 5000)).refuse(20 * sec)
	}},
	{"working_nations_grant", "a newcomer never answers", "answered no order", func(sc *scene) {
		sc.admit()
		sc.order(newcomer, 0, 0, 40*sec).fails(0).vanishes()
	}},
	{"grants_run", "nothing runs on a new satellite", "did not run", func(sc *scene) {
		sc.launch(0, 1, 2)
		sc.order(0, added, sc.dealt(added, 0, 4000), 20*sec).becomes(record.Expired, "missed")
	}},
	{"revocations_hold", "two of four revoke", "2 nations were told", func(sc *scene) {
		sc.admit()
		sc.revoke(1, 30*sec)
	}},
}

var withinChanges = map[string]func(*scene){
	"a new satellite runs an order": func(sc *scene) {
		sc.launch(0, 1, 2)
		sc.export()
		sc.order(0, added, sc.dealt(added, 0, 4000), 20*sec).run()
	},
	"a cut-off nation turns down a satellite that it has not heard of": func(sc *scene) {
		sc.cut(0, 5*sec, 101*sec)
		sc.launch(1, 2)
		sc.draft(0, added, sc.dealt(added, 0, 5000)).refuse(40 * sec)
	},
	"a cut-off nation grants on a retired satellite, which runs it": func(sc *scene) {
		sc.cut(0, 5*sec, 101*sec)
		sc.retire(1, 2)
		sc.own(4000, 40*sec).run()
	},
	"a retired satellite never answers for an order": func(sc *scene) {
		sc.retire(0, 1, 2)
		sc.own(2000, sec).logs(onboard.Loaded, "", 9*sec).becomes(record.Expired, "no_record")
	},
	"two of three revoke before a fourth is admitted": func(sc *scene) {
		sc.revoke(1, 5*sec)
		sc.admit()
	},
	"a replica is back at once though its sibling is dead": func(sc *scene) { sc.restartBesideTheDead(22 * sec) },
	"a cut holds an amendment up": func(sc *scene) {
		sc.cut(0, 5*sec, 60*sec)
		sc.retire()
		sc.Changes[0].Done = 62 * sec
		sc.Changes[0].Heard = slices.Repeat([]record.Hearing{{At: 62 * sec}}, 3)
		sc.Changes[0].Heard[1].Nation, sc.Changes[0].Heard[2].Nation = 1, 2
	},
}
