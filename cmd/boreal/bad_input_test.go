package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/world/charter"
)

func TestAStationIsToldFromItsNamesakeByItsKey(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 1})
	if err = errors.Join(err, keys.SignAll(c)); err != nil {
		t.Fatal(err)
	}
	first, second := rostertest.New(t, c, keys, 0), rostertest.New(t, c, keys, 1)
	first.Make(first.NewStation("Vardo"))
	both, _ := first.Set.Merge(second.Make(second.NewStation("Vardo")))
	for nation, n := range []*rostertest.Nation{first, second} {
		if number, err := stationWithKey(both.Charter(), "vardo", n.NewKey); err != nil || number != c.FirstAddedStation(nation) {
			t.Errorf("nation %d's starts as station %d: %v", nation, number, err)
		}
	}
	if number, err := both.Charter().FindStation("Vardo"); err == nil {
		t.Errorf("the name alone picks station %d", number)
	}
}

func TestRemovingAStationByItsNameIsSafeToRepeat(t *testing.T) {
	url, writes := stub(t, func(*http.Request) string { return `{"name":"a","items":[{"removed":[{"number":7,"name":"Vardo"}]}]}` })
	if output, ok := runBoreal(t, []string{"BOREAL_ENDPOINT=" + url, "BOREAL_TOKEN=t"}, "roster", "remove-station", "Vardo"); !ok || len(writes) != 1 {
		t.Error(output)
	}
}

func TestANodeSaysThatItsTokensFileHasAByteOrderMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(path, []byte("\uFEFFsecret\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if token, err := readToken(path); err == nil || !strings.Contains(err.Error(), "byte-order mark") {
		t.Errorf("it read %q, %v", token, err)
	}
}

func TestAnEarlierReleaseIsNotUpgradedWithoutMostOfItsStations(t *testing.T) {
	for _, secondIsUp := range []bool{true, false} {
		url, writes := stub(t, func(r *http.Request) string {
			return cmp.Or(map[string]string{
				"/v1/upgrade":  `{"ledger":42}`,
				"/v1/rosters":  `{"items":[{"stations":[{"number":0,"address":"a:1"},{"number":1,"address":"b:1"},{"number":2,"address":"c:1"}]}]}`,
				"/v1/stations": fmt.Sprintf(`{"items":[{"station":0,"reachable":true},{"station":1,"reachable":%t},{"station":2}]}`, secondIsUp),
			}[r.URL.Path], `{"name":"a"}`)
		})
		if output, ok := runBoreal(t, []string{"BOREAL_ENDPOINT=" + url, "BOREAL_TOKEN=t"}, "upgrade", "apply"); ok != secondIsUp || (len(writes) > 0) != secondIsUp {
			t.Errorf("it asked for %d upgrades: %s", len(writes), output)
		}
	}
}

func TestTheZeroTimeIsNotTakenForOneThatWasLeftOut(t *testing.T) {
	url, writes := stub(t, func(*http.Request) string { return `{"items":[]}` })
	for _, command := range []string{"close --from 0001-01-01 --until 0001-01-01", "close --until 0001-01-01T01:00:00+01:00", "open --at 0001-01-01"} {
		output, ok := runBoreal(t, []string{"BOREAL_ENDPOINT=" + url, "BOREAL_TOKEN=t"}, strings.Fields(command+" --satellite 0")...)
		if ok || len(writes) > 0 || !strings.Contains(output, "before the mission") {
			t.Fatalf("%s made %d writes, and said %s", command, len(writes), output)
		}
	}
}

func TestAProfileThatGivesNoNumberIsNotTakenForNationZero(t *testing.T) {
	url, writes := stub(t, func(*http.Request) string { return `{"nation":1,"name":"b","partners":[{"nation":0,"name":"a"}]}` })
	profile := filepath.Join(t.TempDir(), "profile.json")
	if err := os.WriteFile(profile, fmt.Appendf(nil, `{"nations":[{"name":"b","endpoints":[%q],"token":"t"}]}`, url), 0o600); err != nil {
		t.Fatal(err)
	}
	for flags, acts := range map[string]bool{"--nation=0": false, "--nation=-1": false, "--nation=b": true, "": true} {
		before := len(writes)
		output, ok := runBoreal(t, []string{"BOREAL_PROFILE=" + profile}, strings.Fields("motion revoke 1 "+flags)...)
		if voted := len(writes) > before; ok != acts || voted != acts {
			t.Errorf("with %q, that nation b voted is %v: %s", flags, voted, output)
		}
	}
}
