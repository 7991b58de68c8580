package console_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"
)

func TestTheDeskSaysOnlyWhatIsTrue(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'map?lon=15&lat=82'")
	b.see(t, "#opportunities .more", "These are the first 40.")
	// Orders wait for window.gate, and are lost while window.down. The status is laid over with window.seeming.
	b.eval(t, `(real => window.fetch = async (path, options) => {
		if (path.startsWith('/v1/status')) return Response.json({ ...await (await real(path, options)).json(), ...window.seeming });
		if (path === '/v1/orders' && (await window.gate, window.down)) throw new Error('it is lost');
		return real(path, options);
	})(fetch)`)
	const saved = "import('./api.js').then(api => api.list('orders'))"

	t.Run("a search says where it ends, and can go on", func(t *testing.T) {
		b.press(t, ".more button", kb.Enter)
		b.see(t, ".more", "These are the first 80.")
		b.set(t, "duration_s", "900")
		b.see(t, "#opportunities", "s at a time as far as orders reach. Ask for fewer seconds.")
	})

	t.Run("a row orders its own satellite, with the energy of its duration", func(t *testing.T) {
		b.set(t, "acknowledge", "in_turn")
		b.set(t, "duration_s", "2")
		b.press(t, "tr.own button", kb.Enter)
		b.see(t, ".facts", "400 J, 200 MB")
		b.see(t, ".facts", b.eval(t, "document.activeElement.closest('tr').querySelector('a').textContent"))
	})

	t.Run("orders on their way hide the last answer, and none is dropped", func(t *testing.T) {
		b.eval(t, "void (window.gate = new Promise(open => window.release = open))")
		b.press(t, "tr.own button", kb.Enter)
		b.press(t, "tr.own ~ tr.own button", kb.Enter)
		b.see(t, ".outbox p + p", "Sending…")
		b.expect(t, "document.querySelector('.verdict')", "null")
		b.eval(t, "release()")
		b.see(t, "aside:not(:has(.outbox p)) .verdict", "")
		b.expect(t, saved+".then(orders => orders.length)", "3")
	})

	t.Run("a doubt ends when the nation answers again", func(t *testing.T) {
		b.eval(t, "window.down = true")
		b.press(t, "tr.own button", kb.Enter)
		b.see(t, ".outbox", "may have been saved all the same. Trying again")
		b.eval(t, "window.down = false")
		b.see(t, "aside:not(:has(.outbox p)) .verdict", "")
		b.expect(t, saved+".then(orders => orders.length)", "4")
	})

	t.Run("an order says whether it ran on time, and a no for now can be tried again", func(t *testing.T) {
		b.eval(t, `(real => window.fetch = async (path, options) => path.startsWith('/v1/orders/')
			? Response.json({ ...await (await real(path, options)).json(), ...window.ending })
			: real(path, options).then(r => (path === '/v1/orders' && (document.body.dataset.sent = [JSON.parse(options.body).attempt, r.ok]), r)))(fetch)`)
		b.eval(t, "window.ending = { state: 'executed', reason: 'off_time', ran: 'yes' }")
		b.see(t, ".verdict .doubt", "off time")
		b.see(t, ".facts", "Ranyes")
		b.eval(t, "window.ending = { state: 'refused', retryable: true }")
		b.press(t, ".again", kb.Enter)
		b.see(t, "body[data-sent='1,true']", "") // the node took it for the same order
	})

	t.Run("tomorrow can be booked, and Back finds the form as it was left", func(t *testing.T) {
		b.eval(t, "window.ending = null")
		tomorrow := b.eval(t, "import('./live.js').then(({ now, stamp }) => stamp(now() + 86400).slice(0, 10))")
		b.set(t, "not_before", tomorrow+"T10:00")
		b.set(t, "not_after", tomorrow+"T20:00")
		b.see(t, "#opportunities tr:first-child .time", tomorrow[5:]+" 1")
		b.see(t, "#opportunities .more", "There are no more in those times")
		b.press(t, "tr.own button", kb.Enter)
		b.see(t, ".facts", "Window"+tomorrow[5:]+" 1")
		b.press(t, "main", "3")
		b.see(t, ".list", "")
		b.eval(t, "history.back()")
		b.see(t, ".lane", "Later orders can still run before it.")
		b.expect(t, "['not_before', 'duration_s'].map(name => document.forms[0].elements[name].value)", tomorrow+"T10:00,2")
		b.expect(t, "document.documentElement.scrollWidth <= 1280 && document.getElementById('top').clientHeight < 60", "true")
	})

	t.Run("no cancellation is offered once the window has opened", func(t *testing.T) {
		b.see(t, ".order header", "Cancel order")
		b.eval(t, "window.ending = { state: 'on_board', window: { start: '2020-01-01T00:00:00Z' } }")
		b.see(t, "[data-state=on_board]", "")
		b.expect(t, "document.querySelector('.order header').textContent.includes('Cancel')", "false")
	})

	t.Run("alarms name what is down, and promise no run without a station", func(t *testing.T) {
		b.eval(t, "window.seeming = { raft: { replicas: 3, down: [2] }, stations_down: [0], silent_satellites: [1] }")
		b.see(t, ".alarm", "Replica 2 can’t be counted on. One more failure stops the nation.")
		b.see(t, ".alarm", "Our own Aldmark-1 can’t be reached.")
		b.see(t, ".alarm", "did not answer in the last passes")
		b.eval(t, "window.seeming = { stations_reached: 0 }")
		b.press(t, "#lab-cut", kb.Enter)
		b.see(t, ".alarm.grave", "Cut off")
		b.see(t, ".alarm.grave", "No station can be reached")
		b.expect(t, "document.getElementById('alarms').textContent.includes('and run')", "false")
	})

	t.Run("a replica that falls silent names the others", func(t *testing.T) {
		b.eval(t, "void (window.fetch = () => Promise.reject(new Error('it is down')))")
		b.see(t, ".alarm", "Not live")
		b.expect(t, "import('./live.js').then(({ live }) => live.replicas.push({ ...live.replicas[0], api: 'sibling.test:1' }) && live.replicas[0].api === location.host)", "true")
		b.see(t, ".alarm a[href='//sibling.test:1/console/']", "")
	})
	b.expect(t, "trouble", "")
}

