// Package lint holds the house rules that a compiler doesn't, as tests.
package lint

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	root     = "../.."
	module   = "accord.example/boreal/"
	maxLines = 400
)

// layers go from the top down. A package may import its own subfolders, and what
// is on a later line. The parts of the lab may import each other.
var layers = [][]string{
	{"cmd/boreal"},
	{"lab"},
	{"web"},
	{"node", "station", "satellite"},
	{"node/offsite", "node/recovery"},
	{"node/logship"},
	{"node/feed", "node/peers", "node/timing", "platform/replica", "platform/threads", "platform/garbage"},
	{"wire", "platform/clock", "platform/logbook", "platform/store/disk"},
	{"platform/spool", "platform/headroom", "platform/socket", "platform/bulk"},
	{"rules/control"},
	{"rules/lending", "compat"},
	{"rules/ledger", "rules/placement", "rules/mirror", "rules/onboard"},
	{"rules/ledger/access", "rules/ledger/witness", "rules/ledger/missiontime", "rules/ledger/flight", "rules/ledger/governance", "rules/ledger/allowance", "rules/ledger/skipindex", "rules/ledger/sovereign"}, // the ledger's parts, which can't import it
	{"rules/ledger/keyspace", "rules/ledger/input"},
	{"rules/roster", "rules/keeperset", "rules/campaign"},
	{"rules/fleet"},
	{"rules/pilot"},
	{"rules/escrow", "rules/chain", "world/antenna", "world/imaging", "rules/timekeeping", "rules/health"},
	{"rules/sequence", "world/truth", "world/area"},
	{"world/charter"},
	{"world/orbit", "world/msg", "platform/store", "platform/delta", "platform/durable", "platform/sealing", "platform/strict", "platform/knownbug", "platform/bubble", "world/release"},
	{"client"},
	{"client/backup"},
}

var pure = []string{"rules/campaign", "rules/fleet", "rules/roster", "rules/keeperset", "rules/pilot", "rules/sequence", "rules/escrow", "rules/ledger", "rules/lending", "rules/placement", "rules/control", "rules/onboard", "rules/chain", "rules/mirror", "world/antenna", "world/imaging", "rules/timekeeping", "rules/health"}

func isPure(pkg string) bool { return slices.Contains(pure, pkg) || path.Dir(pkg) == "rules/ledger" }

// harmless are the packages from elsewhere that a pure one may import. Where
// names are listed, it may use only those.
var harmless = map[string][]string{
	"bytes": nil, "cmp": nil, "container/heap": nil, "crypto/ecdh": {"PrivateKey"}, "crypto/sha256": nil,
	"crypto/ed25519":  {"PublicKey", "PrivateKey", "PublicKeySize", "SignatureSize", "Sign", "Verify"},
	"encoding/base64": nil, "encoding/binary": nil, "encoding/hex": nil, "encoding/json": nil, "errors": nil, "iter": nil, "maps": nil, "math": nil, "math/bits": nil,
	"slices": nil, "sort": nil, "strconv": nil, "strings": nil, "unicode": nil, "unicode/utf8": nil,
	"fmt":                      {"Errorf", "Sprint", "Sprintf"},
	"sync":                     {"Mutex", "RWMutex"},
	"time":                     {"Unix", "RFC3339", "Duration", "Millisecond", "Second", "Minute"},
	"github.com/tidwall/btree": nil,

	"google.golang.org/protobuf/encoding/protowire": nil,
}

var generated = regexp.MustCompile(`(?m)^// Code generated .* DO NOT EDIT\.$`)

// eachFile visits the hand-written files with these endings, by their paths in the repository.
func eachFile(t *testing.T, endings []string, visit func(name string, text []byte)) {
	visited := 0
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "testdata", "boreal-data"}, entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || !slices.Contains(endings, path.Ext(name)):
			return nil
		}
		text, err := os.ReadFile(filepath.Join(root, name))
		if err == nil && !generated.Match(text) {
			visit(name, text)
			visited++
		}
		return err
	})
	if err != nil || visited == 0 {
		t.Fatalf("read %d files: %v", visited, err)
	}
}

// eachSource visits the program's own Go files, with their packages as layers names them.
func eachSource(t *testing.T, visit func(name, pkg string, file *ast.File)) {
	eachFile(t, []string{".go"}, func(name string, text []byte) {
		top, _, _ := strings.Cut(name, "/")
		if strings.HasSuffix(name, "_test.go") || !slices.Contains([]string{"cmd", "client", "internal"}, top) {
			return
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, 0)
		if err != nil {
			t.Fatal(err)
		}
		visit(name, strings.TrimPrefix(path.Dir(name), "internal/"), file)
	})
}

// imported returns what an import names, and whether that is one of our packages.
func imported(spec *ast.ImportSpec) (pkg string, ours bool) {
	pkg, _ = strconv.Unquote(spec.Path.Value)
	if pkg, ours = strings.CutPrefix(pkg, module); ours {
		pkg = strings.TrimPrefix(pkg, "internal/")
	}
	return pkg, ours
}

// place returns the entry of layers that covers a package, and its line, or -1.
func place(pkg string) (entry string, line int) {
	for entry = pkg; entry != "."; entry = path.Dir(entry) {
		if line = slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, entry) }); line >= 0 {
			return entry, line
		}
	}
	return "", -1
}

func TestImportsPointDownwards(t *testing.T) {
	eachSource(t, func(name, pkg string, file *ast.File) {
		own, line := place(pkg)
		if line < 0 {
			t.Errorf("%s is in no layer; give %s one", name, pkg)
		}
		_, webLine := place("web")
		for _, spec := range file.Imports {
			other, ours := imported(spec)
			entry, otherLine := place(other)
			if ours && entry != own && (otherLine <= line || entry == "client" && line > webLine) {
				t.Errorf("%s must not import %s", name, other)
			}
		}
	})
}

func TestPurePackagesArePure(t *testing.T) {
	facts := []string{"world/charter", "world/orbit", "world/msg", "world/release", "platform/store"}
	eachSource(t, func(name, pkg string, file *ast.File) {
		if !isPure(pkg) && path.Dir(pkg) != "rules/control" {
			return
		}
		allowed := map[string][]string{} // by the name that the file uses
		for _, spec := range file.Imports {
			other, ours := imported(spec)
			names, listed := harmless[other]
			if ours && !isPure(other) && !slices.Contains(facts, other) || !ours && !listed {
				t.Errorf("%s imports %s, which may bring a clock, a socket, a disk or randomness", name, other)
			}
			if allowed[path.Base(other)] = names; spec.Name != nil {
				t.Errorf("%s renames %s, which hides it from this test", name, other)
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if from, ok := node.X.(*ast.Ident); ok && from.Obj == nil && allowed[from.Name] != nil && !slices.Contains(allowed[from.Name], node.Sel.Name) {
					t.Errorf("%s uses %s.%s", name, from.Name, node.Sel.Name)
				}
			}
		}
	})
}

func TestFilesReadInOneSitting(t *testing.T) {
	eachFile(t, []string{".go", ".proto", ".pml", ".js", ".css", ".html", ".sql", ".py", ".sh", ".yaml", ".md"}, func(name string, text []byte) {
		if lines := bytes.Count(text, []byte("\n")); lines > maxLines {
			t.Errorf("%s has %d lines; split it below %d", name, lines, maxLines)
		}
	})
}
