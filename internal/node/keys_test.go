package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"accord.example/boreal/internal/world/charter"
)

func TestAKeyIsFoundWhateverItsFolderIsCalled(t *testing.T) {
	dir := filepath.Join(t.TempDir(), `keys [2027] \`)
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	_, nationKey := charter.NewKey()
	public, private := charter.NewKey()
	if err := charter.SaveKey(filepath.Join(dir, "new.key"), private); err != nil {
		t.Fatal(err)
	}
	if _, err := newKeyring(nationKey, dir, slog.Default()).find(public); err != nil {
		t.Error(err)
	}
}

// An older grant's key is missing, so the folder has only just been read.
func TestAKeyThatIsInPlaceBeforeItIsNeededIsFoundAtOnce(t *testing.T) {
	dir := t.TempDir()
	_, nationKey := charter.NewKey()
	lost, _ := charter.NewKey()
	keys := newKeyring(nationKey, dir, slog.Default())
	if _, err := keys.find(lost); err == nil {
		t.Fatal("it has a key that nobody made")
	}
	public, private := charter.NewKey()
	if err := charter.SaveKey(filepath.Join(dir, "new.key"), private); err != nil {
		t.Fatal(err)
	}
	if _, err := keys.find(public); err != nil {
		t.Error(err)
	}
}

func TestAKeyThatCannotBeReadIsNamedWithTheReason(t *testing.T) {
	dir, logged := t.TempDir(), new(strings.Builder)
	_, nationKey := charter.NewKey()
	public, _ := charter.NewKey()
	if err := os.WriteFile(filepath.Join(dir, "new.key"), []byte("cut short"), 0o600); err != nil {
		t.Fatal(err)
	}
	keys := newKeyring(nationKey, dir, slog.New(slog.NewTextHandler(logged, nil)))
	const why = "new.key: not a private key in PEM"
	if _, err := keys.find(public); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("the error is: %v", err)
	}
	if keys.findAfresh(public); strings.Count(logged.String(), why) != 1 {
		t.Errorf("after two readings the log is: %s", logged)
	}
}
