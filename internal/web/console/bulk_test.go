package console_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"
)

func TestASpreadsheetIsOrderedFoundExportedAndCancelled(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'orders'")
	b.see(t, "#send-file", "")
	b.set(t, "file_label", "ports")
	b.upload(t, "bad.csv", "Satellite;Note\n1;fine\n99;lost\n")
	b.see(t, ".outcome", "Line 3: satellite: there is no number 99")
	b.set(t, "way", "urgent")
	// The first batch is saved, but its answer is lost.
	b.eval(t, `(real => window.fetch = (path, options) => real(path, options).then(answer =>
		path === '/v1/batches' && !window.lost ? Promise.reject(window.lost = new Error('it is lost')) : answer))(fetch)`)
	b.upload(t, "good.csv", "Satellite;Note;Label\n1;=1+1;\n2;harbour;\n3;other;roads\n")
	b.see(t, ".outcome", "3 accepted")
	b.set(t, "label", "ports")
	b.see(t, ".list tr:nth-child(2):last-child", "=1+1")
	b.see(t, ".list tr:nth-child(2):last-child", "urgent")

	b.eval(t, "void (URL.createObjectURL = blob => (blob.text().then(text => document.body.dataset.saved = text), '#orders'), HTMLAnchorElement.prototype.click = () => {})")
	// A proxy ends the first export early, as if that were all.
	b.eval(t, `(real => window.fetch = (path, options) => real(path, options).then(async answer =>
		path.startsWith('/v1/export') && !window.cut ? new Response(window.cut = (await answer.text()).slice(0, -1)) : answer))(fetch)`)
	b.press(t, "#csv", kb.Enter)
	b.see(t, "body:not([data-saved]):has(.tools:not([inert]))", "export was cut short")
	b.press(t, "#csv", kb.Enter)
	b.see(t, `body[data-saved*=",'=1+1"]:not([data-saved*=roads]) .tools:not([inert]) #csv`, "")
	b.eval(t, `(real => window.fetch = async (path, options) => path.startsWith('/v1/export')
		? new Response('id\n\n', { headers: { 'Boreal-Incomplete': 'a keeper is unread' } }) : real(path, options))(fetch)`)
	b.press(t, "#csv", kb.Enter)
	b.see(t, ".outcome", "may be incomplete: a keeper is unread")
	b.press(t, "#cancel-all", kb.Enter)
	b.see(t, ".doomed", "ports · harbour")
	b.press(t, "#cancel-these", kb.Enter)
	b.see(t, ".outcome", "2 cancel")
	b.expect(t, "trouble", "")
}

func TestASheetGrowsAndItsCancellationSparesACampaign(t *testing.T) {
	b := signedIn(t)
	b.eval(t, `import('./api.js').then(api => api.post('campaigns', { id: 'c', label: 'ports', min_sun_deg: 0, geometry: { type: 'Point', coordinates: [15, 80] } }))`)
	b.eval(t, "location.hash = 'orders?label=ports'")
	b.see(t, ".list td.id", "c~")
	b.set(t, "file_label", "ports")
	b.set(t, "max_borrowed_s", "0")
	b.upload(t, "ports.csv", "Satellite,Duration\n1,4\n2,300\n")
	b.see(t, ".outcome", "1 accepted, 1 refused")
	b.see(t, ".list", "borrowing capped")
	b.upload(t, "ports.csv", "Satellite,Duration\n3,4\n1,4\n2,300\n")
	b.see(t, ".outcome", "1 accepted2 of the 3 rows had been ordered before")

	b.press(t, "#cancel-all", kb.Enter)
	b.see(t, ".doomed", "Campaigns have 1 order that would stay")
	cancel := func(some, left string) {
		b.see(t, "#cancel-these", some)
		b.press(t, "#cancel-these", kb.Enter)
		b.see(t, ".bulk:has(.tools:not([inert])):not(:has(.doomed)) .outcome", "cancel")
		b.expect(t, "import('./api.js').then(api => api.list('orders')).then(all => all.filter(o => !o.ran && !o.cancelling).map(o => o.campaign))", left)
	}
	cancel("Cancel 2 orders", "c")
	b.press(t, "#cancel-all", kb.Enter)
	b.press(t, "#with-scenes", kb.Enter)
	cancel("Cancel 1 order", "")
	b.expect(t, "trouble", "")
}
