package main

import (
	"fmt"
	"go/ast"
	"go/types"
	"io/fs"
	"iter"
	"os"
	"strings"

	"golang.org/x/tools/go/packages"
)

// load parses and checks one package of the repository.
func load(root, dir string) (*packages.Package, error) {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax, Dir: root}, "./"+dir)
	if err != nil {
		return nil, err
	}
	if len(loaded) != 1 || packages.PrintErrors(loaded) > 0 {
		return nil, fmt.Errorf("%s does not compile", dir)
	}
	return loaded[0], nil
}

// A declared constant comes with the comments around it.
type declared struct {
	*types.Const
	spec  *ast.ValueSpec
	group *ast.GenDecl
}

// constants yields a package's exported constants, in the order of its files.
func constants(pkg *packages.Package) iter.Seq[declared] {
	return func(yield func(declared) bool) {
		for _, file := range pkg.Syntax {
			for _, decl := range file.Decls {
				group, ok := decl.(*ast.GenDecl)
				if !ok {
					continue
				}
				for _, spec := range group.Specs {
					values, ok := spec.(*ast.ValueSpec)
					if !ok {
						continue
					}
					for _, name := range values.Names {
						c, ok := pkg.TypesInfo.Defs[name].(*types.Const)
						if ok && c.Exported() && !yield(declared{Const: c, spec: values, group: group}) {
							return
						}
					}
				}
			}
		}
	}
}

// eachSource reads the files of Go in a folder and below, other than tests. That also tells the go command's test cache of them.
func eachSource(root, dir string, visit func(path string, text []byte) error) error {
	repository := os.DirFS(root)
	return fs.WalkDir(repository, dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(repository, path)
		if err != nil {
			return err
		}
		return visit(path, text)
	})
}

// cell puts a text on one line that can stand in a table.
func cell(text string) string {
	return strings.ReplaceAll(strings.Join(strings.Fields(text), " "), "|", `\|`)
}

func capitalized(text string) string { return strings.ToUpper(text[:1]) + text[1:] }
