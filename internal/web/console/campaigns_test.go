package console_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func (b tab) upload(t *testing.T, name, text string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	check(t, os.WriteFile(path, []byte(text), 0o600))
	b.do(t, chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{path}))
}

func TestAnAreaIsDrawnOrderedAndCancelled(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "location.hash = 'campaigns'")
	b.see(t, "#draw", "")
	b.upload(t, "area.geojson", `{"type": "Polygon", "coordinates": [[[0, 0], [5, 5], [5, 0], [0, 5], [0, 0]]]}`)
	b.see(t, ".preview .wrong", "crosses itself")
	b.upload(t, "area.geojson", "\ufeff"+`{"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [[[10, -20], [11, -20], [11, -19], [10, -19], [10, -20]]]}}`)
	b.see(t, ".preview", "11,655 km²")

	// By keyboard alone: a repeating area across the antimeridian.
	b.press(t, "#find", "71.2 N 180 E"+kb.Enter)
	b.see(t, "#launch:enabled", "Order 9 images") // a search only moves the map once there is an area
	b.press(t, "#draw", kb.Enter)
	for _, keys := range []string{kb.ArrowUp, kb.ArrowDown + kb.ArrowDown + kb.ArrowLeft, kb.ArrowRight + kb.ArrowRight} {
		b.do(t, chromedp.KeyEvent(keys+kb.Enter))
	}
	b.press(t, "#finish", kb.Enter)
	b.set(t, "every_s", "86400")
	b.set(t, "note", hostile)
	b.see(t, ".preview", "in each of 3 rounds")
	b.see(t, ".preview", "Area1,8") // a triangle of 60 km by 60
	b.press(t, "#launch:enabled", kb.Enter)
	b.see(t, ".campaign .note", hostile)
	b.see(t, ".campaign .coverage[aria-label*=' 0 pending, 0 missing']", "")
	b.press(t, "#cancel", kb.Enter)
	b.see(t, ".campaign .verdict", "It orders nothing more")
	b.expect(t, "trouble", "")
}
