package launchtest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// An Edit replaces some text wherever it stands in a file, or with no Old adds to the file's end.
type Edit struct{ File, Old, New string }

// Patched builds the program from its sources with some edits, and leaves the sources as they are.
func Patched(t testing.TB, edits ...Edit) (binary string) {
	t.Helper()
	binary = filepath.Join(t.TempDir(), "boreal")
	if err := BuildPatched(binary, edits...); err != nil {
		t.Fatal(err)
	}
	return binary
}

// BuildPatched is Patched outside a test.
func BuildPatched(binary string, edits ...Edit) error {
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "boreal-patch-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay := map[string]string{}
	for i, edit := range edits {
		original := filepath.Join(strings.TrimSpace(string(module)), edit.File)
		source, err := os.ReadFile(cmp.Or(overlay[original], original))
		if err != nil {
			return err
		}
		text := string(source) + edit.New
		if edit.Old != "" {
			if text = strings.ReplaceAll(string(source), edit.Old, edit.New); text == string(source) {
				return fmt.Errorf("%s no longer has %q", edit.File, edit.Old)
			}
		}
		overlay[original] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(overlay[original], []byte(text), 0o600); err != nil {
			return err
		}
	}
	list, _ := json.Marshal(map[string]any{"Replace": overlay}) // strings always encode
	if err := os.WriteFile(filepath.Join(dir, "overlay.json"), list, 0o600); err != nil {
		return err
	}
	if out, err := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary, "accord.example/boreal/cmd/boreal").CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}
