package console_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
)

func signedIn(t *testing.T) tab {
	b, _ := signedInTo(t, up)
	return b
}

func signedInTo(t *testing.T, start func(*testing.T) *launch.Accord) (tab, *launch.Accord) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("it needs a browser beside an Accord; set BOREAL_LONG=1")
	}
	b := openTab(t)
	accord := start(t)
	b.do(t, chromedp.Navigate(accord.APIs(0)[0]+"/console/#token="+accord.Token(0)))
	b.see(t, "#top:has(.who) h1", "Aldmark")
	return b, accord
}

func TestATimelineSaysWhoseOrdersItMayLack(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'satellite?satellite=0'")
	b.see(t, ".timeline:not(:has(.holder .wrong)) .holder", "Corvany")
	b.click(t, "#lab-cut")
	b.see(t, ".timeline .holder", "Corvanyunheard")
	b.click(t, "#lab-heal")
	b.see(t, ".timeline:not(:has(.holder .wrong)) .holder", "Corvany")
	b.expect(t, "trouble", "")
}

// A grant that names no key keeps the present one, which need not be the charter's.
func TestAVoterIsToldWhichKeyAGrantNames(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'accord'")
	b.see(t, ".votes form", "Propose")
	b.eval(t, `(form => {
		window.confirm = question => { window.asked = question; return false; };
		[form.elements.kind.value, form.elements.nation.value] = ['grant', 2];
		form.requestSubmit();
	})(document.querySelector('.votes form'))`)
	b.expect(t, "asked.split('?')[0]", "Vote to grant Corvany its next mandate, with its present key")
}

func TestTheAccordPageShowsTheCopyTheReleaseAndOnlyWhatAMotionHas(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'accord'")
	b.see(t, ".partners .facts", "of its 4 holders reached")
	b.see(t, ".partners .facts", "every replica runs build")
	b.eval(t, `(form => {
		[form.elements.kind.value, form.elements.nation.value] = ['revoke', 2];
		form.requestSubmit();
	})(document.querySelector('.votes form'))`)
	b.see(t, ".votes article", "1 vote, 2 needed")
	b.expect(t, "document.querySelector('.votes article').textContent", "openRevoke Corvany’s mandate 1 on every satellite.1 vote, 2 needed: Aldmark.")
	b.expect(t, "trouble", "")
}

// A node may end any page early. Here each ends after two items.
func TestATimelineHasTheOrdersOfEveryPage(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("it needs a browser beside an Accord; set BOREAL_LONG=1")
	}
	b := openTab(t)
	accord := up(t)
	from := accord.Charter.Start.Add(12 * time.Hour)
	for i := range 5 {
		_, err := launchtest.Client(t, accord, 0).Submit(t.Context(), client.Request{ID: fmt.Sprint(i), Satellite: new(0), NotBefore: from, DurationS: 4})
		check(t, err)
	}
	b.do(t, chromedp.Navigate(accord.APIs(0)[0]+"/console/#token="+accord.Token(0)))
	b.see(t, "h1", "Aldmark")
	b.eval(t, `(real => window.fetch = (path, options) => real(path.replace(/^(\/v1\/orders.*limit=)\d+/, (_, start) => start + 2), options))(fetch)`)
	b.eval(t, fmt.Sprintf("location.hash = 'satellite?satellite=0&from=%d'", from.Unix()))
	b.see(t, ".timeline .holder", "Corvany")
	b.expect(t, "document.querySelectorAll('.timeline a .claim').length", "5")
	b.expect(t, "import('./api.js').then(api => api.first('orders', { limit: 3 })).then(orders => orders.map(o => o.id))", "0,1,2")
	b.expect(t, "trouble", "")
}

// The page never sees this order wait, as when its replica is down or its tab hidden.
func TestATimelineGetsAnOrderThatRanWhileItWasNotLooking(t *testing.T) {
	b := signedIn(t)
	b.eval(t, `(real => window.fetch = async (path, options) => window.ran && /^\/v1\/orders\?.*state=executed/.test(path)
		? Response.json({ items: [ran] }) : real(path, options))(fetch)`)
	b.eval(t, "location.hash = 'satellite?satellite=0'")
	b.see(t, ".timeline .holder", "Corvany")
	b.eval(t, `import('./live.js').then(({ now, stamp }) =>
		window.ran = { id: 'unseen', nation: 0, satellite: 0, state: 'executed', duration_s: 4, window: { start: stamp(now()) } })`)
	b.see(t, ".timeline .holder:has(a .ran)", "unseen: executed")
	b.expect(t, "trouble", "")
}

