package audit

import (
	"net/http"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

func TestOnlyAnUnansweredRequestExplainsARunThatTheListLacks(t *testing.T) {
	send := func(sc *scene, status int, loaded time.Duration) *actor {
		a := sc.own(9000, 99*sec).fails(status).logs(onboard.Loaded, "", loaded).run()
		a.vanishes()
		return a
	}
	for _, c := range []struct {
		name   string
		blamed bool
		play   func(*scene)
	}{
		{"it was taken in after the list", false, func(sc *scene) { send(sc, 0, 110*sec) }},
		{"it was on board before the list", true, func(sc *scene) { send(sc, 0, 100*sec) }},
		{"it was rejected", true, func(sc *scene) { send(sc, http.StatusBadRequest, 110*sec) }},
		{"the request was for something else", true, func(sc *scene) { send(sc, 0, 110*sec).request.DurationS++ }},
		{"the list has a later order", true, func(sc *scene) {
			send(sc, 0, 110*sec)
			sc.own(20000, 99*sec)
		}},
	} {
		sc := newScene(t)
		c.play(sc)
		if blamed := sc.blames(t, "endings_are_true", "has no order with serial"); blamed != c.blamed {
			t.Errorf("%s: blamed is %v", c.name, blamed)
		}
	}
}

func TestOnlyAnUnansweredCancellationExplainsTwoOpenOrdersInOneWindow(t *testing.T) {
	cancel := func(a *actor) *actor { return a.exchange(record.Cancel, 99*sec).fails(0) }
	for _, c := range []struct {
		name             string
		first            func(*actor) *actor
		answered, blamed bool // of the second
	}{
		{"it may have been cancelled between two pages", cancel, false, false},
		{"nobody cancelled it", func(a *actor) *actor { return a }, false, true},
		{"the second was granted before the list", cancel, true, true},
		{"its satellite still has it", func(a *actor) *actor { return cancel(a).logs(onboard.Loaded, "", 20*sec) }, false, true},
	} {
		sc := newScene(t)
		c.first(sc.own(9000, sec))
		if second := sc.own(9000, 100*sec); !c.answered {
			second.fails(0)
		}
		if blamed := sc.blames(t, "no_overlap", "overlaps"); blamed != c.blamed {
			t.Errorf("%s: blamed is %v", c.name, blamed)
		}
	}
}
