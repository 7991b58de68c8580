package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// unanswering lets the requests through whose method and path match window.lose, and loses their answers.
const unanswering = `(real => window.fetch = (path, options) => real(path, options).then(answer =>
	window.lose?.test(options.method + ' ' + path) ? Promise.reject(new Error('the answer is lost')) : answer))(fetch)`

func howMany(what string) string {
	return "import('./api.js').then(api => api.list('" + what + "')).then(all => all.length)"
}

func TestASetWithNoAnswerOutlivesAReloadAndIsOrderedOnce(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'map?lon=15&lat=82'")
	b.set(t, "acknowledge", "in_turn")
	b.eval(t, losing)
	b.eval(t, "window.lose = /^POST/")
	b.press(t, "tr.own .add button", kb.Enter)
	b.press(t, "tr.own ~ tr.own .add button", kb.Enter)
	b.press(t, ".set [data-key='Order all or none']", kb.Enter)
	b.see(t, ".outbox", "The set may have been saved all the same. Trying again")
	b.do(t, chromedp.Reload())
	b.see(t, ".latest tr + tr .id", "console-")

	b.eval(t, "window.confirm = question => (document.body.dataset.asked = question, false)")
	b.press(t, "tr.own button", kb.Enter)
	b.see(t, "body[data-asked*='ordered in this pass already']", "")
	b.expect(t, howMany("orders"), "2")
	b.expect(t, "trouble", "")
}

func TestASecondPressStartsNoSecondCampaign(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'campaigns'")
	b.press(t, "#find", "80 N 15 E"+kb.Enter)
	b.eval(t, unanswering)
	b.eval(t, "window.lose = /^POST .v1.campaigns$/")
	b.press(t, "#launch:enabled", kb.Enter)
	b.see(t, ".outbox", "The campaign may have been saved all the same. Trying again")
	b.press(t, "#launch:enabled", kb.Enter)
	b.do(t, chromedp.Reload())
	b.see(t, ".all td.id", "area-")

	b.eval(t, "window.confirm = () => false")
	b.press(t, "#launch:enabled", kb.Enter)
	b.see(t, ".campaign .verdict", "Saved")
	b.expect(t, howMany("campaigns"), "1")
	b.expect(t, "trouble", "")
}

func TestCancellingManyRepeatsUnderOneWriteID(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "import('./api.js').then(api => api.post('orders', { id: 'a', satellite: 1, acknowledge: 'in_turn' }))")
	b.eval(t, `(real => window.fetch = async (path, options) => {
		const answer = await real(path, options);
		if (path === '/v1/cancellations' && ids.push(options.headers['Boreal-Write-Id']) === 1) throw new Error('the answer is lost');
		return answer;
	})(fetch, window.ids = [])`)
	b.eval(t, "location.hash = 'orders'")
	b.press(t, "#cancel-all", kb.Enter)
	b.press(t, "#cancel-these", kb.Enter)
	b.see(t, ".outcome", "1 cancel")
	b.expect(t, "[ids.length, ids[0].length > 0, ids[0] === ids[1]]", "2,true,true")
	b.expect(t, "trouble", "")
}

func TestTheBalanceAndCampaignsStateOnlyWhatTheReplicaHasSaid(t *testing.T) {
	b := signedIn(t)
	b.eval(t, losing)
	b.eval(t, `(real => window.fetch = async (path, options) => !/^.v1.(deeds|balance|campaigns)\?/.test(path) ? real(path, options) :
		real(path, options).then(r => r.ok ? r.json().then(page => Response.json({ ...page, incomplete: 'a keeper is unread' })) : r))(fetch)`)
	b.eval(t, "location.hash = 'balance'")
	b.see(t, ".gaps", "may be incomplete: a keeper is unread")
	b.see(t, ".deeds", "may be incomplete: a keeper is unread")
	b.eval(t, "window.lose = /balance|campaigns/")
	b.set(t, "satellite", "2")
	b.see(t, "main:not(:has(table)) .accounts", "Can’t tell")

	b.eval(t, "location.hash = 'campaigns'")
	b.see(t, ".all", "Can’t tell")
	b.eval(t, "window.lose = null")
	b.see(t, ".all", "may be incomplete: a keeper is unread")
	b.expect(t, "trouble", "")
}

