package console_test

import "testing"

func TestTheBalanceGoesDownToTheDeedsAndSaysWhatACutHides(t *testing.T) {
	b := signedIn(t)
	b.eval(t, `Promise.all([import('./api.js'), import('./live.js')]).then(([{ post }, { now, stamp }]) => Promise.all([
		post('orders', { id: 'a', satellite: 1, duration_s: 4, energy_j: 900 }),
		post('deeds', { id: 'b', receiver: 1, satellite: 2, hour: stamp(now() + 7200), seconds: 30 }),
		post('deeds', { id: 'c', receiver: 2, satellite: 3, hour: stamp(now() + 7200), seconds: 12 }),
	]))`)
	b.press(t, "main", "0")
	b.see(t, ".accounts tbody tr:first-child", "−42 s")
	b.see(t, ".accounts tbody tr:first-child", "900 J")
	b.see(t, ".debts tr", "CorvanyAldmark12 s")
	b.see(t, ".deeds", "Brennia")
	b.click(t, ".debts [data-key='0,2'] button")
	b.see(t, ".deeds tbody tr:only-child", "Corvany")
	b.expect(t, "[...document.querySelectorAll('html, .scroll')].every(part => part.scrollWidth <= part.clientWidth)", "true")

	b.click(t, "#lab-cut")
	b.see(t, ".alarm.grave", "Cut off")
	b.set(t, "satellite", "2")
	b.see(t, ".debts tbody tr:only-child", "BrenniaAldmark30 s")
	b.see(t, ".gaps", "of Brennia and Corvany may be missing")
	b.set(t, "from", "2999-01-01T00:00")
	b.see(t, ".accounts .wrong", "there are no records of any other")
	b.expect(t, "trouble", "")
}
