package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// TestEveryCommandHasAnExampleAndJSON also holds each example against the commands and flags that exist.
func TestEveryCommandHasAnExampleAndJSON(t *testing.T) {
	root, calls := rootCommand(), regexp.MustCompile(`\bkorvane ([^|&>;\n#]*)`)
	var walk func(*cobra.Command)
	walk = func(cmd *cobra.Command) {
		for _, sub := range cmd.Commands() {
			walk(sub)
		}
		// A command that only groups others shows nothing but help.
		if !cmd.Runnable() || cmd.HasSubCommands() && !cmd.HasLocalFlags() {
			return
		}
		if cmd.Short == "" || !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s needs a summary, and an example of itself", cmd.CommandPath())
		}
		if cmd.Flag("json") == nil {
			t.Errorf("%s has no --json", cmd.CommandPath())
		}
		for _, call := range calls.FindAllStringSubmatch(strings.ReplaceAll(cmd.Example, "\\\n", " "), -1) {
			called, args, err := root.Find(strings.Fields(call[1]))
			if err != nil {
				t.Errorf("an example of %s: %v", cmd.CommandPath(), err)
				continue
			}
			for _, arg := range args {
				flag, _, _ := strings.Cut(arg, "=")
				if name, ok := strings.CutPrefix(flag, "--"); ok && called.Flag(name) == nil {
					t.Errorf("an example of %s uses %s, which %s does not have", cmd.CommandPath(), flag, called.CommandPath())
				}
			}
		}
	}
	walk(root)
}
