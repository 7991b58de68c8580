// Freeze copies a release's rules, so that later releases can apply the entries which it left in a Raft log.
//
//	freeze SOURCE COMPAT
//
// SOURCE is the root of the release's source, and COMPAT the folder of package compat. For ledger N it writes COMPAT/vN.
// That holds the declarations that entry.go.txt reaches: rules, messages, charter and orbits. Only
// package store is shared with the present program, so no later change can alter what the copy does.
package main

import (
	_ "embed"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"
)

const (
	internal  = "accord.example/boreal/internal/"
	entryPath = internal + "frozen"
)

//go:embed entry.go.txt
var entry []byte

func main() {
	err := errors.New("usage: freeze SOURCE COMPAT")
	if len(os.Args) == 3 {
		err = freeze(os.Args[1], os.Args[2])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func isCopied(path string) bool {
	return strings.HasPrefix(path, internal) && path != internal+"platform/store"
}

func freeze(source, compat string) error {
	source, err := filepath.Abs(source)
	if err != nil {
		return err
	}
	roots, err := packages.Load(&packages.Config{
		Mode: packages.LoadAllSyntax, Dir: source, Env: append(os.Environ(), "CGO_ENABLED=0"),
		Overlay: map[string][]byte{filepath.Join(source, "internal", "frozen", "entry.go"): entry},
		ParseFile: func(files *token.FileSet, name string, text []byte) (*ast.File, error) {
			return parser.ParseFile(files, name, text, parser.SkipObjectResolution) // without comments
		},
	}, entryPath)
	if err != nil {
		return err
	}
	if packages.PrintErrors(roots) > 0 {
		return fmt.Errorf("entry.go.txt doesn't compile against the source in %s", source)
	}
	all := slices.Collect(packages.Postorder(roots))
	release := all[slices.IndexFunc(all, func(p *packages.Package) bool { return p.PkgPath == internal+"world/release" })]
	out := output{compat, release.Types.Scope().Lookup("Ledger").(*types.Const).Val().String()}
	return out.write(reachable(all, roots[0].Types.Scope().Lookup("New")))
}
