package charter

import (
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

func signed(t testing.TB, size Size) (*Charter, *Keyring) {
	t.Helper()
	c, keys, err := Reference(size)
	if err != nil {
		t.Fatal(err)
	}
	if err := keys.SignAll(c); err != nil {
		t.Fatal(err)
	}
	return c, keys
}

func TestSavedCharterLoadsTheSame(t *testing.T) {
	c, keys := signed(t, Size{Shares: []int64{5, 1, 1, 2, 1, 1, 3}})
	c.Satellites[3].Budget.EnergyJ = 1000
	c.Satellites[3].Orbit.Drag = 1.2345e-5
	c.Satellites[3].Orbit.Epoch = c.Start.Add(123456789)
	c.Nations[1].Replicas[2].API = "[::1]:8000"
	if err := keys.SignAll(c); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "charter.yaml")
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if loaded.Fingerprint() != c.Fingerprint() || !reflect.DeepEqual(loaded.Nations, c.Nations) ||
		!reflect.DeepEqual(loaded.Stations, c.Stations) || !reflect.DeepEqual(loaded.Satellites, c.Satellites) {
		t.Error("the charter changed on its way through the file")
	}
}

func smallText(t testing.TB) string {
	c, _ := signed(t, Size{Nations: 2, Replicas: 1, Stations: 2, Satellites: 2})
	text, err := c.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestBrokenChartersSayWhatIsWrong(t *testing.T) {
	text := smallText(t)
	keys := regexp.MustCompile(`\n +key: (\S+)`).FindAllStringSubmatch(text, 2)
	for _, edit := range []struct{ old, new, want string }{
		{text, "", "is empty"},
		{"version: 1", "version: 2\nnovelty: 1", "understands only version 1"},
		{"cutoff_s", "cut_off", "field cut_off not found"},
		{"start: 2027-01-01T00:00", "start: 2027-01-01T00:30", "on the hour"},
		{"share: 1", "share: -1", "share is -1"},
		{"share: 1", "share: 99999999999999999999", "line 10"},
		{"share: 1", "share: 2.9", "share must be a whole number"},
		{"share: 1", "share: 010", "share must be a whole number with no leading zero"},
		{"lat: 80", "lat: 070", "lat must be a decimal number with no leading zero"},
		{"charge_w: 100", "charge_w: 100.5", "charge_w must be a whole number"},
		{"cutoff_s: 90\n", "", "cutoff_s is missing"},
		{"cutoff_s: 90\n", "cutoff_s:\n", "cutoff_s must be a whole number"},
		{"lat: 80, ", "", "lat is missing"},
		{"stations:\n", "stations:\n  -\n", "stations has an empty entry"},
		{"models:\n", "---\nmodels:\n", "goes on after"},
		{"name: relay-1", "name: IMAGER-0", "the same satellite name"},
		{"name: relay-1", "name: 12", "taken for a number"},
		{keys[1][1], keys[0][1], "nation 0 (Aldmark) has the same key"},
		{keys[0][1], "AAAA", "the key is 3 bytes"},
		{keys[0][1], "not*base64", "must be in base64"},
		{keys[0][1], `""`, "there is no key"},
		{"nation: Brennia", "nation: Atlantis", `no nation "Atlantis"`},
		{"lat: 80", "lat: .nan", "lat is NaN"},
		{`address: ""`, "address: nowhere", "must be host:port"},
		{"model: relay-1", "model: kite", `"kite" is not listed`},
		{"kind: relay", "kind: kite", "imaging or relay"},
		{"motion: 14", "motion: 2", "only near-Earth"},
		{"epoch: '2027", "drag: 0.9, epoch: '2007", "has decayed"},
		{"battery_j: 1000000", "battery_j: 503999", "battery_j must be at least 504000"},
		{"charge_w: 100", "charge_w: 69", "charge_w must be at least 70"},
		{"recorder_mb: 1200000", "recorder_mb: 1023999", "recorder_mb must be at least 1024000"},
		{"energy_j: 252000", "energy_j: 9000000000000000000", "energy_j is 9000000000000000000"},
	} {
		_, err := parse([]byte(strings.Replace(text, edit.old, edit.new, 1)))
		if err == nil || !strings.Contains(err.Error(), edit.want) {
			t.Errorf("with %q: want %q, got %v", edit.new, edit.want, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(smallText(f)))
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := parse(text)
		if err != nil {
			return
		}
		c.Unsigned()
		for range c.Deal(0, 0, 1000) {
		}
		again, err := c.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		if same, err := parse(again); err != nil || same.Fingerprint() != c.Fingerprint() {
			t.Fatalf("saving changed the charter (%v):\n%s", err, again)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	for name, size := range map[string]Size{"reference": {}, "large": {Nations: 32, Stations: 500, Satellites: 5000}} {
		c, _ := signed(b, size)
		text, _ := c.Marshal()
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				if c, err := parse(text); err != nil || c.Verify() != nil {
					b.Fatal("refused", err)
				}
			}
		})
	}
}

// parse is Load without the file and the signatures.
func parse(text []byte) (*Charter, error) {
	c, err := decode(text)
	if err != nil {
		return nil, err
	}
	return c, c.Validate()
}
