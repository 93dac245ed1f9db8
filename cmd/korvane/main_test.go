package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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

// A new flag gets these rules without anybody thinking of them.
func TestEveryFlagIsDecimalAndIsGivenOnce(t *testing.T) {
	var walk func(*cobra.Command)
	walk = func(cmd *cobra.Command) {
		for _, sub := range cmd.Commands() {
			walk(sub)
		}
		flags := cmd.Flags()
		flags.VisitAll(func(flag *pflag.Flag) {
			if !strings.Contains(flag.Value.Type(), "int") {
				return
			}
			if err := flags.Set(flag.Name, "010"); err != nil || flag.Value.String() != "10" {
				t.Errorf("%s --%s reads 010 as %s (%v)", cmd.CommandPath(), flag.Name, flag.Value, err)
			}
			for _, text := range []string{"0xa", "0b1010", "1_0", "11"} {
				if flags.Set(flag.Name, text) == nil {
					t.Errorf("%s --%s takes %s after 010", cmd.CommandPath(), flag.Name, text)
				}
			}
		})
	}
	walk(rootCommand())
}
