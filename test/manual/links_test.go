package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

// The journal is left out: it tells of files and sections as they were.
func TestTheManualsLinksLeadSomewhere(t *testing.T) {
	repository := os.DirFS(root)
	err := fs.WalkDir(repository, ".", func(page string, _ fs.DirEntry, err error) error {
		if page == "journal" || page == "dist" || path.Base(page) == "node_modules" {
			return fs.SkipDir
		}
		if err != nil || path.Ext(page) != ".md" {
			return err
		}
		text, err := fs.ReadFile(repository, page)
		for _, link := range localLink.FindAllStringSubmatch(string(text), -1) {
			target := page
			if link[1] != "" {
				target = path.Join(path.Dir(page), link[1])
			}
			if !leadsSomewhere(repository, target, link[2]) {
				t.Errorf("%s: %s leads nowhere", page, link[0][1:])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func leadsSomewhere(repository fs.FS, target, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(repository, target)
		return err == nil
	}
	text, err := fs.ReadFile(repository, target)
	return err == nil && slices.ContainsFunc(heading.FindAllStringSubmatch(string(text), -1), func(title []string) bool {
		return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-") == anchor
	})
}
