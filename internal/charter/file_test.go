package charter

import (
	"path/filepath"
	"reflect"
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
