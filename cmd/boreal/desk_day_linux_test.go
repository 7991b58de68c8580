package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	// A step of the manual is an indented command after a $, with any text that it is fed up to END, and the lines under it.
	manualStep = regexp.MustCompile(`(?m)^    \$ (.*<<'END'\n(?s:.*?)\n    END|.*)\n((?:    [^$].*\n)*)`)
	manualTime = regexp.MustCompile(`\d{4}-\d\d-\d\d[ T]\d\d:\d\d:\d\d`)
)

// TestTheDesksDay runs the commands of docs/desk.md in a shell. Each must print the lines that the page shows, in that order
// and among any others. Times may differ, and ... stands for anything. A command must fail just if the page shows its complaint.
func TestTheDesksDay(t *testing.T) {
	u := newTerminal(t)
	page, err := os.ReadFile("../../docs/desk.md")
	if err == nil {
		err = os.Symlink(u.binary, filepath.Join(u.dir, "boreal"))
	}
	steps := manualStep.FindAllStringSubmatch(string(page), -1)
	if err != nil || len(steps) == 0 || len(steps) != strings.Count(string(page), "    $ ") {
		t.Fatalf("found %d steps: %v", len(steps), err)
	}
	for _, step := range steps {
		line, shown := strings.ReplaceAll(step[1], "\n    ", "\n"), step[2]
		if flags, starts := strings.CutPrefix(line, "boreal up"); starts {
			u.up(u.command("up --port 0" + flags))
			continue
		}
		cmd := exec.CommandContext(t.Context(), "sh", "-c", line)
		cmd.Dir, cmd.Env = u.dir, []string{"PATH=" + u.dir + ":" + os.Getenv("PATH")}
		printed, err := cmd.CombinedOutput()
		t.Logf("$ %s\n%s", line, printed)
		if !patternOf(shown).Match(printed) || (err != nil) != strings.Contains(shown, "    boreal: ") {
			t.Fatalf("that ended with %v, and the page shows:\n%s", err, shown)
		}
	}
}

func patternOf(shown string) *regexp.Regexp {
	var lines []string
	for line := range strings.Lines(manualTime.ReplaceAllString(shown, "...")) {
		words := strings.Fields(strings.ReplaceAll(regexp.QuoteMeta(line), `\.\.\.`, ".*"))
		lines = append(lines, "^ *"+strings.Join(words, " +")+" *$")
	}
	return regexp.MustCompile("(?m)" + strings.Join(lines, "(?s:.*)"))
}