// Among three nations, a deed needs both of its giver's partners.
func TestAnAlarmPromisesNoLendingWithoutWitnesses(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("it needs a browser beside an Accord; set BOREAL_LONG=1")
	}
	b := openTab(t)
	accord := up(t)
	b.do(t, chromedp.Navigate(accord.APIs(0)[0]+"/console/#token="+accord.Token(0)))
	b.see(t, "h1", "Aldmark")
	_, err := accord.Cut([]int{2}, links.Reset)
	check(t, err)
	b.see(t, "body", "Corvany can’t be reached")
	b.see(t, "body", "Too few of our witnesses are heard, so we lend nothing")
	b.expect(t, "trouble", "")
}

// Each write is answered at once, as it is on a near link, so none is under way at the second press.
func TestADoubleClickOrAHeldKeyActsOnce(t *testing.T) {
	b := signedIn(t)
	b.eval(t, `(real => window.fetch = async (path, options) => options.method !== 'POST' ? real(path, options)
		: (writes.push(path), { status: 422, json: async () => ({ detail: 'no' }) }))(fetch, window.writes = [])`)
	// An order goes out once the nation has said whether it is a repeat. With that answered at once too, all presses have acted by the next task.
	b.eval(t, `(real => window.fetch = async (path, options) => path.includes('box=') ? { ok: true, json: async () => ({ items: [] }) } : real(path, options))(fetch)`)
	const written = "new Promise(later => setTimeout(later)).then(() => writes.splice(0))"
	b.eval(t, "location.hash = 'map?lon=0&lat=80'")
	for selector, want := range map[string]string{"#opportunities button": "/v1/orders", "#lab-crisis": "/v1/lab/crisis"} {
		b.see(t, selector, "")
		for _, detail := range []int{1, 2} {
			b.eval(t, fmt.Sprintf("document.querySelector(%q).dispatchEvent(new MouseEvent('click', { detail: %d, bubbles: true, cancelable: true }))", selector, detail))
		}
		b.expect(t, written, want)

		b.eval(t, fmt.Sprintf("document.querySelector(%q).focus()", selector))
		for _, held := range []bool{false, true} {
			_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyDown", Key: "Enter", Text: "\r", AutoRepeat: &held})
			check(t, err)
		}
		b.expect(t, written, want)
	}
	b.expect(t, "trouble", "")
}

func TestAnUnansweredProposalMayHaveTakenEffect(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'accord'")
	b.see(t, ".votes form", "Propose")
	b.eval(t, `(real => window.fetch = (path, options) => options.method === 'POST' ? Promise.reject(new Error('the answer is lost')) : real(path, options))(fetch)`)
	b.eval(t, "(form => { form.elements.nation.value = 2; form.requestSubmit(); })(document.querySelector('.votes form'))")
	b.see(t, ".votes .wrong", "does not answer")
	b.expect(t, "document.querySelector('.votes .wrong').textContent.includes('may have taken effect')", "true")
}

func TestASecondPressOfVoteSaysSoIfItCastsNone(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "(window.confirm = question => !question.includes('anew') || window.anew, location.hash = 'fleet')")
	b.see(t, ".members form:last-of-type", "Propose to retire")
	const propose = "(f => { f.satellite.value = 9; f.reason.value = 'old'; f.requestSubmit(); })(document.querySelector('.members form:last-of-type'))"
	// The first answer is lost, and a copy of that write gets the answer that the test has set.
	b.eval(t, `(real => window.fetch = async (path, options) => {
		if (options.method !== 'POST') return real(path, options);
		const id = options.headers['Boreal-Write-Id'];
		if (id === window.lost) return repeat;
		if (window.lost) return real(path, options);
		window.lost = id;
		throw new Error('the answer is lost');
	})(fetch)`)
	pressTwice := func(repeat string, anew bool) {
		b.eval(t, fmt.Sprintf("(window.lost = null, window.repeat = %s, window.anew = %t)", repeat, anew))
		b.eval(t, propose)
		b.see(t, ".members .wrong", "does not answer")
		b.eval(t, propose)
	}
	const alreadyDone = "Response.json({ code: 'already_done', detail: 'this write has taken effect' }, { status: 409 })"
	for _, repeat := range []string{"Response.json({ voters: [1] })", alreadyDone} {
		pressTwice(repeat, false)
		b.see(t, ".members .wrong", "cast no vote")
	}
	b.expect(t, "import('./api.js').then(({ list }) => list('fleet-changes')).then(all => all.length)", "0")
	pressTwice(alreadyDone, true)
	b.see(t, ".members td", "1 of 2: Aldmark")
}
