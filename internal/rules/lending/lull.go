package lending

import "math"

const (
	// Unless the satellite runs short, a rehearsal holds until its orders, or its span, have moved on by one part in lullParts.
	lullParts = 16
	// If any order lacked quota or needed a loan, in it or since, it holds no longer than briefLullS, which is well within imminentS.
	briefLullS = 5
)

// A lull is a time in which a satellite's forecast is not worked out again, since it would come out much the same.
// A large nation has thousands of satellites to forecast, and orders wait meanwhile. The zero lull is over.
type lull struct {
	from, forS int64
	orders     int // that may yet come
	lenders    Nations
}

func newLull(now, withinS int64, expected int, lenders Nations, lacking bool) lull {
	l := lull{from: now, forS: withinS / lullParts, orders: max(expected/lullParts, 1), lenders: lenders}
	if withinS == aheadS { // the other forecast watches the orders, and ends this lull if they run short
		l.orders = math.MaxInt
	}
	if lacking {
		l.forS = briefLullS
	}
	return l
}

func (l *lull) lasts(now int64, lenders Nations) bool {
	return l.orders > 0 && l.from <= now && now < l.from+l.forS && lenders == l.lenders
}

// observe counts an order that has come.
func (l *lull) observe(short bool) {
	if l.orders--; short {
		l.forS = min(l.forS, briefLullS)
	}
}

// lullOf returns a satellite's lull, for the forecast of soonS or that of aheadS.
func (m *Memory) lullOf(satellite int, withinS int64) *lull {
	if withinS == soonS {
		return &m.lulls[satellite][0]
	}
	return &m.lulls[satellite][1]
}
