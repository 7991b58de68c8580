package launch

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"accord.example/boreal/internal/compat/fixture"
	"accord.example/boreal/internal/world/charter"
)

func contents(t *testing.T, dir string) map[string]string {
	all := map[string]string{}
	err := filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(name)
		all[name] = string(data)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func TestAStartThatIsRefusedChangesNoDisk(t *testing.T) {
	for want, spoil := range map[string]func(disk, another string) error{
		"run the version that wrote it": func(disk, _ string) error {
			return os.WriteFile(filepath.Join(disk, "raft", "FORMAT"), []byte(strings.Repeat("boreal replica disk 999\n", 2)), 0o600)
		},
		"belongs to another nation": func(disk, another string) error {
			if err := os.RemoveAll(disk); err != nil {
				return err
			}
			return os.Rename(another, disk)
		},
	} {
		dir := t.TempDir()
		data := filepath.Join(dir, fixture.AccordDir, dataDir)
		if err := (fixture.Fixture{Ledger: 41}).Unpack(dir); err != nil {
			t.Fatal(err)
		}
		if err := spoil(filepath.Join(data, replicaName(0, 0)), filepath.Join(data, replicaName(1, 0))); err != nil {
			t.Fatal(err)
		}
		before := contents(t, data)
		// To start any process would give another error.
		_, err := Start(t.Context(), Config{Dir: filepath.Dir(data), Binary: filepath.Join(dir, "no-program")})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		if !maps.Equal(before, contents(t, data)) {
			t.Errorf("the start that said %q changed a disk", want)
		}
	}
}

func TestTheLauncherUsesTheSecretThatARestorePrinted(t *testing.T) {
	f, err := openFolder(t.Context(), Config{Dir: t.TempDir(), Size: charter.Size{Nations: 1, Stations: 1, Satellites: 1}})
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	if err := os.WriteFile(f.token(0), []byte("restored\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := (&Accord{folder: f}).Token(0); got != "restored" {
		t.Errorf("it uses %q", got)
	}
}
