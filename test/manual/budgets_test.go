package main

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

// manualCeiling is the most words that all the pages in ceilings may have together.
const manualCeiling = 27_999

// ceilings has the most words that each page may have, as wc counts them. To make room, cut topics and history, and do not compress sentences.
var ceilings = map[string]int{
	"README.md":                    799,
	"CONTRIBUTING.md":              800,
	"SECURITY.md":                  600,
	"docs/AUDIT.md":                1_000,
	"docs/GLOSSARY.md":             800,
	"docs/OVERVIEW.md":             1_100,
	"docs/RULEBOOK.md":             5_800,
	"docs/SCOPE.md":                500,
	"docs/members/ACCOUNTS.md":     400,
	"docs/members/BONDS.md":        1_000,
	"docs/members/CREDIT.md":       600,
	"docs/members/GATEWAY.md":      2_100,
	"docs/members/GUIDE.md":        2_500,
	"docs/members/ISO20022.md":     1_800,
	"docs/operators/CAPACITY.md":   1_900,
	"docs/operators/DEFAULT.md":    600,
	"docs/operators/GOVERNANCE.md": 1_000,
	"docs/operators/MONITORING.md": 900,
	"docs/operators/RECOVERY.md":   1_500,
	"docs/operators/RUNBOOK.md":    2_800,
	"docs/operators/WORKERS.md":    550,
}

func TestEachPageKeepsToItsBudget(t *testing.T) {
	total := 0
	for page, ceiling := range ceilings {
		text, err := fs.ReadFile(os.DirFS(root), page)
		words := len(strings.Fields(string(text)))
		if err != nil || words > ceiling {
			t.Errorf("%s has %d words, and may have %d (%v)", page, words, ceiling, err)
		}
		total += words
	}
	if total > manualCeiling {
		t.Errorf("the manual has %d words, and may have %d", total, manualCeiling)
	}
}

func TestEveryPageIsBudgetedAndLinkedFromTheReadme(t *testing.T) {
	repository := os.DirFS(root)
	readme, err := fs.ReadFile(repository, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	err = fs.WalkDir(repository, "docs", func(name string, _ fs.DirEntry, err error) error {
		if path.Ext(name) != ".md" {
			return err
		}
		if ceilings[name] == 0 && !slices.ContainsFunc(pages, func(p page) bool { return p.path == name }) {
			t.Errorf("%s is not generated, and has no ceiling", name)
		}
		if !strings.Contains(string(readme), "("+name+")") {
			t.Errorf("the README has no link to %s", name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
