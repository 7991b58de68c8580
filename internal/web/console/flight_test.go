package console_test

import "testing"

func TestTheFlightPageClosesOpensAndLoads(t *testing.T) {
	b := signedIn(t)
	b.eval(t, "(window.confirm = () => true, location.hash = 'flight')")
	b.see(t, ".closures select", "Aldmark-1")
	b.eval(t, "(f => { f.path.value = 'satellites/3'; f.reason.value = '<b>burn</b>' })(document.querySelector('.closures form'))")
	b.click(t, ".closures form button")
	b.see(t, ".closures td", "<b>burn</b>")
	b.click(t, ".closures td button")
	b.see(t, ".closures td", "No satellite or station is closed")

	b.eval(t, `(files => {
		files.items.add(new File(['half of a TLE'], 'fleet.tle'));
		document.querySelector('.orbits form').file.files = files.files;
	})(new DataTransfer())`)
	b.click(t, ".orbits form button")
	b.see(t, ".orbits .wrong", "ends in the middle of a TLE")
}
