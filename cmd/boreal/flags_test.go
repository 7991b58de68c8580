package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/launch/launchtest"
)

// A vote, a gift or an order can't be taken back, so a command that is in doubt must send nothing.
func TestTheCommandLineSendsOnlyWhatItWasPlainlyTold(t *testing.T) {
	writes := make(chan string, 100)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			body, _ := io.ReadAll(r.Body)
			writes <- string(body)
		}
		io.WriteString(w, `{"name":"a","mission_time":"2027-01-01T00:00:00Z","partners":[{"nation":1,"name":"b"},{"nation":2,"name":"c"}]}`)
	}))
	defer node.Close()
	sent := func(command, input string) (body string) {
		cmd := exec.CommandContext(t.Context(), launchtest.Binary(t), strings.Fields(command)...)
		cmd.Env, cmd.Stdin = []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}, strings.NewReader(input)
		err := cmd.Run()
		for len(writes) > 0 {
			body = <-writes
		}
		if body == "" && err == nil {
			t.Errorf("%s sent nothing, and did not fail", command)
		}
		return body
	}
	for _, test := range []struct{ command, input, want string }{
		{command: "motion revoke 2 --satellites="},
		{command: "motion revoke 2 --satellites ,"},
		{command: "motion revoke 2 --satellites 1 --satellites 2"},
		{command: "motion revoke 2 --nation="},
		{command: "motion grant 2 --key="},
		{command: "lend --to 1 --to 2 --satellite 1 --hour 3h --seconds 1"},
		{command: "order submit --satellite 1 --not-before="},
		{command: "order submit --file -", input: `{"id":"a","satellite":1,"satellite":2,"duration_s":4}`},
		{command: "order submit --file -", input: `{"id":"a","satellite":1,"not_before":null,"duration_s":4}`},
		{command: "lend --to 1 --satellite 010 --hour 3h --seconds 1", want: `"satellite":10,`},
		{command: "motion revoke 2 --satellites 1-2,5 --reason=", want: `"satellites":[1,2,5]`},
		{command: "policy --bar-satellites= --bar-partners 1 --bar-partners 2", want: `"barred_partners":[1,2],"barred_satellites":[]`},
	} {
		if body := sent(test.command, test.input); !strings.Contains(body, test.want) || test.want == "" && body != "" {
			t.Errorf("%s %s sent %q, want %q", test.command, test.input, body, test.want)
		}
	}
}
