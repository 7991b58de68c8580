package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/controls"
	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/launch/launchtest"
)

// A terminal is a user's folder, in which they run the real program.
type terminal struct {
	*testing.T
	binary, dir string
}

func newTerminal(t *testing.T) terminal {
	t.Parallel()
	return terminal{t, launchtest.Binary(t), t.TempDir()}
}

func (u terminal) try(line string) (string, error) {
	ctx, cancel := host.WithTimeout(u.Context(), 2*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, u.binary, strings.Fields(line)...)
	cmd.Dir = u.dir
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (u terminal) expect(line, want string) string {
	u.Helper()
	out, err := u.try(line)
	if err != nil || !strings.Contains(out, want) {
		u.Fatalf("boreal %s: want %q, got %v:\n%s", line, want, err, out)
	}
	return out
}

func (u terminal) decode(line string, into any) {
	u.Helper()
	if err := json.Unmarshal([]byte(u.expect(line+" --json", "")), into); err != nil {
		u.Fatal(err)
	}
}

// up returns once the Accord is ready, with all that was printed until then.
func (u terminal) up(cmd *exec.Cmd) (_ *exec.Cmd, printed string) {
	u.Helper()
	out, err := os.CreateTemp(u.dir, "up")
	if err != nil {
		u.Fatal(err)
	}
	defer out.Close()
	// The child dies with the thread that forks it. Left free, that thread could be
	// taken by another test's launcher, and end with one of that Accord's processes.
	runtime.LockOSThread()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = out, out, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		u.Fatal(err)
	}
	u.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait()
		u.awaitNoProcesses()
	})
	launchtest.Await(u, 2*time.Minute, func(context.Context) error {
		text, _ := os.ReadFile(out.Name())
		if printed = string(text); strings.Contains(printed, "boreal: ") {
			u.Fatal(printed)
		}
		if !strings.Contains(printed, "Ctrl-C stops everything") {
			return errors.New(printed)
		}
		return nil
	})
	return cmd, printed
}

func (u terminal) command(line string) *exec.Cmd {
	cmd := exec.Command(u.binary, strings.Fields(line)...)
	cmd.Dir = u.dir
	return cmd
}

// processes returns the command lines that mention the folder.
func (u terminal) processes() (lines []string) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); strings.Contains(string(line), u.dir) {
			lines = append(lines, strings.ReplaceAll(string(line), "\x00", " "))
		}
	}
	return lines
}

func (u terminal) awaitNoProcesses() {
	u.Helper()
	// Not by the test's context, which has ended by the time of a cleanup.
	deadline := time.Now().Add(20 * time.Second)
	for tick := time.Tick(20 * time.Millisecond); len(u.processes()) > 0; <-tick {
		if time.Now().After(deadline) {
			u.Fatalf("left behind: %q", u.processes())
		}
	}
}

func TestUpRunsAnOrderAndResumesHoweverItEnds(t *testing.T) {
	u := newTerminal(t)
	cmd, printed := u.up(u.command("up --nations 2 --stations 4 --satellites 6 --speed 900 --port 0"))
	if got := len(u.processes()); got != 2*3+4+6 {
		t.Errorf("%d processes are running", got)
	}
	u.expect(regexp.MustCompile(`order submit .*`).FindString(printed)+" --id first", "executed")
	if out, err := u.try("order submit --satellite 0 --profile boreal-data/profile-read.json"); err == nil {
		t.Errorf("the token for reading could task:\n%s", out)
	}
	token := regexp.MustCompile(`#token=\S+`).FindString(printed)

	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL, syscall.SIGTERM} {
		id := "before-" + strconv.Itoa(int(signal))
		u.expect("order submit --satellite 1 --not-before 30h --not-after 40h --acknowledge in_turn --id "+id, "held")
		u.expect("lab pause --station 1", "paused station 1")
		var before, after client.Status
		u.decode("status", &before)
		if err := syscall.Kill(-cmd.Process.Pid, signal); err != nil {
			t.Fatal(err)
		}
		if err := cmd.Wait(); signal == syscall.SIGKILL {
			u.awaitNoProcesses()
		} else if left := u.processes(); err != nil || len(left) > 0 {
			t.Fatalf("after %v, up ended with %v and left %q", signal, err, left)
		}

		cmd, printed = u.up(u.command("up --speed 1 --port 0"))
		u.decode("status", &after)
		if after.MissionTime.Before(before.MissionTime) || !strings.Contains(printed, "resumed") || !strings.Contains(printed, token) {
			t.Errorf("after %v at %v, the clock shows %v:\n%s", signal, before.MissionTime, after.MissionTime, printed)
		}
		u.expect("order get first", "executed")
		u.expect("order get "+id, id)
	}
}

