package console_test

import (
	"encoding/base64"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// watchRoster adds a station that never starts, and retires it.
func watchRoster(t *testing.T, b tab, accord *launch.Accord) {
	desk := launchtest.Client(t, accord, 0)
	b.press(t, "main", "8")
	b.see(t, ".replicas td", base64.StdEncoding.EncodeToString(accord.Charter.Nations[0].Replicas[0].Key))
	b.see(t, ".replicas td", "version ")
	b.see(t, ".upgrade", "none under way")
	b.see(t, ".hearing td", "2 of 2")

	key, _ := charter.NewKey()
	added, err := desk.AddStation(t.Context(), client.NewStation{Name: "<b>Vardo</b>", Antennas: 1, Address: "127.0.0.1:1", Key: key})
	check(t, err)
	b.see(t, ".own-stations tr:has(.lost)", "Vardo")
	b.see(t, ".replicas .readout", "roster 1")
	b.click(t, ".hearing button")
	b.see(t, ".hearing td", "Silent: ")
	b.inspect(t)
	_, err = desk.RetireStation(t.Context(), added.Station)
	check(t, err)
	b.see(t, ".own-stations td", "retired")
}
