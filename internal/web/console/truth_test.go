package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// losing makes the requests fail whose method and path match window.lose, as if the replica were down.
const losing = `(real => window.fetch = (path, options) =>
	window.lose?.test(options.method + ' ' + path) ? Promise.reject(new Error('it is lost')) : real(path, options))(fetch)`

// set changes a control as a user would, after unfolding it if need be.
func (b tab) set(t *testing.T, name, value string) {
	t.Helper()
	b.see(t, fmt.Sprintf("main:has([name=%s])", name), "")
	b.eval(t, fmt.Sprintf("document.querySelector('details:has([name=%s])')?.setAttribute('open', '')", name))
	b.see(t, fmt.Sprintf("[name=%s]", name), "")
	b.eval(t, fmt.Sprintf(`(e => { e.value = %q; e.dispatchEvent(new Event('change', { bubbles: true })); })(document.querySelector('[name=%s]'))`, value, name))
}

func TestASecondPressOrdersNoSecondImage(t *testing.T) {
	b := signedIn(t)
	const saved = "import('./api.js').then(api => api.list('orders')).then(orders => orders.length)"
	b.eval(t, "location.hash = 'map?lon=15&lat=82'")
	b.set(t, "acknowledge", "in_turn")
	b.set(t, "duration_s", "1")
	b.eval(t, losing)
	b.eval(t, "window.confirm = () => false, window.lose = /^POST/")
	b.press(t, "tr.own button", kb.Enter)
	b.see(t, ".outbox", "Trying again")
	b.press(t, "tr.own button", kb.Enter)
	b.eval(t, "window.lose = null")
	b.see(t, "aside:not(:has(.outbox p)) .verdict", "")
	b.press(t, "tr.own button", kb.Enter)
	b.see(t, "aside:not(:has(.outbox p)) .verdict", "")
	b.expect(t, saved, "1")

	t.Run("and a reload drops none", func(t *testing.T) {
		b.eval(t, "window.lose = /^POST/")
		b.press(t, "tr.own ~ tr.own button", kb.Enter)
		b.see(t, ".outbox", "Trying again")
		b.do(t, chromedp.Reload())
		b.see(t, ".latest tr + tr .id", "console-")
		b.expect(t, saved, "2")
	})
	b.expect(t, "trouble", "")
}

func TestNoPageStatesWhatItsReplicaHasNotSaid(t *testing.T) {
	b := signedIn(t)
	const cantTell = "Can’t tell"
	b.eval(t, losing)
	step := func(name, page string, run func(*testing.T)) {
		t.Run(name, func(t *testing.T) {
			b.eval(t, fmt.Sprintf("new Promise(opened => { window.lose = null; onhashchange = opened; location.hash = %q; })", page))
			run(t)
			b.expect(t, "trouble", "")
		})
	}
	step("a search", "map?lon=15&lat=82", func(t *testing.T) {
		b.set(t, "lat", "81.91273")
		b.expect(t, "document.querySelector('[name=lat]').value", "81.91273")
		b.see(t, "tr.own button", "Order")
		b.eval(t, `(real => window.fetch = async (path, options) => /^\/v1\/opportunities.*energy_j=1&/.test(path)
			? Response.json({ detail: 'energy_j: an image costs more', code: 'invalid' }, { status: 422 }) : real(path, options))(fetch)`)
		b.set(t, "energy_j", "1")
		b.see(t, "#opportunities:not(:has(button)) .wrong", "nergy")
		b.set(t, "energy_j", "")
		b.set(t, "duration_s", "")
		b.see(t, "#opportunities .wrong", "Seconds")
	})
	step("a cancellation that fails", "map?lon=15&lat=82", func(t *testing.T) {
		b.press(t, "tr.own button", kb.Enter)
		b.see(t, ".order header", "Cancel order")
		b.eval(t, "window.lose = /orders/")
		b.press(t, ".order header button", kb.Enter)
		b.see(t, ".order .wrong", "does not answer")
	})
	step("another satellite", "satellite?satellite=0", func(t *testing.T) {
		b.see(t, ".timeline .holder", "Corvany")
		b.eval(t, "window.lose = /quota/")
		b.set(t, "satellite", "1")
		b.see(t, ".timeline:not(:has(.holder))", cantTell)
	})
	step("no such satellite", "satellite?satellite=99", func(t *testing.T) { b.see(t, ".timeline", "no satellite 99") })
	step("passes", "passes", func(t *testing.T) {
		b.eval(t, "window.lose = /passes/")
		b.set(t, "satellite", "1")
		b.see(t, ".coming", cantTell)
		b.expect(t, "document.querySelector('.under-way .readout').textContent", "")
	})
	step("digits in a box", "fleet", func(t *testing.T) {
		b.press(t, "textarea", "1 25544U")
		b.expect(t, "location.hash", "#fleet")
	})
	step("two blackouts", "flight", func(t *testing.T) {
		b.eval(t, "import('./api.js').then(async api => { for (const reason of ['fault', 'raise']) await api.post('satellites/0/close', { reason }); })")
		b.press(t, ".closures tr:has([title=raise]) button", kb.Enter)
		b.see(t, ".closures:not(:has([title=raise])) td.rest", "fault")
	})
	step("an added satellite", "accord", func(t *testing.T) {
		b.eval(t, "import('./live.js').then(({ live }) => { live.satellites.pop(); setInterval(() => document.body.dataset.fleet = live.satellites.length, 100); })")
		b.see(t, "body[data-fleet='12']", "")
	})
	step("a replica that is silent", "orders", func(t *testing.T) {
		b.eval(t, "window.lose = /./")
		b.see(t, ".alarm", "Not live")
		b.see(t, ".list header", "not live")
		b.expect(t, "document.querySelector('.lamps .direct')", "null")
	})
}

func TestAPageSaysWhenItsListMayBeIncomplete(t *testing.T) {
	b := signedIn(t)
	b.eval(t, `(real => window.fetch = async (path, options) => !path.startsWith('/v1/' + window.marked + '?') ? real(path, options) :
		real(path, options).then(r => r.ok ? r.json().then(page => Response.json({ ...page, incomplete: 'doubt about ' + marked })) : r))(fetch)`)
	for _, page := range [][2]string{{"accord", "loans"}, {"passes", "passes"}, {"satellite", "orders"}, {"roster", "rosters"}, {"satellite", "passes"}} {
		b.eval(t, "(window.marked = '"+page[1]+"', location.hash = '"+page[0]+"')")
		b.see(t, "main", "may be incomplete: doubt about "+page[1])
	}
}
