package main

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"strings"

	"golang.org/x/tools/go/packages"

	"korvane.example/korvane/protocol"
)

func versions(root string) (string, error) {
	pkg, err := load(root, "protocol")
	if err != nil {
		return "", err
	}
	changes := map[int64]string{}
	for _, file := range pkg.Syntax {
		for _, decl := range file.Decls {
			predicate, ok := decl.(*ast.FuncDecl)
			if !ok || !predicate.Name.IsExported() {
				continue
			}
			version := firstVersion(pkg, predicate)
			if version == 0 {
				continue
			}
			change, found := strings.CutPrefix(cell(predicate.Doc.Text()), predicate.Name.Name+" reports whether")
			if !found {
				return "", fmt.Errorf("the comment of %s must begin with its name and \"reports whether\"", predicate.Name)
			}
			changes[version] += fmt.Sprintf("| `%s` | %s |\n", predicate.Name, capitalized(strings.TrimLeft(change, ", ")))
		}
	}
	text := "# Differences between versions\n\nNew networks start on the latest protocol version, and older ones [switch by a motion](motions.md#a-switch-of-the-version).\n" +
		"Each row holds from its version on. Its name is that of the predicate in [the code](../protocol/branches.go).\n"
	for version := int64(protocol.Version); version > 1; version-- {
		if changes[version] != "" {
			text += fmt.Sprintf("\n## Version %d\n\n| name | what holds from this version on |\n| --- | --- |\n%s", version, changes[version])
		}
	}
	return text, nil
}

// firstVersion returns N if all that a function does is to return whether the network's version is at least N, and otherwise 0.
func firstVersion(pkg *packages.Package, f *ast.FuncDecl) int64 {
	if f.Body == nil || len(f.Body.List) != 1 {
		return 0
	}
	only, ok := f.Body.List[0].(*ast.ReturnStmt)
	if !ok || len(only.Results) != 1 {
		return 0
	}
	test, ok := only.Results[0].(*ast.BinaryExpr)
	if !ok || test.Op != token.GEQ || !strings.HasSuffix(strings.TrimSuffix(types.ExprString(test.X), "()"), "Version") {
		return 0
	}
	bound := pkg.TypesInfo.Types[test.Y].Value
	if bound == nil {
		return 0
	}
	version, _ := constant.Int64Val(bound)
	return version
}
