package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func TestTheDeskHurriesChangesAndPairsOrders(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'map?lon=15&lat=82'")
	b.see(t, "tr.own ~ tr.own ~ tr.own", "")
	b.eval(t, "[...document.querySelectorAll('tr.own')].findLast((row, _, [first]) => row.querySelector('a').text === first.querySelector('a').text).querySelector('button').click()")
	b.see(t, ".facts", "closed to routine orders until")
	far, satellite := b.eval(t, "document.querySelector('.readout.id').textContent"), b.eval(t, "document.querySelector('.facts a').textContent")
	b.see(t, "tr.none", "behind the lane")

	b.set(t, "priority", "urgent")
	b.see(t, "tr.own", satellite)
	b.expect(t, "opportunities.textContent.includes('behind the lane')", "false")
	b.eval(t, fmt.Sprintf("[...document.querySelectorAll('tr.own')].find(row => row.querySelector('a').textContent === %q).querySelector('button').click()", satellite))
	b.see(t, ".facts", "Ahead of1 order")

	b.set(t, "replaces", far)
	b.press(t, "tr.own .add button", kb.Enter)
	b.press(t, "tr.own ~ tr.own .add button", kb.Enter)
	b.press(t, ".set [data-key='Dry run']", kb.Enter)
	b.see(t, ".set p + p", "would be accepted")
	b.expect(t, "import('./api.js').then(api => api.list('orders')).then(orders => orders.length)", "2")
	b.press(t, ".set [data-key='Order all or none']", kb.Enter)
	b.see(t, ".set p + p a", "console-")
	b.expect(t, fmt.Sprintf("import('./api.js').then(api => api.get('orders/%s')).then(order => order.replaced_by)", far), b.eval(t, "document.querySelector('.set a').textContent"))
	b.expect(t, "trouble", "")
}

const (
	farOrders = `Promise.all([import('./api.js'), import('./live.js')]).then(async ([{ post }, { now, stamp }]) => {
		await post('orders', { id: 'far', satellite: 1, not_before: stamp(now() + 50 * 3600), label: 'plan', note: 'survey' });
		await post('orders', { id: 'near', satellite: 1, not_before: stamp(now() + 20 * 3600), not_after: stamp(now() + 24 * 3600) });
	})`
	shownID = "document.querySelector('.readout.id').textContent"
)

func TestTheDeskChangesOneFieldOfAnOrderAndTakesAWayOut(t *testing.T) {
	b := signedIn(t)
	b.eval(t, farOrders)
	b.eval(t, "location.hash = 'orders?order=near'")
	b.see(t, ".ways button:nth-child(2)", "Order as urgent for")
	b.press(t, ".ways button:nth-child(3)", kb.Enter)
	b.see(t, "[data-state=accepted]", "")

	b.eval(t, "import('./api.js').then(api => api.get('orders/far')).then(order => location.hash = 'orders?order=' + order.replaced_by)")
	b.see(t, "[data-state=held]", "")
	held := b.eval(t, shownID)
	b.press(t, ".order .edit", kb.Enter)
	b.press(t, ".change [name=max_borrowed_s]", "0")
	b.press(t, ".change [name=duration_s]", "3"+kb.Enter)
	b.see(t, ".facts", "Replaces"+held)
	for _, fact := range []string{"for 3 s", "Labelplan", "Notesurvey", "never borrows"} {
		b.see(t, ".facts", fact)
	}
	b.expect(t, "trouble", "")
}

func TestTheConsoleOffersNoUrgencyToATokenWithoutThatRight(t *testing.T) {
	b := signedIn(t)
	b.eval(t, farOrders)
	b.eval(t, `import('./api.js').then(async api => api.token.set((await api.post('tokens', { name: 'night', role: 'task' })).secret))`)
	b.eval(t, "location.hash = 'map?order=near'")
	b.do(t, chromedp.Reload())
	b.see(t, ".ways button + button", "Open the lane")
	b.expect(t, "document.querySelectorAll('.ways button').length + ' ' + document.querySelector('option[value=urgent]').disabled", "2 true")
	b.expect(t, "trouble", "")
}
