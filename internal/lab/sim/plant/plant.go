// Package plant compiles a bug into a copy of a test, to show that the test would notice it.
package plant

import (
	"encoding/json"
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
	dir, replace := t.TempDir(), map[string]string{}
	maps.Copy(replace, added)
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for _, e := range edits {
		file := e[0]
		old := e[1]
		planted := e[2]
		from := file
		if edited, ok := replace[file]; ok {
			from = edited
		}
		source, err := os.ReadFile(from)
		if err != nil || strings.Count(string(source), old) != 1 {
			t.Fatalf("%s no longer has %q exactly once: plant the same bug in the code as it is now (%v)", file, old, err)
		}
		replace[file] = write(filepath.Base(file), []byte(strings.Replace(string(source), old, planted, 1)))
	}
	list, _ := json.Marshal(map[string]any{"Replace": replace})
	return write("overlay.json", list)
}
