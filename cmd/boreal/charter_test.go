package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestTwoNationsFoundAnAccordWithoutSharingKeys(t *testing.T) {
	t.Chdir(t.TempDir())
	const orbits = `{"OBJECT_NAME": "TERN 1", "EPOCH": "2027-02-01T12:00:00", "MEAN_MOTION": 14.57, "ECCENTRICITY": 0.0012,
		"INCLINATION": 98.2, "RA_OF_ASC_NODE": 120.5, "ARG_OF_PERICENTER": 90, "MEAN_ANOMALY": 270.25, "BSTAR": 0}`
	for name, text := range map[string]string{"tern.json": orbits, "skua.json": strings.Replace(orbits, "TERN", "SKUA", 1)} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, step := range []struct{ line, want string }{
		{"charter new a.yaml --shares 2,0", "error: nation 1 (Brennia): share is 0"},
		{"charter new a.yaml --names North,South --shares 2,1 --stations 2 --satellites 0 --start 2027-02-01T00:00:00Z", "Drafted"},
		{"charter new a.yaml", "error: a.yaml exists already"},
		{"charter add-satellites a.yaml tern.json --kind relay", "added: 1, making 1"},
		{"charter add-satellites a.yaml tern.json", "has the same satellite name"},

		{"keys new north --charter a.yaml --nation North --satellites all", "Private keys in north: 6"},
		{"charter sign a.yaml --key north/nation-0.key", "error: nation 1 (South): there is no key"},
		{"keys new south --charter a.yaml --nation North", "error: the charter already has a key for nation North"},
		{"keys new south --charter a.yaml --nation South", "Private keys in south: 5"},
		{"keys show --charter a.yaml south/station-1.key north/0.key", "station South-1\nnorth/0.key  satellite TERN 1"},
		{"keys new spare.key", "spare.key  key: "},
		{"keys new spare.key", "error: spare.key: file already exists"},
		{"keys show --charter a.yaml spare.key", "error: a.yaml doesn't list"},

		{"charter sign a.yaml --key south/station-1.key", "error: south/station-1.key is no nation's key"},
		{"charter sign a.yaml --key north/nation-0.key", "Still to sign: South."},
		{"charter check a.yaml", "error: a.yaml: the charter is not signed by South,"},
		{"charter sign a.yaml --key south/nation-1.key", "South signed"},
		{"keys new south --charter a.yaml --nation South", "Private keys in south: 5"},
		{"charter check a.yaml", "Warning: 9 of the processes lack an address"},

		{"charter add-satellites a.yaml skua.json", "every nation must sign it again"},
		{"keys new south --charter a.yaml --satellites all", "Private keys in south: 1"},
		{"charter check a.yaml --json", "error: a.yaml: the charter is not signed by North, South,"},
	} {
		expectOfCharter(t, step.line, step.want)
	}
}

func TestADraftWhoseSharesAreEditedToBeSmallGetsPieces(t *testing.T) {
	t.Chdir(t.TempDir())
	expectOfCharter(t, "charter new small.yaml --shares 399,1 --stations 2 --satellites 1", "small_shares: pieces")
	expectOfCharter(t, "charter new a.yaml --shares 2,1 --stations 2 --satellites 1", "Drafted")
	text, _ := os.ReadFile("a.yaml")
	if err := os.WriteFile("a.yaml", []byte(strings.Replace(string(text), "share: 2", "share: 399", 1)), 0o600); err != nil || strings.Contains(string(text), "small_shares") {
		t.Fatalf("%v, with the draft:\n%s", err, text)
	}
	expectOfCharter(t, "keys new fleet --charter a.yaml --satellites all", "small_shares: pieces")
	if text, _ = os.ReadFile("a.yaml"); !strings.Contains(string(text), "small_shares: pieces") {
		t.Errorf("the draft has become:\n%s", text)
	}
}

func expectOfCharter(t *testing.T, line, want string) {
	t.Helper()
	// Fresh commands, because a command keeps its flags' values.
	boreal := commandGroup("boreal", "",
		commandGroup("keys", "", keysNewCommand(), keysShowCommand()),
		commandGroup("charter", "", charterNewCommand(), charterAddSatellitesCommand(), charterWitnessesCommand(), charterSignCommand(), charterCheckCommand()))
	var output strings.Builder
	boreal.SetOut(&output)
	boreal.SetArgs(strings.Fields(line))
	boreal.SilenceErrors, boreal.SilenceUsage = true, true
	if err := boreal.Execute(); err != nil {
		output.WriteString("error: " + err.Error())
	}
	if !strings.Contains(output.String(), want) {
		t.Fatalf("boreal %s\nwant %q, got:\n%s", line, want, &output)
	}
}

// The even nations are in one region, and the odd ones in another.
func TestWitnessesAreSuggestedFromRoundTrips(t *testing.T) {
	t.Chdir(t.TempDir())
	var trips []byte
	for a := range 14 {
		for b := range a {
			trips = fmt.Appendf(trips, "%d,%d,%d\n", a, b, 20+(a-b)%2*180)
		}
	}
	if err := os.WriteFile("trips.csv", trips, 0o600); err != nil {
		t.Fatal(err)
	}
	expectOfCharter(t, "charter new a.yaml --names A,B,C,D,E,F,G,H,I,J,K,L,M,N --satellites 1", "Drafted")
	expectOfCharter(t, "charter witnesses a.yaml trips.csv", "The charter is unchanged")
	expectOfCharter(t, "charter witnesses a.yaml trips.csv --write", "A       20 ms          200 ms  C, E, G, I, K, M\n")
	expectOfCharter(t, "charter witnesses a.yaml trips.csv", "A       20 ms          20 ms  C, E, G, I, K, M\n")
	expectOfCharter(t, "charter new b.yaml --satellites 1", "Drafted")
	expectOfCharter(t, "charter witnesses b.yaml trips.csv", "error: among 7 nations every partner is a witness")
}
