package console_test

import "testing"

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
	const press = "(f => { f.path.value = 'satellites/3'; f.requestSubmit(); })(document.querySelector('.closures form'))"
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

	b.eval(t, "(f => { f.reason.value = 'other'; f.requestSubmit(); f.reason.value = ''; })(document.querySelector('.closures form'))")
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
