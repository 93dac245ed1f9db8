package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// todaysDate matches a flag's default that depends on the day.
var todaysDate = regexp.MustCompile(`(?m)^( +--[a-z-]*date .*)\(default \d{8}\)$`)

// commands builds the program, and copies the help of each command that it offers to a shell's completion.
func commands(root string) (string, error) {
	// The program is built by another process, of whose inputs the test cache would not know.
	if err := eachSource(root, "cmd/korvane", func(string, []byte) error { return nil }); err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "manual")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	program := filepath.Join(dir, "korvane")
	if _, err := run(root, "go", "build", "-buildvcs=false", "-o", program, "./cmd/korvane"); err != nil {
		return "", err
	}

	var index, sections strings.Builder
	var describe func(path ...string) error
	describe = func(path ...string) error {
		offered, err := run(dir, program, slices.Concat([]string{"__complete", "help"}, path, []string{""})...)
		if err != nil {
			return err
		}
		for line := range strings.Lines(offered) {
			name, purpose, isCommand := strings.Cut(line, "\t")
			if !isCommand || name == "help" || name == "completion" {
				continue
			}
			command := append(slices.Clone(path), name)
			help, err := run(dir, program, append([]string{"help"}, command...)...)
			if err != nil {
				return err
			}
			help, _, _ = strings.Cut(help, "\n'korvane help exit-codes' says")
			help = todaysDate.ReplaceAllString(help, "${1}(default today)")
			fmt.Fprintf(&index, "| [%s](#korvane-%s) | %s |\n", strings.Join(command, " "), strings.Join(command, "-"), cell(purpose))
			fmt.Fprintf(&sections, "\n## korvane %s\n\n```\n%s\n```\n", strings.Join(command, " "), strings.TrimSpace(help))
			if err := describe(command...); err != nil {
				return err
			}
		}
		return nil
	}
	if err := describe(); err != nil {
		return "", err
	}
	var topics strings.Builder
	for _, title := range []string{"Exit codes", "Files", "Repeats"} {
		help, err := run(dir, program, "help", strings.ReplaceAll(strings.ToLower(title), " ", "-"))
		if err != nil {
			return "", err
		}
		fmt.Fprintf(&topics, "\n## %s\n\n```\n%s\n```\n", title, strings.TrimSpace(help))
	}
	return "# Commands\n\nThis is what `korvane help` says of each command, and of [exit codes](#exit-codes), [files](#files) and [repeats](#repeats).\n\n| command | what it does |\n| --- | --- |\n" +
		index.String() + topics.String() + sections.String(), nil
}
