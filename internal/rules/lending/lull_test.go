package lending_test

import (
	"testing"

	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/rules/mirror"
)

type countingMirror struct {
	lending.Mirror
	reads *int
}

func (m countingMirror) Used(nation, satellite int, hour int64) mirror.Use {
	*m.reads++
	return m.Mirror.Used(nation, satellite, hour)
}

func TestAForecastThatFoundNothingIsRepeatedOnlyOnceItMayHaveChanged(t *testing.T) {
	a, reads := newAccord(t), 0
	rehearses := func() bool {
		view, before := a.Nations[0].View, reads
		if view.Mirror = (countingMirror{view.Mirror, &reads}); view.RunsShort(a.Slot.Satellite, a.present()) {
			t.Fatal("it asks for what it has")
		}
		return reads > before
	}
	for range 8 {
		a.Submit(0, a.Request(1, 1))
		a.Wait(60)
	}
	for _, step := range []struct {
		name string
		do   func()
		want bool
	}{
		{"at first", func() {}, true},
		{"15 s later", func() { a.Wait(15) }, false},
		{"30 s later", func() { a.Wait(15) }, true},
		{"at once", func() {}, false},
		{"after an order", func() { a.Submit(0, a.Request(1, 1)) }, true},
	} {
		if step.do(); rehearses() != step.want {
			t.Errorf("%s, that it is worked out is %t", step.name, !step.want)
		}
	}
}
