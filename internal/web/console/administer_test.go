package console_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
)

// administer uses each of an administrator's forms, and asks the API what came of it.
func administer(t *testing.T, b tab, accord *launch.Accord) {
	desk := launchtest.Client(t, accord, 0)
	b.press(t, "main", "7")

	b.fill(t, "[name=reserve_percent]", "15")
	b.click(t, "[name=bar-2]")
	b.press(t, "[name=satellites]", accord.Charter.Satellites[3].Name+", 5, sputnik"+kb.Enter)
	b.see(t, ".policy .wrong", "No satellite is called sputnik")
	b.fill(t, "[name=satellites]", accord.Charter.Satellites[3].Name+", 5")
	b.click(t, ".policy button")
	b.see(t, ".policy .outcome", "Saved")
	policy, err := desk.Policy(t.Context())
	check(t, err)
	if policy.ReservePercent != 15 || !slices.Equal(policy.BarredPartners, []int{2}) || !slices.Equal(policy.BarredSatellites, []int{3, 5}) {
		t.Errorf("the policy is %+v", policy)
	}

	b.fill(t, "[name=receiver]", "1")
	b.fill(t, ".gift [name=satellite]", "7")
	b.press(t, ".gift [name=seconds]", "3600"+kb.Enter)
	b.see(t, ".gift .wrong", "") // no nation holds a whole hour
	b.fill(t, ".gift [name=seconds]", "11")
	b.click(t, ".gift button")
	b.see(t, ".gift .outcome", "gives 11 s")
	deeds, err := desk.Deeds(t.Context(), client.DeedFilter{Giver: new(0), Receiver: new(1), Satellite: new(7)})
	check(t, err)
	if len(deeds.Items) != 1 || deeds.Items[0].Seconds != 11 {
		t.Errorf("the gift made the deeds %+v", deeds.Items)
	}
	b.see(t, ".balance td", "18 s · 5 kJ") // with the shift's earlier gift

	b.fill(t, "[name=role]", "task")
	b.press(t, ".tokens [name=name]", "night-desk"+kb.Enter)
	b.see(t, ".secret", "boreal_")
	night, err := client.New(client.Config{Endpoints: accord.APIs(0), Token: b.eval(t, "document.querySelector('.secret').textContent")})
	check(t, err)
	defer night.Close()
	if token, err := night.Whoami(t.Context()); err != nil || token.Role != client.Task {
		t.Errorf("the new token is %+v, %v", token, err)
	}
	b.click(t, "[data-key=night-desk] button")
	b.see(t, "[data-key=night-desk]", "revoked")
	if _, err := night.Whoami(t.Context()); client.CodeOf(err) != client.CodeUnauthorized {
		t.Errorf("the revoked token got %v", err)
	}
}

// closeAndOpen starts and ends on the administrator's page.
func closeAndOpen(t *testing.T, b tab, accord *launch.Accord) {
	desk := launchtest.Client(t, accord, 0)
	closed := func() (satellites, stations int) {
		blackouts, err := desk.Blackouts(t.Context())
		check(t, err)
		all, err := desk.Stations(t.Context())
		check(t, err)
		return len(blackouts), len(all[0].Outages)
	}
	paths := []string{"satellites/0", "stations/0"}
	for _, path := range paths {
		b.see(t, fmt.Sprintf(".blackouts select:has([value=%q])", path), "")
		b.fill(t, "[name=path]", path)
		b.fill(t, ".blackouts [name=reason]", "<b>mending</b>")
		b.click(t, ".blackouts form button")
		b.see(t, fmt.Sprintf("[data-key^=%q]", path), "<b>mending</b>")
	}
	if satellites, stations := closed(); satellites != 1 || stations != 1 {
		t.Errorf("%d satellites and %d stations are closed", satellites, stations)
	}
	b.inspect(t)

	b.press(t, "main", "4")
	b.see(t, ".timeline .blackout", "closed: <b>mending</b>")
	b.press(t, "main", "7")
	for _, path := range paths {
		b.click(t, fmt.Sprintf("[data-key^=%q] button", path))
		b.see(t, fmt.Sprintf(".blackouts tbody:not(:has([data-key^=%q]))", path), "")
	}
	if satellites, stations := closed(); satellites+stations > 0 {
		t.Errorf("%d satellites and %d stations are still closed", satellites, stations)
	}
}
