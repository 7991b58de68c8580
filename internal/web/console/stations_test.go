package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
)

func TestWithMostStationsDeadTheConsoleNamesThemAndHasTheWayOut(t *testing.T) {
	b, accord := signedInTo(t, func(t *testing.T) *launch.Accord {
		return upWith(t, charter.Size{Nations: 2, Replicas: 1, Stations: 6, Satellites: 6})
	})
	_, err := accord.Run() // so that the ledger changes, and has something that it can't confirm
	check(t, err)
	kill := func(name string) {
		for number, station := range accord.Charter.Stations {
			if station.Name == name {
				_, err := accord.Kill(t.Context(), launch.Station(number))
				check(t, err)
			}
		}
	}
	b.eval(t, `location.hash = 'roster'`)
	b.see(t, ".members", "The keepers may go on without the centre.")
	b.press(t, ".members p button", kb.Enter)
	b.see(t, ".members", "The centre may go on without the keepers.")
	b.press(t, "main", "1")
	kill("Aldmark-2")
	b.see(t, ".alarm", "Our own Aldmark-2 can’t be reached. The loss of one more stops the nation.")
	kill("Aldmark-3")
	b.see(t, ".alarm.grave", "can’t reach Aldmark-2 and Aldmark-3")

	b.eval(t, `import('./api.js').then(async ({ get, pause }) => {
		while (await get('whoami').catch(() => null)) await pause(100); // reads go on until the ledger changes
	})`)
	b.do(t, chromedp.Reload())
	b.see(t, ".absent", "opens by itself once the nation answers")
	b.see(t, ".alarm.grave", "can’t reach Aldmark-2 and Aldmark-3")
	b.press(t, ".alarm a[href='#roster']", kb.Enter)
	for _, left := range []string{"Aldmark-3 down", "Aldmark-1"} {
		b.press(t, ".members tr:has(.lost) button", kb.Enter)
		b.see(t, ".members tbody tr:nth-child(-n+3):last-child", left)
	}
	b.see(t, ".members", "The loss of any one of these stations stops the nation")
	b.press(t, "main", "1")
	b.see(t, "body:not(.alarmed) .desk", "Task a place")
	b.see(t, ".who", "administer")
	b.expect(t, "trouble", "")
}
