package node

import (
	"os"
	"path/filepath"
	"testing"

	"accord.example/boreal/internal/charter"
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
