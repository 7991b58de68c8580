package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"accord.example/boreal/client"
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
		{command: "policy --retention 500ms"},
		{command: "policy --retention 0 --reserve 40"},
		{command: "policy --retention 48h500ms"},
		{command: "opportunities --target 10,60 --duration 500ms"},
		{command: "opportunities --target 10,60 --duration 1500ms"},
		{command: "order submit --satellite 1 --duration 1500ms"},
		{command: "order submit --file -", input: `{"id":"a","satellite":1,"satellite":2,"duration_s":4}`},
		{command: "order submit --file -", input: `{"id":"a","satellite":1,"not_before":null,"duration_s":4}`},
		{command: "lend --to 1 --satellite 010 --hour 3h --seconds 1", want: `"satellite":10,`},
		{command: "motion revoke 2 --satellites 1-2,5 --reason=", want: `"satellites":[1,2,5]`},
		{command: "policy --retention 48h", want: `"retention_s":172800`},
		{command: "policy --bar-satellites= --bar-partners 1 --bar-partners 2", want: `"barred_partners":[1,2],"barred_satellites":[]`},
	} {
		if body := sent(test.command, test.input); !strings.Contains(body, test.want) || test.want == "" && body != "" {
			t.Errorf("%s %s sent %q, want %q", test.command, test.input, body, test.want)
		}
	}
}

func TestNoCommandTakesAnEmptyArgument(t *testing.T) {
	for _, args := range [][]string{
		{"order", "watch", ""}, {"order", "get", ""}, {"order", "cancel", ""}, {"token", "revoke", ""},
		{"motion", "revoke", ""}, {"set-time", "now", ""}, {"lab", "cut", "0", ""}, {"charter", "check", ""},
	} {
		if output, ok := runBoreal(t, []string{}, args...); ok || !strings.Contains(output, "is empty") {
			t.Errorf("%q said %s", args, output)
		}
	}
	for _, ask := range []string{"__complete", "__completeNoDesc"} {
		if output, ok := runBoreal(t, []string{}, ask, "order", ""); !ok || !strings.Contains(output, "submit") {
			t.Errorf("%s said %s", ask, output)
		}
	}
}

// A stub answers every read with a status, and passes on the bodies of writes.
func stub(t *testing.T, status func(*http.Request) string) (url string, writes chan string) {
	writes = make(chan string, 100)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			body, _ := io.ReadAll(r.Body)
			writes <- string(body)
		}
		io.WriteString(w, status(r))
	}))
	t.Cleanup(node.Close)
	return node.URL, writes
}

func TestACommandActsAsTheNationThatWasNamedOrNotAtAll(t *testing.T) {
	a, byA := stub(t, func(*http.Request) string { return `{"name":"a","partners":[{"nation":1,"name":"b"}]}` })
	b, byB := stub(t, func(*http.Request) string { return `{"nation":1,"name":"b","partners":[{"nation":0,"name":"a"}]}` })
	profile := filepath.Join(t.TempDir(), "profile.json")
	if err := (client.Profile{Nations: []client.Access{{Nation: 1, Name: "b", Endpoints: []string{b}, Token: "t"}}}).Save(profile); err != nil {
		t.Fatal(err)
	}
	for flags, want := range map[string][2]int{"--nation=a": {1, 0}, "--nation=b": {0, 0}, "--nation=nowhere": {0, 0}, "--profile=" + profile: {0, 1}} {
		output, ok := runBoreal(t, []string{"BOREAL_ENDPOINT=" + a, "BOREAL_TOKEN=t"}, "motion", "revoke", "1", flags)
		if got := [2]int{len(byA), len(byB)}; got != want || ok != (want != [2]int{}) {
			t.Errorf("with %s the two nations voted %v times, want %v: %s", flags, got, want, output)
		}
		for _, writes := range []chan string{byA, byB} {
			for len(writes) > 0 {
				<-writes
			}
		}
	}
}

