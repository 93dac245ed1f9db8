package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"gopkg.in/yaml.v3"
)

func metrics(root string) (string, error) {
	text, err := alerts(root)
	if err != nil {
		return "", err
	}
	var rows []string
	err = eachSource(root, "internal", func(path string, source []byte) error {
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if call, ok := node.(*ast.CallExpr); ok {
				if m := metricOf(call); m.name != "" {
					rows = append(rows, fmt.Sprintf("| `korvane_%s` | %s | %s | %s |\n", m.name, m.kind, strings.Join(m.labels, ", "), cell(m.help)))
				}
			}
		}
		return nil
	})
	slices.Sort(rows)
	return "# Alerts and metrics\n\n[Monitoring](../operators/MONITORING.md#metrics-probes-and-logs) says how to collect and read these.\n" + text +
		"\n## Metrics\n\n| metric | kind | labels | meaning |\n| --- | --- | --- | --- |\n" + strings.Join(slices.Compact(rows), ""), err
}

type metric struct {
	name, kind, help string
	labels           []string
}

// metricOf returns the metric that a call defines. Its name is empty if the call does not spell one out.
func metricOf(call *ast.CallExpr) (m metric) {
	if len(call.Args) == 0 {
		return m
	}
	if strings.HasSuffix(strings.ToLower(types.ExprString(call.Fun)), "gauge") && len(call.Args) >= 3 {
		m = metric{name: literal(call.Args[0]), kind: "gauge", help: literal(call.Args[1])}
		for i := 3; i < len(call.Args); i += 2 {
			m.labels = append(m.labels, literal(call.Args[i]))
		}
		return m
	}
	options, ok := call.Args[0].(*ast.CompositeLit)
	if !ok || options.Type == nil {
		return m
	}
	kind, ok := strings.CutPrefix(types.ExprString(options.Type), "prometheus.")
	if !ok {
		return m
	}
	m.kind = strings.ToLower(strings.TrimSuffix(kind, "Opts"))
	for _, element := range options.Elts {
		if field, ok := element.(*ast.KeyValueExpr); ok {
			switch types.ExprString(field.Key) {
			case "Name":
				m.name = literal(field.Value)
			case "Help":
				m.help = literal(field.Value)
			}
		}
	}
	if labels, ok := call.Args[len(call.Args)-1].(*ast.CompositeLit); ok && labels != options {
		for _, label := range labels.Elts {
			m.labels = append(m.labels, literal(label))
		}
	}
	return m
}

// literal returns the value of a quoted string, and nothing for any other expression.
func literal(e ast.Expr) string {
	quoted, ok := e.(*ast.BasicLit)
	if !ok {
		return ""
	}
	text, _ := strconv.Unquote(quoted.Value)
	return text
}

func alerts(root string) (string, error) {
	source, err := os.ReadFile(filepath.Join(root, "deploy", "alerts.yml"))
	if err != nil {
		return "", err
	}
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert, Expr, For    string
				Labels, Annotations map[string]string
			}
		}
	}
	if err := yaml.Unmarshal(source, &file); err != nil {
		return "", err
	}
	text := "\n## Alerts\n"
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			if rule.Annotations["action"] == "" {
				return "", fmt.Errorf("the alert %s has no action", rule.Alert)
			}
			when := "`" + rule.Expr + "`"
			if rule.For != "" {
				when += " for " + rule.For
			}
			text += fmt.Sprintf("\n### %s\n\n- **Severity:** %s\n- **Raised when:** %s\n- **What to do:** %s\n", rule.Alert, rule.Labels["severity"], when, cell(rule.Annotations["action"]))
		}
	}
	return text, nil
}
