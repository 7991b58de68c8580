package main

import (
	"strings"
	"testing"
)

func TestJSONHasNoRawControlCharacter(t *testing.T) {
	var out strings.Builder
	if err := (&desk{out: &out}).printJSON("é\u009b2J\x7f"); err != nil || out.String() != `"é\u009b2J\u007f"`+"\n" {
		t.Errorf("it printed %q, %v", out.String(), err)
	}
}
