package layout

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

// The rules of CONTRIBUTING.md that a program can check.
const (
	inHeader      = "change state before the statement, and not in its header"
	severalAtOnce = "assign one value on a line"
	unkeyed       = "name the fields of the literal"
	severalReads  = "give each read of a wire.Reader its own line"
	flagForKind   = "go by the row's kind, and not by its flags"
)

func TestOneChangeOfStateOnALineAndKeyedLiterals(t *testing.T) {
	sources(t) // Reading the files here tells the go command's test cache that the result depends on them.
	for _, pkg := range load(t, "./api/...", "./client/...", "./cmd/...", "./internal/...", "./protocol/...") {
		for _, fault := range styleFaults(pkg) {
			t.Errorf("%s: %s", fault.at, fault.rule)
		}
	}
}

// Each line of the sample that breaks a rule ends with a comment that quotes the rule.
func TestTheStyleCheckFindsWhatItShould(t *testing.T) {
	sample, err := os.ReadFile(filepath.Join("testdata", "sample", "sample.go"))
	if err != nil {
		t.Fatal(err)
	}
	var want, got []string
	for i, line := range strings.Split(string(sample), "\n") {
		if _, rule, marked := strings.Cut(line, "// want: "); marked {
			want = append(want, fmt.Sprint(i+1, " ", rule))
		}
	}
	for _, fault := range styleFaults(load(t, "./test/layout/testdata/sample")[0]) {
		got = append(got, fmt.Sprint(fault.at.Line, " ", fault.rule))
	}
	if !slices.Equal(got, want) {
		t.Errorf("found:\n%s\nwant:\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func load(t *testing.T, patterns ...string) []*packages.Package {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax, Dir: "../..", Context: t.Context()}, patterns...)
	if err != nil || len(loaded) == 0 || packages.PrintErrors(loaded) > 0 {
		t.Fatalf("loading %v: %v", patterns, err)
	}
	return loaded
}

type styleFault struct {
	at   token.Position
	rule string
}

func styleFaults(pkg *packages.Package) (faults []styleFault) {
	info := pkg.TypesInfo
	for _, file := range pkg.Syntax {
		if ast.IsGenerated(file) {
			continue
		}
		loopClauses := map[ast.Stmt]bool{} // A loop may start and step two of its own variables together.
		for node := range ast.Preorder(file) {
			forbid := func(broken bool, rule string) {
				if broken {
					faults = append(faults, styleFault{at: pkg.Fset.Position(node.Pos()), rule: rule})
				}
			}
			switch node := node.(type) {
			case *ast.IfStmt:
				forbid(changesState(info, node.Init), inHeader)
			case *ast.SwitchStmt:
				forbid(changesState(info, node.Init), inHeader)
				rule := omitsAKind(pkg, node)
				forbid(rule != "", rule)
			case *ast.SelectorExpr:
				forbid(readsAKindsFlag(pkg, node), flagForKind)
			case *ast.TypeSwitchStmt:
				forbid(changesState(info, node.Init), inHeader)
			case *ast.ForStmt:
				forbid(node.Init != nil && !setsOnlyVariables(node.Init), inHeader)
				loopClauses[node.Init] = true
				loopClauses[node.Post] = setsOnlyVariables(node.Post)
			case *ast.AssignStmt:
				forbid(!loopClauses[node] && assignsSeveral(node), severalAtOnce)
				forbid(readsShareALine(pkg, node.Rhs), severalReads)
			case *ast.CompositeLit:
				forbid(isUnkeyed(info, node), unkeyed)
				forbid(readsShareALine(pkg, node.Elts), severalReads)
			}
		}
	}
	return faults
}

// changesState reports whether the first clause of a header does more than Go's
// two idioms: declaring variables, and keeping the results of one call that may fail.
func changesState(info *types.Info, clause ast.Stmt) bool {
	assignment, ok := clause.(*ast.AssignStmt)
	if !ok {
		return clause != nil
	}
	if assignment.Tok == token.DEFINE {
		return false
	}
	last := info.TypeOf(assignment.Lhs[len(assignment.Lhs)-1])
	return len(assignment.Rhs) > 1 || !setsOnlyVariables(assignment) || last != types.Universe.Lookup("error").Type()
}

// setsOnlyVariables reports whether a clause assigns to plain variables, and to no field or element.
func setsOnlyVariables(clause ast.Stmt) bool {
	assignment, ok := clause.(*ast.AssignStmt)
	return ok && !slices.ContainsFunc(assignment.Lhs, func(e ast.Expr) bool {
		_, plain := e.(*ast.Ident)
		return !plain
	})
}

// assignsSeveral allows a swap, the results of one call, and the declaration of a pair.
func assignsSeveral(a *ast.AssignStmt) bool {
	if len(a.Rhs) != 2 {
		return len(a.Rhs) > 2
	}
	text := types.ExprString
	swap := text(a.Lhs[0]) == text(a.Rhs[1]) && text(a.Lhs[1]) == text(a.Rhs[0])
	return a.Tok != token.DEFINE && !swap
}

// isUnkeyed allows the rows of a table whose struct type is spelled out at its head.
func isUnkeyed(info *types.Info, literal *ast.CompositeLit) bool {
	if len(literal.Elts) == 0 {
		return false
	}
	of := info.TypeOf(literal)
	if pointer, ok := of.Underlying().(*types.Pointer); ok {
		of = pointer.Elem()
	}
	_, isStruct := of.Underlying().(*types.Struct)
	_, anonymous := of.(*types.Struct)
	_, keyed := literal.Elts[0].(*ast.KeyValueExpr)
	tableRow := anonymous && literal.Type == nil
	return isStruct && !keyed && !tableRow
}

// readsShareALine reports whether two of the expressions begin on one line, and both take bytes from a wire.Reader.
func readsShareALine(pkg *packages.Package, expressions []ast.Expr) bool {
	lastLine := 0
	for _, e := range expressions {
		if !reads(pkg.TypesInfo, e) {
			continue
		}
		line := pkg.Fset.Position(e.Pos()).Line
		if line == lastLine {
			return true
		}
		lastLine = line
	}
	return false
}

func reads(info *types.Info, e ast.Expr) (found bool) {
	isReader := func(e ast.Expr) bool { return fmt.Sprint(info.TypeOf(e)) == "*"+module+"internal/base/wire.Reader" }
	ast.Inspect(e, func(node ast.Node) bool {
		if call, ok := node.(*ast.CallExpr); ok {
			method, isMethod := call.Fun.(*ast.SelectorExpr)
			found = found || slices.ContainsFunc(call.Args, isReader) || isMethod && isReader(method.X) && method.Sel.Name != "Done"
		}
		_, runsLater := node.(*ast.FuncLit)
		return !runsLater
	})
	return found
}
