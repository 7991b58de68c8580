package console_test

import "testing"

func TestTheRosterPageChangesAStation(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "(window.confirm = () => true, location.hash = 'roster')")
	b.see(t, ".members form", "Change")
	b.click(t, ".members form button")
	b.see(t, ".members .wrong", "a key or an address")
	b.click(t, ".members td button")
	b.see(t, ".changes td", "station 0 is removed")
	b.eval(t, "import('./live.js').then(({ stationOf }) => new Promise(gone => setInterval(() => stationOf(0) || gone(), 50)))")
	b.expect(t, "import('./live.js').then(({ stationOf }) => stationOf(1).station)", "1")
}