func TestARelativeTimeIsNotReckonedFromAClockThatNoSiblingHasConfirmed(t *testing.T) {
	var knows atomic.Bool
	url, writes := stub(t, func(r *http.Request) string {
		if r.URL.Path == "/v1/satellites" {
			knows.Store(true)
		}
		return `{"partners":[{"nation":1}],` + map[bool]string{
			false: `"mission_time":"2027-01-02T00:00:00Z","time_unknown":true}`, true: `"mission_time":"2027-01-01T00:00:00Z"}`,
		}[knows.Load()]
	})
	output, _ := runBoreal(t, []string{"BOREAL_ENDPOINT=" + url, "BOREAL_TOKEN=t"}, strings.Fields("lend --to 1 --satellite 1 --hour 3h --seconds 1")...)
	if len(writes) == 0 {
		t.Fatal(output)
	}
	if gift := <-writes; !strings.Contains(gift, "2027-01-01T03:00:00Z") {
		t.Errorf("it gave %s", gift)
	}
}

func TestACommandPassesOnWhatTheAnswerAdmits(t *testing.T) {
	url, _ := stub(t, func(*http.Request) string {
		return `{"ready":true,"partial":true,"state":"expired","reason":"cut_short","ran":"partly"}`
	})
	env := []string{"BOREAL_ENDPOINT=" + url, "BOREAL_TOKEN=t"}
	if output, _ := runBoreal(t, env, "status"); !strings.Contains(output, "at least 0 deeds") {
		t.Errorf("a partial count of loans is shown as whole:\n%s", output)
	}
	if output, ok := runBoreal(t, env, "order", "cancel", "a"); ok || !strings.Contains(output, "too late") {
		t.Errorf("cancelling an order that had started passes for a success:\n%s", output)
	}
}

// Whoever is shown a nation's token can act as that nation.
func TestTheEnvironmentsTokenGoesOnlyToTheNationOfItsEndpoints(t *testing.T) {
	shown := make(chan string, 100)
	url, _ := stub(t, func(r *http.Request) string { shown <- r.Header.Get("Authorization"); return "{}" })
	profile := filepath.Join(t.TempDir(), "profile.json")
	if err := (client.Profile{Nations: []client.Access{{Endpoints: []string{url}, Token: "profile"}}}).Save(profile); err != nil {
		t.Fatal(err)
	}
	for endpoints, want := range map[string]string{
		"": "shell", "127.0.0.1:1," + strings.TrimPrefix(url, "http://"): "shell", "127.0.0.1:1": "profile",
	} {
		if output, ok := runBoreal(t, []string{"BOREAL_ENDPOINT=" + endpoints, "BOREAL_TOKEN=shell"}, "policy", "--profile", profile); !ok {
			t.Fatal(output)
		}
		for len(shown) > 0 {
			if got := <-shown; got != "Bearer "+want {
				t.Errorf("with BOREAL_ENDPOINT=%s, the profile's replica was shown %q", endpoints, got)
			}
		}
	}
}

// deploy.md has a shell name its nation beside its token.
func TestTheEnvironmentsTokenGoesOnlyToTheNationThatItNames(t *testing.T) {
	shown := make(chan string, 100)
	url, _ := stub(t, func(r *http.Request) string { shown <- r.Header.Get("Authorization"); return "{}" })
	profile := filepath.Join(t.TempDir(), "profile.json")
	if err := (client.Profile{Nations: []client.Access{{Nation: 1, Name: "Brennia", Endpoints: []string{url}, Token: "profile"}}}).Save(profile); err != nil {
		t.Fatal(err)
	}
	for nation, want := range map[string]string{"": "shell", "1": "shell", "brennia": "shell", "0": "profile", "Aldmark": "profile"} {
		if output, ok := runBoreal(t, []string{"BOREAL_NATION=" + nation, "BOREAL_TOKEN=shell"}, "policy", "--profile", profile, "-n", "1"); !ok {
			t.Fatal(output)
		}
		for len(shown) > 0 {
			if got := <-shown; got != "Bearer "+want {
				t.Errorf("with BOREAL_NATION=%s, Brennia's replica was shown %q", nation, got)
			}
		}
	}
}