func TestBackFindsASetAsItWasLeft(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'map?lon=15&lat=82'")
	b.press(t, "tr.own .add button", kb.Enter)
	b.see(t, ".set", "Order all or none")
	gathered := b.eval(t, "document.querySelector('.set b').textContent")
	b.press(t, "tr.own a", kb.Enter)
	b.see(t, ".timeline", "")
	b.eval(t, "history.back()")
	b.see(t, ".set b", gathered)
	b.expect(t, "trouble", "")
}

func TestTheDeskHearsTheFormsWordsAndNotTheAPIs(t *testing.T) {
	b := signedIn(t)
	b.eval(t, `Promise.all([import('./api.js'), import('./live.js')]).then(async ([{ post }, { now, stamp }]) => {
		await post('orders', { id: 'far', satellite: 1, not_before: stamp(now() + 50 * 3600) });
		await post('orders', { id: 'near', satellite: 1, not_after: stamp(now() + 24 * 3600) });
	})`)
	b.eval(t, "location.hash = 'map?order=near'")
	b.see(t, "[data-state=refused]", "“Until”")
	b.expect(t, `document.querySelector('.verdict').textContent.match(/\w_\w|new id|\dT\d/)`, "null")

	b.eval(t, `(real => window.fetch = async (path, options) => path.startsWith('/v1/opportunities')
		? real(path.replace(/duration_s=\d+/, 'duration_s=1&min_sun_deg=95'), options) : real(path, options))(fetch)`)
	b.press(t, "#find", "82 N 15 E"+kb.Enter)
	b.see(t, "#opportunities .wrong", "“Least sun”")
	b.expect(t, "trouble", "")
}
