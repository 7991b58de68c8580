package audit

import (
	"testing"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/world/charter"
)

// give has nation 0 give nation 1 all of satellite 0 from the third hour on, at 10 s. It returns a second that so changes hands.
func (sc *scene) give(heardBy ...int) (given int64) {
	given = sc.dealt(0, 0, 9000)
	sc.amend(record.Change{Do: record.GiveShare, Nation: new(0)}, 10*sec, func(next *charter.Charter) {
		if err := next.AddGift(charter.Gift{Giver: 0, Receiver: 1, Percent: 100, Satellites: []int{0}, FromHour: given / 3600}); err != nil {
			panic(err)
		}
	}, heardBy...)
	return given
}

func costing(energyJ int64) func(*actor) { return func(a *actor) { a.EnergyJ = energyJ } }

var amidGifts = []violation{
	{"shares_are_given", "a share moves that its holder never gave", "never proposed", func(sc *scene) {
		sc.give(0, 1, 2)
		sc.Changes[0].Nation = new(2)
	}},
	{"shares_are_given", "a receiver takes the seconds too soon", "before nation 0 proposed", func(sc *scene) { sc.order(1, 0, sc.give(0, 1, 2), 5*sec) }},
	{"shares_are_given", "a receiver takes the energy too soon", "before its gift", func(sc *scene) {
		own := sc.dealt(0, 1, 9000)
		sc.give(0, 1, 2)
		sc.draft(1, 0, own).with(costing(84_001)).submit(5 * sec)
	}},
	{"within_quota", "a giver grants what it has given", "was dealt to nation 1", func(sc *scene) { sc.order(0, 0, sc.give(0, 1, 2), 20*sec) }},
	{"within_quota", "a giver gives what it has granted", "was dealt to nation 1", func(sc *scene) { sc.order(0, 0, sc.give(0, 1, 2), 5*sec) }},
	{"within_quota", "a receiver spends more than both shares", "held at most", func(sc *scene) {
		sc.draft(1, 0, sc.give(0, 1, 2)).with(costing(168_001)).submit(20 * sec)
	}},
	{"transfers_are_whole", "a giver still holds its share", "which is nation 1's", func(sc *scene) {
		sc.Holdings = []record.Holding{sc.holding(0, sc.dealt(0, 0, 9000))}
		sc.give(0, 1, 2)
	}},
	{"transfers_are_whole", "a giver lends what it has given", "did not hold", func(sc *scene) { sc.lend(0, 2, sc.give(0, 1, 2), 1, 0) }},
	{"working_nations_grant", "a receiver refuses its new share", "fitted its nation's own quota", func(sc *scene) {
		sc.draft(1, 0, sc.give(0, 1, 2)).refuse(20 * sec)
	}},
	{"cut_off_keeps_granting", "a receiver that has not heard refuses its old share", "fitted its nation's own quota", func(sc *scene) {
		sc.cut(1, 5*sec, 101*sec)
		own := sc.dealt(0, 1, 9000)
		sc.give(0, 2)
		sc.draft(1, 0, own).refuse(40 * sec)
	}},
}

var withinGifts = map[string]func(*scene){
	"a receiver spends both shares": func(sc *scene) { sc.draft(1, 0, sc.give(0, 1, 2)).with(costing(168_000)).submit(20 * sec) },
	"a giver had an order there, and cancelled it first": func(sc *scene) {
		sc.order(0, 0, sc.give(0, 1, 2), 2*sec).cancel(4 * sec)
	},
	"a receiver that has not heard holds only its old share": func(sc *scene) {
		sc.cut(1, 5*sec, 101*sec)
		sc.Holdings = []record.Holding{sc.holding(1, sc.dealt(0, 1, 9000))}
		sc.draft(1, 0, sc.give(0, 2)).with(costing(100_000)).refuse(40 * sec)
	},
}

func TestAShareThatWasGivenIsNotBorrowed(t *testing.T) {
	sc := newScene(t)
	given := sc.give(0, 1, 2)
	sc.draft(1, 0, given).with(costing(100_000)).submit(20 * sec)
	sc.lend(1, 0, given+4, 1, 800)
	sc.order(0, 0, given+4, 30*sec)
	fates := sc.audit(t).Fates
	if receiver, giver := fates[len(fates)-2], fates[len(fates)-1]; receiver.Class == Borrowed || giver.Class != Borrowed {
		t.Errorf("the receiver's grant is %v, and the giver's %v", receiver.Class, giver.Class)
	}
}
