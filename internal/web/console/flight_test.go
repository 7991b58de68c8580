package console_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
)

func TestABlackoutIsAskedAboutWithItsSpanAndCostAndShowsOnItsSatellite(t *testing.T) {
	b, accord := signedInTo(t, up)
	from := accord.Charter.Start.Add(30 * time.Hour)
	for id, order := range map[string]struct{ nation, afterH int }{"before": {0, -3}, "ours": {0, 0}, "theirs": {1, 0}, "theirs-too": {2, 1}, "after": {2, 3}} {
		start := from.Add(time.Duration(order.afterH) * time.Hour)
		_, err := launchtest.Client(t, accord, order.nation).Submit(t.Context(), client.Request{ID: id, Satellite: new(3), NotBefore: start, Acknowledge: client.InTurn})
		check(t, err)
	}
	b.eval(t, `import('./api.js').then(async ({ get, pause }) => {
		const isWhole = ({ items, unheard }) => items.length === 3 && !unheard?.length;
		while (!await get('claims', { satellite: 3 }).then(isWhole, () => false)) await pause(100);
	})`)
	b.eval(t, "(window.confirm = question => !(document.body.dataset.asked = question).includes('no end'), location.hash = 'flight')")
	b.see(t, ".closures select", "Aldmark-1")
	b.set(t, "path", "satellites/3")
	b.set(t, "start", from.Format("2006-01-02T15:04"))
	b.set(t, "reason", "burn")
	b.click(t, ".closures form button")
	b.see(t, "body[data-asked*='with no end? That costs 1 order of ours and 3 of']", "")
	b.set(t, "hours", "2")
	b.press(t, ".closures form button", kb.Enter)
	b.see(t, ".closures .outcome", "Announced")
	span := from.Format("from 01-02 15:04:05") + from.Add(2*time.Hour).Format(" until 01-02 15:04:05")
	b.see(t, "body[data-asked^='Close imager-3 "+span+"? That costs 1 order of ours and 2 of our partners’']", "")

	b.eval(t, "location.hash = 'satellite?satellite=3&from=' + Date.parse('"+from.Format(time.RFC3339)+"') / 1000")
	b.see(t, ".timeline:has(rect.blackout)", "Aldmark has closed it "+span+": burn.")
	b.set(t, "satellite", "2")
	b.see(t, ".timeline:not(:has(rect.blackout, .blackouts p)) .holder", "Corvany")
	b.expect(t, "trouble", "")
}

func TestTheFlightPageClosesOpensAndLoads(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "(window.confirm = () => true, location.hash = 'flight')")
	b.see(t, ".closures select", "Aldmark-1")
	b.eval(t, "(f => { f.path.value = 'satellites/3'; f.reason.value = '<b>burn</b>' })(document.querySelector('.closures form'))")
	b.click(t, ".closures form button")
	b.see(t, ".closures td", "<b>burn</b>")
	b.click(t, ".closures td button")
	b.see(t, ".closures td", "No satellite or station is closed")

	b.eval(t, `(files => {
		files.items.add(new File(['half of a TLE'], 'fleet.tle'));
		document.querySelector('.orbits form').file.files = files.files;
	})(new DataTransfer())`)
	b.click(t, ".orbits form button")
	b.see(t, ".orbits .wrong", "ends in the middle of a TLE")
}

