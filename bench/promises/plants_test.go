package main

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryCheckHasAPlantAndEveryPlantACheck(t *testing.T) {
	planted := map[string]bool{}
	for _, p := range slices.Concat(slices.Collect(maps.Values(plants))...) {
		planted[p.Check] = true
	}
	for _, c := range checks {
		if !planted[c.Name] {
			t.Errorf("%s has no plant", c.Name)
		}
		delete(planted, c.Name)
	}
	for name := range planted {
		t.Errorf("a plant is for %s, which is no check", name)
	}
}

func TestTheListOfPromisesAndTheChecksNameEachOther(t *testing.T) {
	judges := map[string]string{}
	for _, row := range regexp.MustCompile(`(?m)^\| (P\d+) \|.*\|(.*)\|$`).FindAllStringSubmatch(string(must(os.ReadFile("promises.md"))), -1) {
		if judges[row[1]] != "" {
			t.Errorf("%s is listed twice", row[1])
		}
		judges[row[1]] = row[2]
		for _, named := range regexp.MustCompile("`(.*?)`").FindAllStringSubmatch(row[2], -1) {
			if !slices.ContainsFunc(checks, func(c Check) bool { return c.Name == named[1] }) {
				t.Errorf("%s names %s, which is no check", row[1], named[1])
			}
		}
	}
	for _, c := range checks {
		for promise := range strings.FieldsSeq(c.Promises) {
			if !strings.Contains(judges[promise], "`"+c.Name+"`") {
				t.Errorf("%s judges %s, and the list doesn't say so", c.Name, promise)
			}
		}
	}
}

func TestAStallExcusesOnlyItsOwnLength(t *testing.T) {
	f := &Facts{Record: &Record{Header: Header{Faults: []*Fault{
		{Do: "stall", From: 5, To: 7}, {Do: "stall", From: 0, To: 2}, {Do: "stall", From: 5.5, To: 6},
		{Do: "flood", From: 0, To: 20}, {Do: "stall", From: 9, To: 11}, {Do: "stall", From: 15, To: 16},
	}}}}
	if got := f.unstalled(1, 10); got != 5 {
		t.Errorf("got %v unstalled seconds, want 5", got)
	}
}
