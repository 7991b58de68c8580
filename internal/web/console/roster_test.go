package console_test

import "testing"

func TestTheRosterPageChangesAStation(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "(window.confirm = () => true, location.hash = 'roster')")
	b.see(t, ".members form", "Change")
	b.eval(t, "document.querySelector('[name=process]').value = 'replicas/0'")
	b.click(t, ".members form button")
	b.see(t, ".members .wrong", "a key or an address")
	b.click(t, ".members td button")
	b.see(t, ".changes td", "station 0 is removed")
	b.eval(t, "import('./live.js').then(({ stationOf }) => new Promise(gone => setInterval(() => stationOf(0) || gone(), 50)))")
	b.expect(t, "import('./live.js').then(({ stationOf }) => stationOf(1).station)", "1")
}

func TestTheRosterFormKeepsItsChoiceWhileStationsAreRemoved(t *testing.T) {
	b := signedIn(t)
	b.eval(t, `(real => window.fetch = (path, options) => !path.startsWith('/v1/rosters') ? real(path, options) :
		real(path, options).then(r => r.json()).then(page => (page.items[0].stations = served.map(number => ({ number, name: 'S' + number })), Response.json(page))))(fetch)`)
	b.eval(t, "(window.served = [0, 1, 2], window.confirm = question => (window.asked = question, false), location.hash = 'roster')")
	b.see(t, ".members select[name=process]", "S2")
	b.eval(t, "(window.choice = document.querySelector('[name=process]'), choice.value = 'stations/1', served = [1, 2, 3])")
	b.see(t, ".members select[name=process]", "S3")
	b.expect(t, "choice.value", "stations/1")
	b.expect(t, "(choice.form.requestSubmit(), asked.includes('S1'))", "true")

	b.eval(t, "served = [2, 3, 4]")
	b.see(t, ".members select[name=process]", "S4")
	b.expect(t, "choice.form.checkValidity()", "false")
}

func TestASecondPressOfChangeStandsThoughTheFirstWasUndone(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "(window.confirm = () => true, window.sent = [], location.hash = 'roster')")
	b.see(t, ".members form", "Change")
	const press = "(f => { f.process.value = 'replicas/0'; f.api.value = '127.0.0.1:1'; f.requestSubmit(); })(document.querySelector('.members form'))"
	// Each write is answered as a repeat would be: with the roster as it stands, which lacks the change.
	b.eval(t, `(real => window.fetch = (path, options) => options.method !== 'PUT' ? real(path, options) :
		(sent.push(options.headers['Boreal-Write-Id']), sent.length === 1 ? Promise.reject(new Error('the answer is lost')) :
		real('/v1/rosters', { headers: options.headers }).then(r => r.json()).then(page => Response.json(page.items[0]))))(fetch)`)
	b.eval(t, press)
	b.see(t, ".members .wrong", "does not answer")
	b.eval(t, press)
	b.see(t, ".members [role=status]", "Done")
	b.expect(t, "sent.map(id => id === sent[0]).join()", "true,true,false")
}