func TestASecondPressOfAnnounceIsTheSameWrite(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "(window.confirm = () => true, window.sent = [], location.hash = 'flight')")
	b.see(t, ".closures select", "Aldmark-1")
	b.eval(t, `(real => window.fetch = (path, options) => options.method !== 'POST' ? real(path, options) :
		(sent.push(options.headers['Boreal-Write-Id'] + options.body), Promise.reject(new Error('the answer is lost'))))(fetch)`)
	// A press is over once it has been sent, which follows a count of the orders at stake.
	b.eval(t, `window.pressWith = reason => new Promise(over => {
		const f = document.querySelector('.closures form'), before = sent.length;
		[f.path.value, f.reason.value] = ['satellites/3', reason];
		f.requestSubmit();
		setInterval(() => sent.length > before && over(), 20);
	})`)
	const press = "pressWith('')"
	b.eval(t, press)
	b.see(t, ".closures .wrong", "does not answer")
	// The trial's clock stands still, so the page is told of a later time.
	b.eval(t, `(real => window.fetch = (path, options) => !path.startsWith('/v1/status') ? real(path, options) :
		real(path, options).then(r => r.json()).then(status => Response.json({ ...status, mission_time: new Date(Date.parse(status.mission_time) + 60000) })))(fetch)`)
	b.eval(t, `import('./live.js').then(async ({ now }) => {
		while (now() < Date.parse(sent[0].match(/"start":"(.*?)"/)[1]) / 1000 + 2) await new Promise(wake => setTimeout(wake, 20));
	})`)
	b.eval(t, press)
	b.expect(t, "sent.length + ' presses, ' + new Set(sent).size + ' write'", "2 presses, 1 write")

	b.eval(t, "pressWith('other')")
	b.eval(t, press)
	b.expect(t, "sent.length + ' presses, ' + new Set(sent).size + ' writes'", "4 presses, 2 writes")

	// An hour later, "now" is another time.
	b.eval(t, `(real => window.fetch = (path, options) => !path.startsWith('/v1/status') ? real(path, options) :
		real(path, options).then(r => r.json()).then(status => Response.json({ ...status, mission_time: new Date(Date.parse(status.mission_time) + 3600000) })))(fetch)`)
	b.eval(t, `import('./live.js').then(async ({ now }) => {
		while (now() < Date.parse(sent[0].match(/"start":"(.*?)"/)[1]) / 1000 + 3000) await new Promise(wake => setTimeout(wake, 20));
	})`)
	b.eval(t, press)
	b.expect(t, "sent.length + ' presses, ' + new Set(sent).size + ' writes'", "5 presses, 3 writes")
}

func TestASecondPressStandsThoughAnotherDeskUndidTheFirst(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "(window.confirm = () => true, location.hash = 'flight')")
	b.see(t, ".closures select", "Aldmark-1")
	b.eval(t, `(real => {
		window.otherDesk = (verb, body) => real('/v1/satellites/3/' + verb, { method: 'POST', body, headers: { Authorization: 'Bearer ' + sessionStorage.token, 'Content-Type': 'application/json' } }).then(r => r.status);
		window.fetch = (path, options) => real(path, options).then(answer => {
			if (options.method !== 'POST' || !window.loseNext) return answer;
			window.loseNext = false;
			window.closing ??= options.body;
			throw new Error('the answer is lost');
		});
	})(fetch)`)
	const blackouts = "import('./api.js').then(({ list }) => list('blackouts')).then(all => all.length)"
	const announce = "(f => { f.path.value = 'satellites/3'; f.start.value = '2100-01-01T00:00'; f.reason.value = 'burn'; f.requestSubmit(); })(document.querySelector('.closures form'))"
	b.eval(t, "window.loseNext = true")
	b.eval(t, announce)
	b.see(t, ".closures .wrong", "does not answer")
	b.expect(t, "otherDesk('open', '{}')", "200")
	b.eval(t, announce)
	b.see(t, ".closures .outcome", "Announced")
	b.expect(t, blackouts, "1")

	b.see(t, ".closures td", "burn")
	b.eval(t, "(window.loseNext = true, window.lift = document.querySelector('.closures td button').onclick, lift())")
	b.see(t, ".closures .wrong", "does not answer")
	b.expect(t, "otherDesk('close', closing)", "200")
	b.eval(t, "lift()")
	b.see(t, ".closures .outcome", "Lifted")
	b.expect(t, blackouts, "0")

	// If nobody has undone the first press, the second doubles nothing.
	b.eval(t, "window.loseNext = true")
	b.eval(t, announce)
	b.see(t, ".closures .wrong", "does not answer")
	b.eval(t, announce)
	b.see(t, ".closures .outcome", "Announced")
	b.expect(t, blackouts, "1")
}

func TestASecondPressOfLoadStandsThoughTheFirstWasReplaced(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "(window.sent = [], location.hash = 'flight')")
	b.see(t, ".orbits form", "Load")
	b.eval(t, `(real => window.fetch = async (path, options) => {
		if (options.method !== 'POST') return real(path, options);
		if (sent.push(options.headers['Boreal-Write-Id']) === 1) throw new Error('the answer is lost');
		return sent.at(-1) === sent[0] ? Response.json({ code: 'already_done', detail: 'done' }, { status: 409 }) : Response.json({ results: [{ outcome: 'published' }] });
	})(fetch)`)
	b.eval(t, `(files => {
		files.items.add(new File(['elements'], 'fleet.tle'));
		document.querySelector('.orbits form').file.files = files.files;
	})(new DataTransfer())`)
	b.click(t, ".orbits form button")
	b.see(t, ".orbits .wrong", "does not answer")
	b.click(t, ".orbits form button")
	b.see(t, ".orbits .outcome", "1 published")
	b.expect(t, "sent.map(id => id === sent[0]).join()", "true,true,false")
}
