package console_test

import (
	"fmt"
	"testing"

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
