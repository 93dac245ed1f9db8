package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
)

const root = "../.."

func TestNoGeneratedPageIsStale(t *testing.T) {
	for _, p := range pages {
		t.Run(filepath.Base(p.path), func(t *testing.T) {
			t.Parallel()
			want, err := p.render(root)
			if err != nil {
				t.Fatal(err)
			}
			if got, err := os.ReadFile(filepath.Join(root, p.path)); err != nil || string(got) != want {
				t.Errorf("%s is stale (%v): go run ./test/manual", p.path, err)
			}
		})
	}
}

// A metric that is defined in a way that metricOf does not know would be left out without a word.
func TestEveryMetricThatAnAlertUsesIsListed(t *testing.T) {
	text, err := metrics(root)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`korvane_\w+`).FindAllString(text, -1) {
		if !strings.Contains(text, "\n| `"+name+"` |") {
			t.Errorf("%s is not in the table", name)
		}
	}
}

func TestFaultySourcesAreRefused(t *testing.T) {
	const fields = "- **Who is affected:** All.\n- **What happens:** It stops.\n- **What to do:** Wait.\n"
	for _, c := range []struct {
		generate            func(string) (string, error)
		file, text, because string
	}{
		{knownIssues, "journal/bugs/a.md", "# a\n\n" + fields, "all four fields"},
		{knownIssues, "journal/bugs/a.md", "# a\n\n- **Severity:** delay\n" + fields + "  And then retry.\n", "each on one line"},
		{knownIssues, "journal/bugs/a.md", "# a\n\n- **Severity:** grave\n" + fields, `"grave"`},
		{calls, "api/korvane/v1/a.proto", "// Served by all.\nservice A {\n  // Reads.\n  rpc Read(", "Read must say"},
		{guards, guardsFile, "", "no test for the promise B1"},
		{guards, guardsFile, "B1 B2\n\tsome TestThere\n", "B2, which is no promise"},
		{guards, guardsFile, "B1\n\tsome TestThere TestThe\n", "TestThe, which some lacks"},
	} {
		dir := t.TempDir()
		err := os.CopyFS(dir, fstest.MapFS{
			"docs/RULEBOOK.md":  {Data: []byte("- **B1. Cancellation.** It takes both.\n")},
			"some/some_test.go": {Data: []byte("package some\nfunc TestThere(t *testing.T) {}\n")},
			c.file:              {Data: []byte(c.text)},
		})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.generate(dir); err == nil || !strings.Contains(err.Error(), c.because) {
			t.Errorf("%q gets %v, and not %q", c.text, err, c.because)
		}
	}
}
