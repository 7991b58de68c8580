package node

import (
	"os"
	"path/filepath"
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
	if _, err := newKeyring(nationKey, dir).find(public); err != nil {
		t.Error(err)
	}
}

// An older grant's key is missing, so the folder has only just been read.
func TestAKeyThatIsInPlaceBeforeItIsNeededIsFoundAtOnce(t *testing.T) {
	dir := t.TempDir()
	_, nationKey := charter.NewKey()
	lost, _ := charter.NewKey()
	keys := newKeyring(nationKey, dir)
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