func TestAFailedCancellationSaysHowItStandsOnceTheNationAnswers(t *testing.T) {
	b := signedIn(t)
	b.eval(t, `import('./api.js').then(async ({ post }) => {
		await post('orders', { id: 'a', satellite: 1, acknowledge: 'in_turn' });
		await post('campaigns', { id: 'b', geometry: { type: 'Point', coordinates: [15, 80] } });
	})`)
	b.eval(t, losing)
	for _, page := range []string{"orders?order=a", "campaigns?campaign=b"} {
		b.eval(t, "new Promise(opened => { onhashchange = opened; location.hash = '"+page+"'; })")
		b.see(t, ".order header", "Cancel")
		b.eval(t, "window.lose = /(orders.a|campaigns.b)\\b/")
		b.press(t, ".order header button", kb.Enter)
		b.see(t, ".order .wrong", "does not answer")
		b.eval(t, "window.lose = null")
		b.see(t, ".order .wrong", "the cancellation has not taken effect so far")
		b.press(t, ".order header button", kb.Enter)
		b.see(t, ".order:not(:has(.wrong)) .verdict", "cancel")
	}
	b.expect(t, "trouble", "")
}

func TestAnOrderThatWaitedTellsItsOutcomeOnAnyPage(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'map?lon=15&lat=82'")
	b.eval(t, losing)
	b.eval(t, "window.lose = /^POST/")
	b.press(t, "tr.own button", kb.Enter)
	b.see(t, ".outbox", "Trying again")
	b.press(t, "main", "4")
	b.see(t, ".coming", "")
	b.eval(t, "window.lose = null")
	b.see(t, "#outcomes", "has its answer: accepted")
	b.press(t, "#outcomes a", kb.Enter)
	b.see(t, ".order .facts", "Window")
	b.press(t, "#outcomes button", kb.Enter)
	b.see(t, "body:not(:has(#outcomes p))", "")
	b.expect(t, "trouble", "")
}

// A replica at another address is another origin to the browser, and starts with nothing of the first one's tab.
func TestADeskThatTurnsToAnotherReplicaOrdersNothingTwice(t *testing.T) {
	b := signedIn(t)
	forget := func() {
		b.eval(t, "sessionStorage.removeItem('sent')")
		b.do(t, chromedp.Reload())
		b.see(t, "tr.own", "")
		b.set(t, "acknowledge", "in_turn") // or the repeat differs from the order, and gets id_reused
		b.eval(t, "void (window.confirm = question => (document.body.dataset.asked = question, false))")
	}
	b.eval(t, "location.hash = 'map?lon=15&lat=82'")
	b.set(t, "acknowledge", "in_turn")
	b.eval(t, unanswering)
	b.eval(t, "window.lose = /^POST/")
	b.press(t, "tr.own button", kb.Enter)
	b.see(t, ".outbox", "may have been saved all the same")
	row := "tr[data-key='" + b.eval(t, "document.activeElement.closest('tr').dataset.key") + "'] button"
	forget()
	b.press(t, row, kb.Enter)
	b.see(t, "body[data-asked*='ordered in this pass already']", "")

	// Now the first order is as good as still on its way, since no list shows it.
	forget()
	b.eval(t, `(real => window.fetch = async (path, options) => {
		if (path.includes('box=')) return Response.json({ items: [] });
		const answer = await real(path, options);
		if (path === '/v1/orders') document.body.dataset.sent = JSON.parse(options.body).id;
		return answer;
	})(fetch)`)
	b.see(t, row, "")
	b.eval(t, fmt.Sprintf("document.querySelector(%q).click()", row))
	b.see(t, "body[data-sent]:not([data-asked]) .order .facts", "Window")
	b.expect(t, "import('./api.js').then(api => api.list('orders')).then(all => all.map(order => order.id))", b.eval(t, "document.body.dataset.sent"))
	b.expect(t, "trouble", "")
}

func TestWhatAReplicaSaidOutlastsItsSilence(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'map?lon=15&lat=82'")
	b.eval(t, `(real => window.fetch = (path, options) => options.method !== 'POST' || !/orders$/.test(path) ? real(path, options) : Promise.resolve(
		window.said ? new Response('Bad Gateway', { status: 502 }) : Response.json({ detail: window.said = 'stations 0 and 2 are missing' }, { status: 503 })))(fetch)`)
	b.press(t, "tr.own button", kb.Enter)
	b.see(t, ".outbox", "a proxy says 502. A moment ago it said: stations 0 and 2 are missing")
}
