package console_test

import "testing"

// The replica's answers are laid over with the longest words and names that a real nation might have.
func TestNothingIsOffTheScreenAt1280Pixels(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "import('./api.js').then(({ post }) => post('orders', { id: 'a-harbour-survey-for-the-coast-guard', satellite: 1, priority: 'urgent', label: 'ports' }))")
	b.eval(t, `(real => window.fetch = async (path, options) => {
		const answer = await real(path, options), lengthen = {
			rosters: roster => [...roster.replicas, ...roster.stations].forEach(member => member.address = member.api = 'control-1.ground.aldmark.example:7443'),
			orders: order => Object.assign(order, { borrowed: true, cancelling: true, spoiled: 'station_outage', satellite_silent: true }),
			opportunities: opportunity => Object.assign(opportunity, { availability: 'none', reason: 'witnesses_unreachable' }),
		}[path.match(/(\w+)\?/)?.[1]];
		if (!answer.ok || !lengthen) return answer;
		const page = await answer.json();
		page.items.forEach(lengthen);
		return Response.json(page);
	})(fetch)`)
	for _, page := range [][2]string{
		{"map?lon=15&lat=82", "main:has(tr.none) .latest .badge"}, {"satellite", ".budgets .gauge"}, {"orders", ".list td .badge"},
		{"orders?order=a-harbour-survey-for-the-coast-guard", "main:has(.facts) .list td .badge"}, {"passes", ".coming .meter"},
		{"accord", ".partners td:nth-child(5) .badge"}, {"roster", ".members td code"}, {"flight", ".orbits td a"}, {"fleet", ".changes td a"},
		{"campaigns", ".all table"}, {"balance", ".accounts .meter"},
	} {
		b.eval(t, "new Promise(opened => { onhashchange = opened; location.hash = '"+page[0]+"'; })")
		b.see(t, page[1], "")
		b.expect(t, `[...document.querySelectorAll('html, main, aside, .panel, .scroll')]
			.filter(part => part.scrollWidth > part.clientWidth).map(part => location.hash + ' ' + (part.closest('.panel') ?? part).className)`, "")
	}
	b.expect(t, "[innerWidth, trouble.length]", "1280,0")
}
