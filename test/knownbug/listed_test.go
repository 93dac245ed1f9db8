package knownbug_test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func ids(pattern, text string) (all []string) {
	for _, found := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		all = append(all, found[1])
	}
	return all
}

func TestTheManualListsJustWhatIsExpectedToShow(t *testing.T) {
	_, notPromised, _ := strings.Cut(read(t, "docs/RULEBOOK.md"), "\n## Not promised\n")
	notPromised, _, _ = strings.Cut(notPromised, "\n## ")
	limits := ids(`\[why\]\(\.\./journal/bugs/([\w-]+)\.md\)`, notPromised)
	bugs := ids(`(?m)^### ([\w-]+)$`, read(t, "docs/KNOWN-ISSUES.md"))

	shown := map[string]bool{}
	for _, top := range []string{"api", "client", "cmd", "internal", "protocol", "test"} {
		err := fs.WalkDir(repository, top, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			for _, id := range ids(`knownbug\.\w+\([\w.]+, "([^"]+)"`, read(t, path)) {
				shown[id] = true
				if slices.Contains(bugs, id) == slices.Contains(limits, id) {
					t.Errorf("%s shows %s, which must be either a known issue or a limit under \"Not promised\": see CONTRIBUTING.md", path, id)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, id := range slices.Concat(bugs, limits) {
		if !shown[id] && !strings.Contains(read(t, "journal/bugs/"+id+".md"), "No test shows this yet.") {
			t.Errorf("the manual lists %s, but no test shows it: close it as CONTRIBUTING.md says", id)
		}
	}
}
