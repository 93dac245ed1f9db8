package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
)

const guardsFile = "test/manual/guards.txt"

// promise matches the label and the title of a promise, such as "7. **Retries are idempotent.**" or "- **B3. Funding.**".
var promise = regexp.MustCompile(`(?m)^(?:- \*\*)?([A-Z]*[0-9]+)\. (?:\*\*)?([^*]+)\*\*`)

// guards lists the tests of each promise. It fails if a promise has none, or if one that is named does not exist.
func guards(root string) (string, error) {
	repository := os.DirFS(root)
	list, err := fs.ReadFile(repository, guardsFile)
	if err != nil {
		return "", err
	}
	rulebook, err := fs.ReadFile(repository, "docs/RULEBOOK.md")
	if err != nil {
		return "", err
	}
	var faults []error
	tests, labels := map[string]string{}, []string{}
	for line := range strings.Lines(string(list)) {
		words := strings.Fields(line)
		switch {
		case len(words) == 0 || words[0] == "#":
		case line[0] != '\t':
			labels = words
		default:
			faults = append(faults, checkTests(repository, words[0], words[1:]))
			names := "all"
			if len(words) > 1 {
				names = "`" + strings.Join(words[1:], "`, `") + "`"
			}
			for _, label := range labels {
				tests[label] += fmt.Sprintf("- [%s](../../%[1]s): %s\n", words[0], names)
			}
		}
	}
	text := "# The tests of each promise\n\nThese guard single promises of [the rulebook](../RULEBOOK.md#what-guards-each-promise), which also describes the checks that cover them all.\n" +
		"Most tests under `test/` are in the long suites, which `test/long` runs.\n"
	promises, _, _ := strings.Cut(string(rulebook), "\n## Not promised\n")
	for _, found := range promise.FindAllStringSubmatch(promises, -1) {
		if tests[found[1]] == "" {
			faults = append(faults, fmt.Errorf("%s has no test for the promise %s", guardsFile, found[1]))
		}
		title := moveLinks(strings.TrimSuffix(cell(found[2]), "."), "docs", "docs/reference")
		text += fmt.Sprintf("\n## %s. %s\n\n%s", found[1], title, tests[found[1]])
		delete(tests, found[1])
	}
	for label := range tests {
		faults = append(faults, fmt.Errorf("%s names %s, which is no promise of the rulebook", guardsFile, label))
	}
	return text, errors.Join(faults...)
}

// checkTests fails unless a package has tests, with all of these among them.
func checkTests(repository fs.FS, dir string, names []string) error {
	files, err := fs.Glob(repository, dir+"/*_test.go")
	if err != nil || len(files) == 0 {
		return errors.Join(err, fmt.Errorf("%s names %s, which has no tests", guardsFile, dir))
	}
	missing := slices.Clone(names)
	for _, file := range files {
		source, err := fs.ReadFile(repository, file)
		if err != nil {
			return err
		}
		missing = slices.DeleteFunc(missing, func(name string) bool {
			function, _, _ := strings.Cut(name, "/")
			return bytes.Contains(source, []byte("\nfunc "+function+"("))
		})
	}
	if len(missing) > 0 {
		return fmt.Errorf("%s names %s, which %s lacks", guardsFile, strings.Join(missing, " and "), dir)
	}
	return nil
}
