package main

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

// The most words, as wc counts them, that the specification's hand-written pages may have. To make room, cut topics and
// history, and do not compress sentences.
const (
	specTotal    = 19_999 // the present version
	historyTotal = 3_000  // spec/history
	specPage     = 1_300
	apiPage      = 1_800 // spec/api.md
)

func TestTheSpecificationKeepsToItsBudget(t *testing.T) {
	repository, totals := os.DirFS(root), map[bool]int{}
	err := fs.WalkDir(repository, "spec", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(file) != ".md" || slices.ContainsFunc(pages, func(p page) bool { return p.path == file }) {
			return err
		}
		text, err := fs.ReadFile(repository, file)
		words, ceiling := len(strings.Fields(string(text))), specPage
		if file == "spec/api.md" {
			ceiling = apiPage
		}
		if words > ceiling {
			t.Errorf("%s has %d words, and may have %d", file, words, ceiling)
		}
		totals[strings.HasPrefix(file, "spec/history/")] += words
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if present, history := totals[false], totals[true]; present > specTotal || history > historyTotal {
		t.Errorf("the specification has %d words and its history %d, and they may have %d and %d", present, history, specTotal, historyTotal)
	}
}
