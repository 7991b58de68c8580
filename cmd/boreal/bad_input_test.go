package main

import (
	"errors"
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
