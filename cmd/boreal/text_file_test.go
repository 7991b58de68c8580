package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAFileIsReadAsSavedOrSaysWhyNot(t *testing.T) {
	d, path := &desk{timeout: time.Hour, patience: time.NewTimer(time.Hour)}, filepath.Join(t.TempDir(), "file")
	for saved, want := range map[string]string{
		"\ufeffTromsø": "[Tromsø]", "\xff\xfeT\x00\xf8\x00": "[Tø]", "Troms\xf8": "save it as UTF-8", strings.Repeat("a", 1<<20+1): "over 1 MiB",
	} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		text, err := d.readText(path, 1<<20)
		if got := fmt.Sprintf("[%s] %v", text, err); !strings.Contains(got, want) {
			t.Errorf("%.20q gave %.100s, want %s", saved, got, want)
		}
	}
}
