package console_test

import "testing"

func TestAnOrdersPageSaysWhereItsWaitWent(t *testing.T) {
	b := signedIn(t)
	b.eval(t, `Promise.all([import('./api.js'), import('./live.js')]).then(async ([{ get, post }, { address, now, stamp }]) => {
		const { hours } = await get('satellites/2/quota', { from: stamp(now() + 48 * 3600), hours: 1 });
		const start = Date.parse(hours[0].nations[1].runs[1].start) / 1000;
		await post('orders', { id: 'loan', satellite: 2, not_before: stamp(start), not_after: stamp(start + 4), duration_s: 4 });
		location.hash = address('orders', { order: 'loan' });
	})`)
	b.see(t, ".timing", "most of all for")
	b.see(t, ".timing ol", "lender, Brennia, 1 ask")
	b.see(t, ".timing ol", "commit, decision")
	b.expect(t, "[...document.querySelectorAll('html, .scroll')].every(part => part.scrollWidth <= part.clientWidth)", "true")
	b.expect(t, "trouble", "")
}
