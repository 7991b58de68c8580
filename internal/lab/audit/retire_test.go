package audit

import (
	"time"

	"accord.example/boreal/internal/lab/record"
)

var plantedRetirements = []violation{
	{"retirements_hold", "a grant beyond a known retirement", "had heard", func(sc *scene) {
		a := sc.own(2000, 5*sec)
		sc.Retirements = []record.Retirement{{At: a.End() - 1, Heard: map[int]time.Duration{a.Nation: 4 * sec}}}
	}},
	{"retirements_hold", "a window before the retirement is withdrawn", "nobody proposed", func(sc *scene) {
		sc.Retirements = []record.Retirement{{At: sc.own(2000, sec).becomes(record.Expired, "retired").End()}}
	}},
}
