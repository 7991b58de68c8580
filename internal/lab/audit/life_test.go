package audit

import (
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
)

// recover has nation 0 take a backup at 10 s and lose its disks at 20 s. Its partners sign from 30 s, and its new life has begun by 32 s.
func (sc *scene) recover() *record.Life {
	sc.Lives = append(sc.Lives, record.Life{
		BackupAt: 10 * sec, LostAt: 20 * sec, Proposed: 30 * sec, BegunBy: 32 * sec, Mandate: 2, FirstSerial: charter.NumbersPerKey + 1,
	})
	return &sc.Lives[len(sc.Lives)-1]
}

// reborn drafts an order of the new life's for its own seconds on satellite 0.
func (sc *scene) reborn(from int64) *actor {
	return sc.draft(0, 0, sc.dealt(0, 0, from)).with(func(a *actor) {
		a.Serial, a.Mandate = a.Serial+charter.NumbersPerKey, 2
	})
}

func (sc *scene) fence() {
	sc.log(0, 40*sec, onboard.Entry{Event: onboard.MandateGranted, Nation: 0, Mandate: 2})
}

var amidNewLives = []violation{
	{"new_lives_hold", "a nation never comes back", "never began a new life", func(sc *scene) { sc.recover().BegunBy = 0 }},
	{"new_lives_hold", "a restored ledger starts out granting", "before any partner had signed", func(sc *scene) {
		sc.recover()
		sc.own(9000, 25*sec)
	}},
	{"new_lives_hold", "an order of the backup vanishes", "does not list it", func(sc *scene) {
		sc.recover()
		sc.own(9000, 5*sec).vanishes()
	}},
	{"new_lives_hold", "an order of the backup is said to have run", "did not run so", func(sc *scene) {
		sc.recover()
		sc.own(2000, 5*sec).becomes(record.Executed, "")
	}},
	{"new_lives_hold", "an order of the backup is said not to have run", "but ran", func(sc *scene) {
		sc.recover()
		sc.own(2000, 5*sec).run().becomes(record.Expired, "revoked")
	}},
	{"new_lives_hold", "an order of the backup never ends", "could have been ended", func(sc *scene) {
		sc.recover()
		sc.own(1000, 5*sec)
	}},
	{"new_lives_hold", "a satellite obeys a former life", "after its satellite had learned", func(sc *scene) {
		sc.recover()
		sc.fence()
		sc.own(4000, 15*sec).run().vanishes()
	}},
	{"new_lives_hold", "a new life grants seconds in which a lost order runs", "overlaps order", func(sc *scene) {
		sc.recover()
		sc.own(4000, 15*sec).run().vanishes()
		sc.reborn(4000).submit(35 * sec)
	}},
	{"no_overlap", "a new life grants seconds twice", "overlap", func(sc *scene) {
		sc.recover()
		sc.reborn(9000).submit(35 * sec)
		sc.reborn(9000).submit(36 * sec)
	}},
}

var withinNewLives = map[string]func(*scene){
	"a lost order runs before its satellite has heard": func(sc *scene) {
		sc.recover()
		sc.own(1500, 15*sec).run().vanishes()
		sc.fence()
	},
	"a new life grants the seconds of a backup's order that was revoked": func(sc *scene) {
		sc.recover()
		sc.fence()
		sc.own(9000, 5*sec).becomes(record.Expired, "revoked")
		sc.reborn(9000).submit(45 * sec)
	},
	"an old site grants in vain": func(sc *scene) {
		sc.recover().OldSiteTo = 60 * sec
		sc.own(9000, 25*sec).vanishes()
	},
}