func TestUpEndsWithGoRun(t *testing.T) {
	u := newTerminal(t)
	cmd, _ := u.up(exec.Command("go", "run", ".", "up", "--nations=1", "--replicas=1", "--stations=1", "--satellites=1", "--port=0", "--dir", u.dir))
	if err := cmd.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	u.awaitNoProcesses()
}

func TestUpExplainsATakenPort(t *testing.T) {
	u := newTerminal(t)
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	port := taken.Addr().(*net.TCPAddr).Port
	out, err := u.try(fmt.Sprintf("up --nations 1 --stations 1 --satellites 1 --port %d", port))
	if err == nil || !strings.Contains(out, fmt.Sprintf("port %d is taken", port)) || !strings.Contains(out, "--port") || len(u.processes()) > 0 {
		t.Errorf("got %v:\n%s", err, out)
	}
}

func TestLabBreaksAndMendsTheAccord(t *testing.T) {
	u := newTerminal(t)
	u.up(u.command("up --nations 2 --stations 2 --satellites 6 --port 0"))
	awaitLink := func(want string) {
		t.Helper()
		launchtest.Await(t, 30*time.Second, func(context.Context) error {
			var status client.Status
			if u.decode("status", &status); status.Partners[0].Link != want {
				return fmt.Errorf("the link is %s, want %s", status.Partners[0].Link, want)
			}
			return nil
		})
	}
	awaitLab := func(done func(controls.Status) bool) {
		t.Helper()
		launchtest.Await(t, 30*time.Second, func(context.Context) error {
			var status controls.Status
			if u.decode("lab status", &status); !done(status) {
				return fmt.Errorf("the lab shows %+v", status)
			}
			return nil
		})
	}

	awaitLink("direct")
	u.expect("lab cut Brennia", "cut off Brennia")
	u.expect("lab cut 1", "cut off Brennia")
	u.expect("lab kill --nation Brennia", "killed replica")
	awaitLink("none")
	u.expect("order submit --nation Brennia --satellite 0", "accepted")
	awaitLab(func(s controls.Status) bool {
		return len(s.Faults) == 2 && s.Nations[1].Cut && s.Running == s.Processes-1
	})
	for _, line := range []string{"lab cut Atlantis", "lab cut --link 0", "lab slow", "lab slow --rtt -1s", "lab kill", "lab pause --satellite 6"} {
		if out, err := u.try(line); err == nil {
			t.Errorf("boreal %s: %s", line, out)
		}
	}

	u.expect("lab heal", "healed")
	u.expect("lab restart --nation Brennia", "restarted replica")
	u.expect("lab restart --station 0", "restarted station 0")
	u.expect("lab pause --nation 0 --replica all", "paused replica 0 of Aldmark, replica 1")
	u.expect("lab resume", "resumed")
	awaitLink("direct")
	u.expect("lab crisis --nation 1", "Brennia wants")
	awaitLab(func(s controls.Status) bool {
		broken := slices.ContainsFunc(s.Nations, func(n controls.NationStatus) bool { return n.Cut || !n.Replicas[0].Ready })
		return !broken && len(s.Faults)+len(s.Crashes) == 0 && s.Running == s.Processes && s.Crisis.Granted > 0
	})
}

func TestTheRunbooksRehearsalShowsAHaltAndEndsIt(t *testing.T) {
	u := newTerminal(t)
	runbook, err := os.ReadFile("../../docs/rehearsals.md")
	if err != nil {
		t.Fatal(err)
	}
	rehearsal := regexp.MustCompile(`(?s)\n## A halt\n(.*?)\n## `).FindSubmatch(runbook)
	blocks := regexp.MustCompile(`(?m)(^    .+\n)+`).FindAllString(string(rehearsal[1]), -1)
	if len(blocks) != 2 {
		t.Fatalf("the rehearsal has %d parts, want one that halts and one that ends the halt", len(blocks))
	}
	shell := func(ctx context.Context, script string) (string, error) {
		cmd := exec.CommandContext(ctx, "sh", "-ec", `boreal() { "$0" "$@"; }; `+script, u.binary)
		cmd.Dir = u.dir
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	u.up(u.command("up --nations 2 --stations 4 --satellites 6 --port 0"))
	for i, block := range blocks {
		last := strings.LastIndex(strings.TrimSpace(block), "\n") + len("    ")
		if out, err := shell(t.Context(), block[:last]); err != nil {
			t.Fatalf("%v:\n%s", err, out)
		}
		launchtest.Await(t, 2*time.Minute, func(ctx context.Context) error {
			if out, err := shell(ctx, block[last:]); err != nil || strings.Contains(out, "HALTED") != (i == 0) {
				return fmt.Errorf("after part %d the status is %v:\n%s", i+1, err, out)
			}
			return nil
		})
	}
}
