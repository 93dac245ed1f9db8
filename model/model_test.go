// Package model checks settlement.pml, a model of lock, decide and apply, and handover.pml, with Spin.
package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// compile makes the checker of a model, and returns a function that runs commands beside it.
func compile(t *testing.T, file, design string) func(string, ...string) string {
	for _, tool := range []string{"spin", "gcc"} { // Spin itself calls gcc by that name, as its preprocessor
		if _, err := exec.LookPath(tool); err != nil && os.Getenv("CI") != "" {
			t.Fatalf("CI must check the model: install %s", tool)
		} else if err != nil {
			t.Skipf("the model is not checked: install %s", tool)
		}
	}
	source, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, file), source, 0o600); err != nil {
		t.Fatal(err)
	}
	run := func(name string, args ...string) string {
		command := exec.CommandContext(t.Context(), name, args...)
		command.Dir = dir
		out, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", name, err, out)
		}
		return string(out)
	}
	run("spin", "-D"+design, "-a", file)
	run("gcc", "-DSAFETY", "-w", "-o", "pan", "pan.c")
	return run
}

func TestModel(t *testing.T) {
	for _, c := range []struct{ name, design, want string }{
		{"our design holds", "OURS", "errors: 0"},
		{"signing once deadlocks", "SIGN_ONCE", "pan:1: invalid end state"},
		{"signing again makes two certificates", "SIGN_AGAIN", `assertion violated.*commits.*aborts`},
		{"a timer splits the ledgers", "TIMER", `assertion violated.*applied\[a\]!=`},
		{"an abort before its lock strands it", "ANY_ORDER", `assertion violated.*holds`},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			run := compile(t, "settlement.pml", c.design)

			// Signing once is safe, and its only fault is the deadlock. The other
			// refused designs must be shown unsafe, so their deadlocks are overlooked.
			search := func(flags ...string) string { return run("./pan", append(flags, "-w20")...) }
			report := search("-E")
			if !strings.Contains(c.want, "assertion") {
				if !complete(report) {
					t.Fatalf("it is not safe:\n%s", report)
				}
				report = search()
			}
			if !regexp.MustCompile(c.want).MatchString(report) || c.design == "OURS" && (!complete(report) || unreached.MatchString(report)) {
				t.Fatalf("want %q from a search that reaches every line:\n%s", c.want, report)
			}
			if c.design == "SIGN_ONCE" {
				if trail := run("spin", "-D"+c.design, "-t", "settlement.pml"); !splitVote.MatchString(trail) {
					t.Fatalf("the deadlock is not a split vote:\n%s", trail)
				}
			}
			t.Log(strings.Join(summary.FindAllString(report, -1), "; "))
		})
	}
}

var (
	summary   = regexp.MustCompile(`pan:1: .*|\d+ states, stored|errors: \d+`)
	splitVote = regexp.MustCompile(`(?s)commits\[0\] = [1-4].*aborts\[0\] = [1-4].*holds\[0\] = 1`)
	unreached = regexp.MustCompile(`settlement\.pml:\d+, state`)
)

// complete reports whether Spin visited every state and found nothing wrong.
func complete(report string) bool {
	return strings.Contains(report, "errors: 0") && !strings.Contains(report, "not completed") && !strings.Contains(report, "too small")
}
