package main

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"strings"
	"testing"
)

// ceilings has the most words that a page may have, as wc counts them. To make room, cut topics and history, and do not compress sentences.
var ceilings = map[string]int{
	"README.md":                    799,
	"CONTRIBUTING.md":              2_000,
	"SECURITY.md":                  1_000,
	"docs/AUDIT.md":                1_500,
	"docs/GLOSSARY.md":             2_500,
	"docs/OVERVIEW.md":             2_200,
	"docs/RULEBOOK.md":             14_000,
	"docs/SCOPE.md":                1_200,
	"docs/members/GATEWAY.md":      3_500,
	"docs/members/GUIDE.md":        5_000,
	"docs/members/ISO20022.md":     3_500,
	"docs/operators/CAPACITY.md":   4_500,
	"docs/operators/GOVERNANCE.md": 1_800,
	"docs/operators/MONITORING.md": 1_600,
	"docs/operators/RECOVERY.md":   2_400,
	"docs/operators/RUNBOOK.md":    3_700,
	"docs/operators/WORKERS.md":    1_100,
	"spec/api.md":                  6_000,
}

// usualCeiling holds for any other page in docs/ or spec/.
const usualCeiling = 3_000

func TestEachPageKeepsToItsBudget(t *testing.T) {
	repository, budgeted := os.DirFS(root), map[string]int{}
	for _, top := range []string{"docs", "spec"} {
		err := fs.WalkDir(repository, top, func(page string, _ fs.DirEntry, err error) error {
			if path.Ext(page) == ".md" {
				budgeted[page] = usualCeiling
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	maps.Copy(budgeted, ceilings)
	for _, p := range pages {
		delete(budgeted, p.path)
	}
	for page, ceiling := range budgeted {
		text, err := fs.ReadFile(repository, page)
		if words := len(strings.Fields(string(text))); err != nil || words > ceiling {
			t.Errorf("%s has %d words, and may have %d (%v)", page, words, ceiling, err)
		}
	}
}
