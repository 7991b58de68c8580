package logbook

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

const writerEnv = "LOGBOOK_TEST_WRITER"

func TestMain(m *testing.M) {
	if dir := os.Getenv(writerEnv); dir != "" {
		fmt.Fprintln(os.Stderr, count(in(dir), 1<<30, os.Stdout))
		os.Exit(1)
	}
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

func in(dir string) Config {
	return Config{StatePath: filepath.Join(dir, "data", "state"), LogPath: filepath.Join(dir, "log"), Format: "test 1"}
}

// count commits the next numbers, each as a key and as a line of the log.
func count(config Config, more int, confirm io.Writer) error {
	l, state, err := Open(config)
	if err != nil {
		return err
	}
	for n := len(state); n < len(state)+more; n++ {
		line := fmt.Appendln(nil, n)
		if err := l.Commit(map[string][]byte{strconv.Itoa(n): line}, line); err != nil {
			return err
		}
		confirm.Write(line)
	}
	return l.Close()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contents(t testing.TB, path string) []byte {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return text
}

// inStep checks that the log has each of the state's numbers once, and returns how many.
func inStep(t *testing.T, config Config) int {
	t.Helper()
	l, state, err := Open(config)
	must(t, err)
	must(t, l.Close())
	var want []byte
	for n := range len(state) {
		want = fmt.Appendln(want, n)
	}
	if got := contents(t, config.LogPath); !bytes.Equal(got, want) {
		t.Fatalf("the state has %d numbers, and the log %v", len(state), strings.Fields(string(got)))
	}
	return len(state)
}

func TestStateAndLogAgreeAfterSIGKILL(t *testing.T) {
	dir := t.TempDir()
	for round := range 25 {
		writer := exec.Command(os.Args[0])
		writer.Env, writer.Stderr = append(os.Environ(), writerEnv+"="+dir), os.Stderr
		out, err := writer.StdoutPipe()
		must(t, err)
		must(t, writer.Start())
		confirmed := -1
		for lines, seen := bufio.NewScanner(out), 0; lines.Scan(); seen++ {
			if confirmed, _ = strconv.Atoi(lines.Text()); seen == round%7 {
				must(t, writer.Process.Kill())
			}
		}
		if writer.Wait(); confirmed < 0 || inStep(t, in(dir)) <= confirmed {
			t.Fatalf("number %d was confirmed, and isn't there", confirmed)
		}
	}
}

func TestALogCutAnywhereSinceItsLastSyncIsCompleted(t *testing.T) {
	config := in(t.TempDir())
	must(t, count(config, maxTail+5, io.Discard))
	whole, state := contents(t, config.LogPath), contents(t, config.StatePath)
	for lost := range 5*len("20\n") + 1 {
		must(t, os.WriteFile(config.StatePath, state, 0o600))
		must(t, os.WriteFile(config.LogPath, whole[:len(whole)-lost], 0o600))
		inStep(t, config)
	}
}

// A station logs this way, and saves once a second.
func TestLinesWithoutChangesOutliveAPowerCutAfterTheNextCommit(t *testing.T) {
	for name, changes := range map[string]map[string][]byte{"empty": nil, "with a change": {"key": []byte("value")}} {
		config := in(t.TempDir())
		l, _, err := Open(config)
		must(t, err)
		must(t, l.Commit(nil, []byte("sealed\n")))
		must(t, l.Commit(changes, nil))
		must(t, os.Truncate(config.LogPath, l.log.synced))
		must(t, l.Close())
		if got := contents(t, config.LogPath); string(got) != "sealed\n" {
			t.Errorf("after a commit that is %s, the log holds %q", name, got)
		}
	}
}

// A satellite reports what it has committed, and then the log is the only
// witness of that which outlasts its state.
func TestCommittedLinesOutliveAPowerCutThatAlsoTakesTheState(t *testing.T) {
	config := in(t.TempDir())
	l, _, err := Open(config)
	must(t, err)
	must(t, l.Commit(map[string][]byte{"order": []byte("executed")}, []byte("executed\n")))
	must(t, os.Truncate(config.LogPath, l.log.synced))
	must(t, errors.Join(l.Close(), os.Remove(config.StatePath)))
	must(t, count(config, 0, io.Discard))
	if got := contents(t, config.LogPath); string(got) != "executed\n" {
		t.Errorf("the log holds %q", got)
	}
}

func TestAnOldStateRepeatsNoLine(t *testing.T) {
	config := in(t.TempDir())
	must(t, count(config, 3, io.Discard))
	old := contents(t, config.StatePath)
	must(t, count(config, 3, io.Discard))
	before := contents(t, config.LogPath)
	must(t, os.WriteFile(config.StatePath, old, 0o600))
	must(t, count(config, 0, io.Discard))
	if after := contents(t, config.LogPath); !bytes.Equal(before, after) {
		t.Errorf("the log went from %q to %q", before, after)
	}
}

// fillBut pads the log, with a line of zeros that takes no room on the disk, until it lacks some bytes of being full.
func fillBut(t *testing.T, config Config, lacking int64) {
	file, err := os.OpenFile(config.LogPath, os.O_WRONLY|os.O_CREATE, 0o600)
	must(t, err)
	_, err = file.WriteAt([]byte("\n"), MaxLogBytes-lacking-1)
	must(t, errors.Join(err, file.Close()))
}

// wantLogs checks what follows the earlier log's padding, and all of the log.
func wantLogs(t *testing.T, config Config, earlier, later string) {
	t.Helper()
	if got := contents(t, EarlierPath(config.LogPath)); !bytes.HasSuffix(got, []byte("\x00\n"+earlier)) || got[0] != 0 {
		t.Errorf("the earlier log is %q...%q, want %q", got[:min(len(got), 20)], got[max(len(got)-20, 0):], earlier)
	}
	if got := contents(t, config.LogPath); string(got) != later {
		t.Errorf("the log is %.40q, want %q", got, later)
	}
}

func TestAFullLogBecomesTheEarlierOneAndNoLineIsLostOrRepeated(t *testing.T) {
	config := in(t.TempDir())
	fillBut(t, config, 4)
	must(t, count(config, 2, io.Discard))
	old := contents(t, config.StatePath)
	must(t, count(config, 2, io.Discard))
	wantLogs(t, config, "0\n1\n", "2\n3\n")

	must(t, os.Truncate(config.LogPath, 3))
	must(t, count(config, 0, io.Discard))
	wantLogs(t, config, "0\n1\n", "2\n3\n")

	must(t, os.WriteFile(config.StatePath, old, 0o600))
	must(t, count(config, 0, io.Discard))
	wantLogs(t, config, "0\n1\n", "2\n3\n")
}

// The state has a copy of the first line, which must not bring it back.
func TestLinesBeforeTheEarlierLogAreGoneForGood(t *testing.T) {
	config := in(t.TempDir())
	l, _, err := Open(config)
	must(t, err)
	must(t, l.Commit(map[string][]byte{"key": []byte("value")}, []byte("first\n")))
	filler := append(make([]byte, MaxLogBytes), '\n')
	for _, lines := range [][]byte{filler, filler, []byte("last\n")} {
		must(t, l.Commit(nil, lines))
	}
	must(t, l.Close())
	must(t, count(config, 0, io.Discard))
	wantLogs(t, config, "", "last\n")
}

// A crash between a rotation and its commit leaves the same state as these lines do.
func TestTheStateOutlivesARotationForLinesWithoutChanges(t *testing.T) {
	config := in(t.TempDir())
	fillBut(t, config, 2)
	l, _, err := Open(config)
	must(t, err)
	must(t, l.Commit(map[string][]byte{"order": []byte("executed")}, []byte("0\n")))
	must(t, errors.Join(l.Commit(nil, []byte("rejected\n")), l.Close()))
	l, state, err := Open(config)
	must(t, err)
	must(t, l.Close())
	if string(state["order"]) != "executed" {
		t.Errorf("the state is %q, and has lost the order", state)
	}
	wantLogs(t, config, "0\n", "rejected\n")
}

func TestAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	config := in(t.TempDir())
	must(t, count(config, 3, io.Discard))
	newer := config
	newer.Format = "test 2"
	if _, _, err := Open(newer); !errors.Is(err, ErrFormat) {
		t.Errorf("got %v, want ErrFormat", err)
	}
	if n := inStep(t, config); n != 3 {
		t.Errorf("%d numbers are left of 3", n)
	}
}

func TestASecondProcessIsKeptOut(t *testing.T) {
	config := in(t.TempDir())
	l, _, err := Open(config)
	must(t, err)
	defer l.Close()
	if _, _, err := Open(config); err == nil {
		t.Error("the state is open twice")
	}
}

func TestAFlippedBitSetsTheStateAside(t *testing.T) {
	config := in(t.TempDir())
	l, _, err := Open(config)
	must(t, err)
	must(t, errors.Join(l.Commit(map[string][]byte{"order": []byte("executed")}, nil), l.Close()))
	damaged := bytes.ReplaceAll(contents(t, config.StatePath), []byte("executed"), []byte("exectted"))
	must(t, os.WriteFile(config.StatePath, damaged, 0o600))
	if n := inStep(t, config); n != 0 || !bytes.Equal(contents(t, config.StatePath+".corrupt"), damaged) {
		t.Errorf("%d records came from a corrupt state, or it wasn't kept", n)
	}
}

// FuzzDamage overwrites or cuts the state anywhere. It may come back old or
// empty, but never wrong.
func FuzzDamage(f *testing.F) {
	source := in(f.TempDir())
	must(f, count(source, 200, io.Discard))
	good := contents(f, source.StatePath)
	for offset := 0; offset < min(len(good), 12<<12); offset += 1 << 12 {
		f.Add(uint(offset+8), bytes.Repeat([]byte{0xff}, 40))
		f.Add(uint(offset), []byte{})
	}
	f.Fuzz(func(t *testing.T, offset uint, garbage []byte) {
		damaged := bytes.Clone(good)
		if offset %= uint(len(good)); len(garbage) == 0 {
			damaged = damaged[:offset]
		}
		copy(damaged[offset:], garbage)
		config := Config{StatePath: filepath.Join(t.TempDir(), "state"), Format: source.Format}
		must(t, os.WriteFile(config.StatePath, damaged, 0o600))
		l, state, err := Open(config)
		must(t, err)
		defer l.Close()
		for key, value := range state {
			if string(value) != key+"\n" {
				t.Fatalf("%q came back as %q", key, value)
			}
		}
	})
}
