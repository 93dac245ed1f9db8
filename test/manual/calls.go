package main

import (
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"
)

// declaration matches a service or a call of the schema, with the comment above it.
var declaration = regexp.MustCompile(`(?m)^((?: *//.*\n)*) *(service|rpc) (\w+)`)

// calls lists every call of the API with its comment. It refuses a call whose comment, and whose service's, do not say whom to believe.
func calls(root string) (string, error) {
	repository := os.DirFS(root)
	files, err := fs.Glob(repository, "api/korvane/v1/*.proto")
	if err != nil {
		return "", err
	}
	var text strings.Builder
	text.WriteString("# Calls\n\nThis page says what each call does, and whose answer to believe. \"From three\" means that three nodes of the group have given the same answer.\n" +
		"[The API](api.md) says how to connect, and the schema describes every field.\n")
	for _, file := range files {
		schema, err := fs.ReadFile(repository, file)
		if err != nil {
			return "", err
		}
		var ofService string
		for _, found := range declaration.FindAllStringSubmatch(string(schema), -1) {
			comment, name := cell(strings.ReplaceAll(found[1], "//", "")), found[3]
			switch {
			case found[2] == "service":
				ofService = comment
				fmt.Fprintf(&text, "\n## %s\n\n%s ([Schema](../%s))\n\n", name, comment, file)
			case comment == "" || !strings.Contains(strings.ToLower(ofService+comment), "believe"):
				return "", fmt.Errorf("%s: the comment of %s must say what it does, and whom to believe", file, name)
			default:
				fmt.Fprintf(&text, "- **%s.** %s\n", name, comment)
			}
		}
	}
	return text.String(), nil
}
