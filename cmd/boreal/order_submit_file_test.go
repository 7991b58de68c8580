package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFileOfOrdersIsReadAsSavedOrSaysWhyNot(t *testing.T) {
	const order = `{"id": "a", "satellite": 5}`
	for text, want := range map[string]string{
		"\ufeff" + order + "\r\n\r\n":                                        "",
		"\xff\xfe" + strings.Join(strings.Split(order, ""), "\x00") + "\x00": "",
		`{"id": "a", "satellite": 5.0}`:                                      "",
		"{\"id\": \"a\", \"note\": \"Troms\xf8\"}":                           "save it as UTF-8",
		"\n":                        "holds no order",
		"[" + order + "]":           "no list around them",
		order + `{"energy_j": "8"}`: `order 2: "energy_j": give a whole number`,
		order + ",\n" + order:       "order 2 is not valid JSON",
	} {
		requests, err := readRequests(strings.NewReader(text))
		if want == "" && (len(requests) != 1 || requests[0].ID != "a" || *requests[0].Satellite != 5) || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave %+v and %v, want %q", text, requests, err, want)
		}
	}
}
