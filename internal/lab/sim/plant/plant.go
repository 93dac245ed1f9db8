// Package plant compiles a bug into a copy of a test, to show that the test would notice it.
package plant

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// An Edit is a file, some text that is in it once, and the text to put in its place.
type Edit = [3]string

// WithoutAssertions is the edit that turns off the assertions of the package in a folder.
// An assertion would stop some bugs before the check that is being tested could see them.
func WithoutAssertions(folder string) Edit {
	return Edit{filepath.Join(folder, "invariants.go"), "if !holds {", "if false {"}
}

// Overlay writes the edited files, and returns a list of them and of the added ones for
// the go command's -overlay flag. The source is left alone.
func Overlay(t *testing.T, edits []Edit, added map[string]string) string {
	list, err := Write(t.TempDir(), edits, added)
	if err != nil {
		t.Fatal(err)
	}
	return list
}

// Write is Overlay into a given folder.
func Write(dir string, edits []Edit, added map[string]string) (list string, _ error) {
	replace := map[string]string{}
	maps.Copy(replace, added)
	for i, e := range edits {
		file := e[0]
		old := e[1]
		planted := e[2]
		source, err := os.ReadFile(cmp.Or(replace[file], file))
		if err != nil || strings.Count(string(source), old) != 1 {
			return "", fmt.Errorf("%s no longer has %q exactly once: make the same change in the code as it is now (%v)", file, old, err)
		}
		replace[file] = filepath.Join(dir, fmt.Sprint(i, "-", filepath.Base(file)))
		if err := os.WriteFile(replace[file], []byte(strings.Replace(string(source), old, planted, 1)), 0o600); err != nil {
			return "", err
		}
	}
	list = filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replace})
	return list, os.WriteFile(list, text, 0o600)
}
