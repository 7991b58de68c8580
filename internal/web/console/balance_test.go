package console_test

import "testing"

func TestTheBalanceGoesDownToTheDeedsAndSaysWhatACutHides(t *testing.T) {
	b := signedIn(t)
	// Two orders are for exactly some seconds of a partner's, and so borrow those. The gift is no debt.
	b.eval(t, `Promise.all([import('./api.js'), import('./live.js')]).then(([{ get, post }, { now, stamp }]) => {
		const hour = stamp(now() + 48 * 3600);
		const borrow = async (satellite, lender, seconds) => {
			const { hours } = await get('satellites/' + satellite + '/quota', { from: hour, hours: 1 });
			const start = Date.parse(hours[0].nations[lender].runs[1].start) / 1000;
			return post('orders', { id: 'from-' + lender, satellite, not_before: stamp(start), not_after: stamp(start + seconds), duration_s: seconds, energy_j: 450, storage_mb: 1, if_short: 'queue' });
		};
		return Promise.all([borrow(2, 1, 8), borrow(3, 2, 5), post('deeds', { id: 'gift', receiver: 1, satellite: 4, hour, seconds: 30 })]);
	})`)
	b.press(t, "main", "0")
	b.see(t, ".accounts tbody tr:first-child", "+13 s")
	b.see(t, ".accounts tbody tr:first-child", "900 J")
	b.see(t, ".accounts tbody tr:first-child [title$='gifts −30 s']", "+13 s")
	b.see(t, ".debts tr", "AldmarkCorvany5 s")
	b.see(t, ".deeds", "Brennia")
	b.click(t, ".debts [data-key='0,2'] button")
	b.see(t, ".deeds tbody tr:only-child", "Corvany")
	b.expect(t, "[...document.querySelectorAll('html, .scroll')].every(part => part.scrollWidth <= part.clientWidth)", "true")

	b.click(t, "#lab-cut")
	b.see(t, ".alarm.grave", "Cut off")
	b.set(t, "satellite", "2")
	b.see(t, ".debts tbody tr:only-child", "AldmarkBrennia8 s")
	b.see(t, ".gaps", "of Brennia and Corvany may be missing")
	b.set(t, "from", "2999-01-01T00:00")
	b.see(t, ".accounts .wrong", "there are no records of any other")
	b.expect(t, "trouble", "")
}
