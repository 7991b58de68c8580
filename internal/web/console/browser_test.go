package console_test

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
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
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("a browser beside an Accord fills two cores for most of a minute; set BOREAL_LONG=1")
	}
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("skipped without Debian's chromium")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.WindowSize(1400, 900), chromedp.WSURLReadTimeout(patience))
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

// fill gives a form's control a value, as a person's choice or typing would.
func (b tab) fill(t *testing.T, selector, value string) {
	t.Helper()
	b.see(t, selector, "")
	b.expect(t, fmt.Sprintf(`(e => (e.value = %q, e.dispatchEvent(new Event("change", {bubbles: true})), e.value))(document.querySelector(%q))`, value, selector), value)
}

// onMap returns the position in the window of a point that is some pixels right of and below the map's middle.
func (b tab) onMap(t *testing.T, right, down float64) (x, y float64) {
	t.Helper()
	_, err := fmt.Sscan(b.eval(t, "(r => `${r.x + r.width / 2} ${r.y + r.height / 2}`)(world.getBoundingClientRect())"), &x, &y)
	check(t, err)
	return x + right, y + down
}

// barriers are all that axe finds, and two things that it doesn't look for. The two rules named are off by default.
const barriers = `axe.run({rules: {"label-content-name-mismatch": {enabled: true}, "target-size": {enabled: true}}}).then(({violations}) => [
	...violations.flatMap(v => v.nodes.map(node => v.id + ": " + node.html + " " + node.failureSummary)),
	document.documentElement.scrollWidth > innerWidth && "the page scrolls sideways",
	document.querySelector("#top").offsetHeight > innerHeight / 8 && "the header takes over an eighth of the screen",
].filter(Boolean).join("\n"))`

// inspect checks that the page as it stands is accessible, on a phone and at a desk.
func (b tab) inspect(t *testing.T) {
	t.Helper()
	if b.eval(t, "typeof axe") == "undefined" {
		file, err := os.Open("testdata/axe.js.gz")
		check(t, err)
		defer file.Close()
		unzipped, err := gzip.NewReader(file)
		check(t, err)
		source, err := io.ReadAll(unzipped)
		check(t, err)
		b.eval(t, "(() => {"+string(source)+"\n})()")
	}
	for _, size := range [][2]int64{{390, 844}, {1400, 900}} {
		b.do(t, chromedp.EmulateViewport(size[0], size[1]))
		if found := b.eval(t, barriers); found != "" {
			t.Errorf("%s, %d pixels wide:\n%s", b.eval(t, "location.hash"), size[0], found)
		}
	}
}

// find types into the page's search, which the slash leads to. The driver, unlike a
// keyboard, types the slash as well, so that is selected to be typed over.
func (b tab) find(t *testing.T, keys string) {
	t.Helper()
	b.press(t, "main", "/")
	b.eval(t, "document.activeElement.select()")
	b.do(t, chromedp.KeyEvent(keys))
}

// download clicks something, and returns the file that the browser then saves.
func (b tab) download(t *testing.T, selector, name string) (content []byte) {
	t.Helper()
	folder := t.TempDir()
	_, err := chromedp.Call(b.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: folder})
	check(t, err)
	b.click(t, selector)
	launchtest.Await(t, patience, func(context.Context) error {
		if content, err = os.ReadFile(filepath.Join(folder, name)); err == nil && len(content) == 0 {
			return io.ErrUnexpectedEOF
		}
		return err
	})
	return content
}
