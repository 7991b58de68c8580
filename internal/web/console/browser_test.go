package console_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"accord.example/boreal/internal/lab/launch/launchtest"
)

// patience is for a busy machine. A test that passes never waits that long.
const patience = 90 * time.Second

// watchForTrouble runs before each page's own scripts.
const watchForTrouble = `
	window.trouble = [];
	addEventListener('error', event => trouble.push(event.message));
	addEventListener('unhandledrejection', event => trouble.push(String(event.reason)));
	addEventListener('securitypolicyviolation', event => trouble.push('broke ' + event.violatedDirective));
	window.confirm = () => true;`

// A tab is one tab of a headless Chromium.
type tab struct{ ctx context.Context }

func openTab(t *testing.T) tab {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("skipped without Debian's chromium")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.WindowSize(1280, 800), chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	if err := chromedp.Do(ctx); err != nil {
		t.Fatal(err)
	}
	if _, err := chromedp.Call(ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: watchForTrouble}); err != nil {
		t.Fatal(err)
	}
	return tab{ctx}
}

func (b tab) do(t *testing.T, steps ...chromedp.Action[chromedp.Void]) {
	t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		t.Fatalf("%v; the page says:\n%s", err, b.eval(t, "document.body.innerText"))
	}
}

func (b tab) eval(t *testing.T, expression string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	text, err := chromedp.Run(ctx, chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
	if err != nil {
		t.Fatalf("%s: %v", expression, err)
	}
	return text
}

func (b tab) expect(t *testing.T, expression, want string) {
	t.Helper()
	if got := b.eval(t, expression); got != want {
		t.Errorf("%s is %q, want %q", expression, got, want)
	}
}

// see waits until something that fits the selector says text.
func (b tab) see(t *testing.T, selector, text string) {
	t.Helper()
	launchtest.Await(t, patience, func(context.Context) error {
		shown := b.eval(t, fmt.Sprintf("JSON.stringify([...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.textContent))", selector))
		if shown == "[]" || !strings.Contains(shown, text) {
			return fmt.Errorf("%s says %s, not %q; trouble: %s", selector, shown, text, b.eval(t, "window.trouble"))
		}
		return nil
	})
}

func (b tab) click(t *testing.T, selector string) {
	t.Helper()
	b.see(t, selector, "")
	b.do(t, chromedp.Click(chromedp.CSS(selector)))
}

// press uses a control from the keyboard.
func (b tab) press(t *testing.T, selector, keys string) {
	t.Helper()
	b.see(t, selector, "")
	b.eval(t, fmt.Sprintf("document.querySelector(%q).focus()", selector))
	b.do(t, chromedp.KeyEvent(keys))
}
