package drill

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"accord.example/boreal/internal/lab/record"
)

// loggedBugs are what a replica logs when it has recovered from a bug by itself. Its clients may notice nothing.
var loggedBugs = []string{"ledger differs", "http: panic serving"}

// noteLoggedBugs adds a mishap for the first line of each kind in each replica's log.
func noteLoggedBugs(r *record.Record, logDir string) error {
	paths, err := filepath.Glob(filepath.Join(logDir, "nation-*.log"))
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for _, bug := range loggedBugs {
			for line := range bytes.Lines(text) {
				if bytes.Contains(line, []byte(bug)) {
					r.Mishaps = append(r.Mishaps, record.Mishap{At: r.Run.Read, What: fmt.Sprintf("%s has: %s", filepath.Base(path), bytes.TrimSpace(line))})
					break
				}
			}
		}
	}
	return err
}
