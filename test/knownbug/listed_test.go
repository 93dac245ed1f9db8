package knownbug_test

import (
	"bytes"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheREADMEListsEveryBugThatIsExpectedToShow(t *testing.T) {
	root, wrapped := os.DirFS("../.."), regexp.MustCompile(`knownbug\.\w+\([\w.]+, "([^"]+)"`)
	readme, err := fs.ReadFile(root, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, top := range []string{"api", "client", "cmd", "internal", "protocol", "test"} {
		err := fs.WalkDir(root, top, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, path)
			for _, found := range wrapped.FindAllStringSubmatch(string(source), -1) {
				if !bytes.Contains(readme, []byte("- **"+found[1]+".**")) {
					t.Errorf("%s shows %s, which is not among the README's known issues", path, found[1])
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
