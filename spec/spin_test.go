// Package spec_test checks the Spin models, and checks that each fails when a rule is taken out of it.
package spec_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// With it, the searches take some minutes of processor time more. They are of designs
// that were not kept (journal/holds.md). Turn it on after a change to one of their models.
var allSearches = flag.Bool("all-searches", false, "also run the searches that CI leaves out")

// A check is one exhaustive search of a model.
type check struct {
	defines string // such as "N=5 NO_FLOOR"
	// violates is a part of the assertion that must fail. If it is empty, none may.
	violates string
	long     bool // runs only when BOREAL_LONG=1
	small    bool // is long, but not worth optimizing
	byHand   bool // runs only with -all-searches
}

var (
	violation = regexp.MustCompile(`pan:1: .*`)
	states    = regexp.MustCompile(`\S+ states, stored`)
	cutShort  = regexp.MustCompile(`Search not completed|search depth too small|out of memory|MEMLIM bound`)
)

func checkModel(t *testing.T, model string, checks []check) {
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("skipped without Debian's %s", tool)
		}
	}
	for _, c := range checks {
		t.Run(c.defines, func(t *testing.T) {
			if c.long && os.Getenv("BOREAL_LONG") != "1" {
				t.Skip("skipped unless BOREAL_LONG=1")
			}
			if c.byHand && !*allSearches {
				t.Skip("skipped without -all-searches")
			}
			t.Parallel()
			report := search(t, model, c)
			found := violation.FindString(report)
			t.Log(states.FindString(report), found)
			if c.violates == "" && (!strings.Contains(report, "errors: 0") || cutShort.MatchString(report)) {
				t.Errorf("the model must hold in every state:\n%s", report)
			}
			if !strings.Contains(found, c.violates) {
				t.Errorf("the model must violate %q:\n%s", c.violates, report)
			}
		})
	}
}

func search(t *testing.T, model string, c check) string {
	source, err := filepath.Abs(model)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(source); err != nil { // also tells the test cache about the model
		t.Fatal(err)
	}
	dir := t.TempDir()
	run := func(name string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Dir = dir
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", name, err, output)
		}
		return string(output)
	}
	var defines []string
	for define := range strings.FieldsSeq(c.defines) {
		defines = append(defines, "-D"+define)
	}
	run("spin", append(defines, "-a", source)...)
	optimize := "-O0" // a short search takes less time than optimizing it would
	if c.long && !c.small || c.byHand {
		optimize = "-O2"
	}
	run("gcc", optimize, "-w", "-DSAFETY", "-DMEMLIM=4000", "-o", "pan", "pan.c")
	return run("./pan", "-m100000", "-w24", "-n")
}
