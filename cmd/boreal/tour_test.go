package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// TestTour plays the scripts in testdata/tour with the real program, against one
// Accord. Each script keeps to satellites of its own.
func TestTour(t *testing.T) {
	t.Parallel()
	accord := launchtest.Start(t, launch.Config{Speed: 600, Size: charter.Size{Replicas: 1, Stations: 9}})
	var profile client.Profile
	for nation, name := range []string{"Aldmark", "Brennia", "Corvany"} {
		profile.Nations = append(profile.Nations, client.Access{Nation: nation, Name: name, Endpoints: accord.APIs(nation), Token: accord.Token(nation)})
	}
	testscript.Run(t, testscript.Params{
		Dir: "testdata/tour",
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", env.WorkDir)
			env.Setenv("CHARTER", accord.CharterPath())
			path := filepath.Join(env.WorkDir, client.DefaultProfilePath)
			if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil {
				return err
			}
			if err := os.Symlink(launchtest.Binary(t), filepath.Join(env.WorkDir, "boreal")); err != nil {
				return err
			}
			return profile.Save(path)
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"keep": keepOutput, "await": awaitOutput},
	})
}

// keepOutput is `keep NAME PATTERN`: it sets a variable to what the pattern
// finds in the last command's output.
func keepOutput(ts *testscript.TestScript, _ bool, args []string) {
	ts.Setenv(args[0], regexp.MustCompile(args[1]).FindString(ts.ReadFile("stdout")))
}

// awaitOutput is `await PATTERN COMMAND...`, for news that has a border to cross.
func awaitOutput(ts *testscript.TestScript, _ bool, args []string) {
	deadline := time.Now().Add(20 * time.Second)
	for range time.Tick(50 * time.Millisecond) {
		ts.Check(ts.Exec(args[1], args[2:]...))
		if regexp.MustCompile(args[0]).MatchString(ts.ReadFile("stdout")) {
			return
		}
		if time.Now().After(deadline) {
			ts.Fatalf("no %q in the output", args[0])
		}
	}
}

func TestTimesOnTheCommandLine(t *testing.T) {
	now := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	for text, want := range map[string]string{
		"now": "2027-01-01 12:00:00", "90m": "2027-01-01 13:30:00", "+1h": "2027-01-01 13:00:00", "-2h": "2027-01-01 10:00:00",
		"14:30": "2027-01-01 14:30:00", "09:00": "2027-01-02 09:00:00",
		"2027-01-03T10:00:00+02:00": "2027-01-03 08:00:00", "2027-01-03 10:00:00": "2027-01-03 10:00:00",
		"2027-01-03 10:00:00+02:00": "2027-01-03 08:00:00", "2027-01-03 10:00": "2027-01-03 10:00:00",
	} {
		if got, err := parseWhen(text, now); err != nil || showTime(got) != want {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
}

func FuzzNumberList(f *testing.F) {
	f.Add("0-11,40")
	f.Add("3,2,1-1,,9-")
	f.Fuzz(func(t *testing.T, text string) {
		numbers, err := parseNumberList(text)
		if err != nil {
			return
		}
		if again, err := parseNumberList(showNumbers(numbers, "")); err != nil || !slices.Equal(again, numbers) {
			t.Fatalf("%v came back as %v, %v", numbers, again, err)
		}
	})
}
