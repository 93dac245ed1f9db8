package layout

import (
	"fmt"
	"go/ast"
	"go/types"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"
)

// exhaustive lists the types whose switches must name every constant, so that a new one shows each place that must decide about it.
var exhaustive = []string{module + "protocol.RowKind"}

// omitsAKind returns the rule that a switch breaks, if it is on such a type. A default clause stands for no constant.
func omitsAKind(pkg *packages.Package, statement *ast.SwitchStmt) (rule string) {
	if statement.Tag == nil {
		return ""
	}
	kind, ok := pkg.TypesInfo.TypeOf(statement.Tag).(*types.Named)
	if !ok || !slices.Contains(exhaustive, kind.String()) {
		return ""
	}
	named := map[string]bool{}
	for _, clause := range statement.Body.List {
		for _, e := range clause.(*ast.CaseClause).List {
			named[fmt.Sprint(pkg.TypesInfo.Types[e].Value)] = true
		}
	}
	var missing []string
	scope := kind.Obj().Pkg().Scope()
	for _, name := range scope.Names() {
		if c, ok := scope.Lookup(name).(*types.Const); ok && types.Identical(c.Type(), kind) && !named[c.Val().String()] {
			missing = append(missing, name)
		}
	}
	if len(missing) == 0 {
		return ""
	}
	return "name every kind in the switch, which lacks " + strings.Join(missing, ", ")
}

// readsAKindsFlag reports whether code that must go by a row's kind looks at one of the flags that only spell it.
func readsAKindsFlag(pkg *packages.Package, selector *ast.SelectorExpr) bool {
	bound := slices.ContainsFunc([]string{"internal/core/", "internal/server/", "internal/tools/audit", "test/layout/testdata/"}, func(folder string) bool {
		return strings.HasPrefix(pkg.PkgPath, module+folder)
	})
	isSide := strings.TrimPrefix(fmt.Sprint(pkg.TypesInfo.TypeOf(selector.X)), "*") == module+"protocol.Side"
	return bound && isSide && (selector.Sel.Name == "Withdraw" || selector.Sel.Name == "Modify")
}
