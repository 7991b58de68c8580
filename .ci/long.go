// Long prints the names of the tests in some folders that BOREAL_LONG may turn on or enlarge, so that .ci/run
// need not repeat the others. Those are the tests that name the switch, or name anything of their folder that does,
// however indirectly. It compares bare names, and so may print a test too many.
package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"log"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const theSwitch = `"BOREAL_LONG"`

var testName = regexp.MustCompile(`^(Test|Fuzz|Example)`)

func main() {
	for _, folder := range os.Args[1:] {
		users := usersIn(folder)
		reached := map[string]bool{}
		var reach func(name string)
		reach = func(name string) {
			if !reached[name] {
				reached[name] = true
				for _, user := range users[name] {
					reach(user)
				}
			}
		}
		reach(theSwitch)
		if reached["TestMain"] || reached["init"] || reached["_"] { // these run for every test
			fmt.Println(".*")
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(reached)) {
			if testName.MatchString(name) {
				fmt.Println(name)
			}
		}
	}
}

// usersIn maps each name and literal in a folder's tests to the top-level declarations that have it.
func usersIn(folder string) map[string][]string {
	users := map[string][]string{}
	note := func(user *ast.Ident, declaration ast.Node) {
		for node := range ast.Preorder(declaration) {
			switch node := node.(type) {
			case *ast.Ident:
				users[node.Name] = append(users[node.Name], user.Name)
			case *ast.BasicLit:
				users[node.Value] = append(users[node.Value], user.Name)
			}
		}
	}
	paths, _ := filepath.Glob(filepath.Join(folder, "*.go"))
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			log.Fatal(err)
		}
		if !strings.HasSuffix(path, "_test.go") {
			if slices.ContainsFunc(slices.Collect(ast.Preorder(file)), isTheSwitch) {
				log.Fatalf("%s reads %s, which only a _test.go file may, or CI can't find the long tests", path, theSwitch)
			}
			continue
		}
		for _, declaration := range file.Decls {
			switch declaration := declaration.(type) {
			case *ast.FuncDecl:
				note(declaration.Name, declaration)
			case *ast.GenDecl:
				for _, spec := range declaration.Specs {
					if value, ok := spec.(*ast.ValueSpec); ok {
						for _, name := range value.Names {
							note(name, value)
						}
					}
				}
			}
		}
	}
	return users
}

func isTheSwitch(node ast.Node) bool {
	literal, ok := node.(*ast.BasicLit)
	return ok && literal.Value == theSwitch
}
