package main

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

// severities are the sections of the known issues, the worst first.
var severities = []struct{ name, heading string }{
	{"data loss", "Loss of data"},
	{"wrong answer", "Wrong answers"},
	{"leak", "Leaks of information"},
	{"outage", "Calls or processes that fail"},
	{"delay", "Delays"},
	{"capacity", "Disk and memory"},
}

var (
	anyField  = regexp.MustCompile(`(?m)^- \*\*(Severity|Who is affected|What happens|What to do):\*\*`)
	allFields = regexp.MustCompile(`\A# .*\n\n- \*\*Severity:\*\* (.+)\n(- \*\*Who is affected:\*\* .+\n- \*\*What happens:\*\* .+\n- \*\*What to do:\*\* .+\n)(?:\n|\z)`)
)

func knownIssues(root string) (string, error) {
	repository := os.DirFS(root)
	files, err := fs.Glob(repository, "journal/bugs/*.md")
	if err != nil {
		return "", err
	}
	sections := make([]string, len(severities))
	for _, file := range files {
		text, err := fs.ReadFile(repository, file)
		if err != nil {
			return "", err
		}
		if !anyField.Match(text) {
			continue
		}
		fields := allFields.FindStringSubmatch(string(text))
		if fields == nil {
			return "", fmt.Errorf("%s must have all four fields after its title, each on one line, or none: see CONTRIBUTING.md", file)
		}
		rank := slices.IndexFunc(severities, func(s struct{ name, heading string }) bool { return s.name == fields[1] })
		if rank < 0 {
			return "", fmt.Errorf("%s has the severity %q, which CONTRIBUTING.md does not list", file, fields[1])
		}
		id := strings.TrimSuffix(path.Base(file), ".md")
		sections[rank] += fmt.Sprintf("\n### %s\n\n%s- [Cause and tests](../%s)\n", id, moveLinks(fields[2], "journal/bugs", "docs"), file)
	}
	text := "# Known issues\n\nThese bugs are open in this release, the worst kinds first. Limits of the design are in [the rulebook](RULEBOOK.md#not-promised).\n" +
		"A network on an earlier protocol version also has the bugs that [later versions](../spec/versions.md) fix.\n"
	for rank, section := range sections {
		if section != "" {
			text += "\n## " + severities[rank].heading + "\n" + section
		}
	}
	return text, nil
}

// localLink matches the target of a link within the repository, as a path and an anchor.
var localLink = regexp.MustCompile(`\]\(([^:()# ]*)(?:#([^() ]+))?\)`)

// moveLinks keeps a text's links working in another folder.
func moveLinks(text, from, to string) string {
	return localLink.ReplaceAllStringFunc(text, func(link string) string {
		target := path.Join(from, strings.TrimPrefix(link, "]("))
		if inside, found := strings.CutPrefix(target, to+"/"); found {
			return "](" + inside
		}
		return "](" + strings.Repeat("../", strings.Count(to, "/")+1) + target
	})
}
