package lint

import (
	"go/ast"
	"go/types"
	"strings"
	"testing"
)

// mostMethods has the types that are being split, and how many methods they may have. Lower a number when some move out.
var mostMethods = map[string]int{"rules/ledger.Ledger": 651, "node.Node": 172}

// Many small files over one struct are not modules: each can touch any field, so none can be read alone.
func TestTheLargestTypesDoNotGrow(t *testing.T) {
	counts := map[string]int{}
	eachSource(t, func(_, pkg string, file *ast.File) {
		for _, decl := range file.Decls {
			if function, ok := decl.(*ast.FuncDecl); ok && function.Recv != nil {
				counts[pkg+"."+strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*")]++
			}
		}
	})
	for name, most := range mostMethods {
		if count := counts[name]; count == 0 || count > most {
			t.Errorf("%s has %d methods, and may have 1 to %d; give some of its state a type or package of its own", name, count, most)
		}
	}
}
