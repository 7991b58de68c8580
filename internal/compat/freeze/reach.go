package main

import (
	"go/ast"
	"go/token"
	"go/types"
	"iter"
	"slices"

	"golang.org/x/tools/go/packages"
)

// A declaration is one at the top of a file. A group in brackets is kept or dropped whole, since iota counts its lines.
type declaration struct {
	ast.Decl
	pkg     *packages.Package
	reached bool
}

// uses yields what each name in the declaration refers to.
func (d *declaration) uses() iter.Seq[types.Object] { return objects(d.Decl, d.pkg.TypesInfo.Uses) }

func objects(in ast.Node, byName map[*ast.Ident]types.Object) iter.Seq[types.Object] {
	return func(yield func(types.Object) bool) {
		for node := range ast.Preorder(in) {
			if name, ok := node.(*ast.Ident); ok && byName[name] != nil && !yield(byName[name]) {
				return
			}
		}
	}
}

// reachable returns, in their order, the declarations that root or an init function may need.
func reachable(all []*packages.Package, root types.Object) (declarations []*declaration) {
	declaring, roots := map[types.Object]*declaration{}, []types.Object{root}
	for _, pkg := range all {
		for _, file := range pkg.Syntax {
			for _, decl := range file.Decls {
				if group, ok := decl.(*ast.GenDecl); !isCopied(pkg.PkgPath) || ok && group.Tok == token.IMPORT {
					continue
				}
				d := &declaration{Decl: decl, pkg: pkg}
				declarations = append(declarations, d)
				for object := range objects(decl, pkg.TypesInfo.Defs) {
					if declaring[object] = d; object.Name() == "init" {
						roots = append(roots, object)
					}
				}
			}
		}
	}
	abstract := interfaceMethods(all)
	var reach func(types.Object)
	reach = func(object types.Object) {
		if function, ok := object.(*types.Func); ok {
			object = function.Origin()
		}
		d := declaring[object]
		if d == nil || d.reached {
			return
		}
		d.reached = true
		for used := range d.uses() {
			reach(used)
		}
		for defined := range objects(d.Decl, d.pkg.TypesInfo.Defs) {
			if named, ok := defined.Type().(*types.Named); ok && named.Obj() == defined {
				for method := range named.Methods() {
					if abstract.mayCall(method) {
						reach(method)
					}
				}
			}
		}
	}
	for _, root := range roots {
		reach(root)
	}
	return slices.DeleteFunc(declarations, func(d *declaration) bool { return !d.reached })
}

// A shape is as much of a method's signature as doesn't depend on type parameters.
type shape struct {
	name            string
	params, results int
}

func shapeOf(method *types.Func) shape {
	return shape{method.Id(), method.Signature().Params().Len(), method.Signature().Results().Len()}
}

// shapes holds the methods of every interface, libraries' too. Such a method can be called without being named.
type shapes map[shape]bool

func (s shapes) mayCall(method *types.Func) bool { return s[shapeOf(method)] }

func interfaceMethods(all []*packages.Package) shapes {
	found := shapes{}
	for _, pkg := range all {
		for _, expression := range pkg.TypesInfo.Types {
			if abstract, ok := expression.Type.Underlying().(*types.Interface); ok && expression.IsType() {
				for method := range abstract.Methods() {
					found[shapeOf(method)] = true
				}
			}
		}
	}
	return found
}
