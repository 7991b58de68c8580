package deploy

import (
	"bytes"
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"accord.example/boreal/internal/world/release"
)

func TestTheChangelogBeginsWithThisRelease(t *testing.T) {
	_, entries, _ := bytes.Cut(read(t, "../CHANGELOG.md"), []byte("\n## "))
	if !bytes.HasPrefix(entries, []byte(release.Name+"\n")) {
		t.Errorf("the first entry is not for %s", release.Name)
	}
}

func TestAReleaseIsStaticAndTheSameWhereverItIsBuilt(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("compiles everything four times; set BOREAL_LONG=1")
	}
	run := func(dir string, env []string, command ...string) string {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
		return string(output)
	}
	// Each build has its own copy of the sources and an empty cache.
	build := func(env ...string) (dist string) {
		sources := t.TempDir()
		run("..", nil, "cp", "-r", "go.mod", "go.sum", "client", "cmd", "deploy", "internal", sources)
		run(sources, append(env, "GOCACHE="+t.TempDir()), "deploy/release.sh", "dist")
		return filepath.Join(sources, "dist")
	}
	one, other := build(), build("TZ=Asia/Tokyo", "CGO_ENABLED=1", "GOAMD64=v3", "GOFLAGS=-tags=other")
	run(other, nil, "sha256sum", "--check", filepath.Join(one, "SHA256SUMS"))

	for arch, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		name := "boreal-" + release.Name + "-linux-" + arch
		if !bytes.Contains(read(t, filepath.Join(one, "SHA256SUMS")), []byte(name)) {
			t.Errorf("%s has no checksum", name)
		}
		program, err := elf.Open(filepath.Join(one, name))
		if err != nil {
			t.Fatal(err)
		}
		defer program.Close()
		if program.Machine != machine || program.Section(".interp") != nil {
			t.Errorf("%s is for %v, or is not static", name, program.Machine)
		}
		if arch == runtime.GOARCH {
			if said := run(one, nil, "./"+name, "version"); !strings.HasPrefix(said, "boreal "+release.Name+",") {
				t.Errorf("%s says: %s", name, said)
			}
		}
	}
}
