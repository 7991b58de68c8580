package drill

import (
	"os"
	"path/filepath"
	"testing"

	"accord.example/boreal/internal/lab/record"
)

func TestABugThatAReplicaGotOverIsAMishap(t *testing.T) {
	dir, r := t.TempDir(), new(record.Record)
	for name, text := range map[string]string{
		"nation-0-replica-0.log": "INFO leading\n",
		"nation-0-replica-1.log": "INFO leading\nERROR a sibling's ledger differs from this one's\nERROR a sibling's ledger differs from this one's\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := noteLoggedBugs(r, dir); err != nil || len(r.Mishaps) != 1 {
		t.Errorf("the mishaps are %+v, %v", r.Mishaps, err)
	}
}
