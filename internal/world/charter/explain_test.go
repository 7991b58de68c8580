package charter

import (
	"strings"
	"testing"
)

func TestAMistypedCharterNamesTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"version: 1\nstart: 2027-01-08 7am\n":       "must be a time such as",
		"version: 1\nstart: 2027-01-08 07:00:00Z\n": "uplink_bit_s is missing", // so the time was taken
		"version:\u00a01\nname: A\n":                "line 1 has a no-break space",
		"version: 1\nnations:\n\t- name: A\n":       "line 3 is indented with a tab",
	} {
		if _, err := decode([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}
