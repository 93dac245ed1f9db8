// Package promises_test holds the list of each promise's tests to the promises and to the tests.
package promises_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../..")
	promised   = regexp.MustCompile(`(?m)^(?:- \*\*)?([A-Z]?[0-9]+)\.[ *]`)
	declared   = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
)

// collect adds to a set what a pattern captures in a file.
func collect(set map[string]bool, pattern *regexp.Regexp, path string) error {
	text, err := fs.ReadFile(repository, path)
	for _, match := range pattern.FindAllSubmatch(text, -1) {
		set[string(match[1])] = true
	}
	return err
}

func TestEveryPromiseIsGuardedByTestsThatExist(t *testing.T) {
	unguarded, tests := map[string]bool{}, map[string]bool{}
	if err := collect(unguarded, promised, "docs/PROMISES.md"); err != nil {
		t.Fatal(err)
	}
	err := fs.WalkDir(repository, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		return collect(tests, declared, path)
	})
	if err != nil {
		t.Fatal(err)
	}
	guards, err := os.ReadFile("guards.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range strings.Split(string(guards), "\n\n")[1:] {
		labels, names, _ := strings.Cut(entry, "\n")
		for label := range strings.FieldsSeq(labels) {
			if !unguarded[label] || names == "" {
				t.Errorf("%s is no promise, is listed twice, or has no test", label)
			}
			delete(unguarded, label)
		}
		for name := range strings.FieldsSeq(names) {
			if function, _, _ := strings.Cut(name, "/"); !tests[function] {
				t.Errorf("%s is guarded by %s, which does not exist", labels, name)
			}
		}
	}
	for label := range unguarded {
		t.Errorf("guards.txt has no test for %s", label)
	}
}
