package layout

import (
	"go/ast"
	"go/types"
	"maps"
	"slices"
	"strings"
	"testing"
)

// metricLabels lists every label that a metric may have. Their values are nodes, groups, procedures, fixed codes, and the name of a command's own file.
var metricLabels = strings.Fields(`"cause" "file" "group" "ledger" "outcome" "part" "peer" "procedure" "proposer" "result" "signer" "total" "verdict"`)

// Promise O3. Metrics are served with no login, so none may be divided by member.
func TestNoMetricHasALabelForAMember(t *testing.T) {
	used := map[string]bool{}
	for _, s := range sources(t) {
		ast.Inspect(s.File, func(node ast.Node) bool {
			for _, label := range labelsOf(node) {
				name := types.ExprString(label)
				used[name] = true
				if !slices.Contains(metricLabels, name) {
					t.Errorf("%s gives a metric the label %s: list it only if its values can name no member", s.name, name)
				}
			}
			return true
		})
	}
	if len(used) < len(metricLabels) {
		t.Errorf("only these labels were found: %v", slices.Sorted(maps.Keys(used)))
	}
}

// labelsOf returns the names of the labels, if the node is a call that makes a gauge or a vector of metrics.
func labelsOf(node ast.Node) (labels []ast.Expr) {
	call, ok := node.(*ast.CallExpr)
	if !ok {
		return nil
	}
	switch name := types.ExprString(call.Fun); {
	case strings.HasSuffix(name, ".Gauge"):
		for i := 3; i < len(call.Args); i += 2 {
			labels = append(labels, call.Args[i])
		}
	case strings.Contains(name, ".New") && strings.HasSuffix(name, "Vec"):
		if list, ok := call.Args[1].(*ast.CompositeLit); ok {
			return list.Elts
		}
		return call.Args[1:]
	}
	return labels
}
