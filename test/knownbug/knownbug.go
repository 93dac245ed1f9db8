// Package knownbug marks the test of an open bug as expected to fail.
//
//	func TestANodeIsRebuiltOverASlowLink(t *testing.T) {
//		t.Parallel()
//		knownbug.Expect(t, "known-5", `has not been rebuilt`, func(t *testing.T) {
//			// The test, as it will stand once the bug is fixed.
//		})
//	}
//
// Such a test really runs. It runs in a second process of the same test program, so that its failure can be read.
// Its id names a file in journal/bugs. docs/KNOWN-ISSUES.md lists it, or, if it is a limit of the design, the rulebook's "Not promised".
package knownbug

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// running is the environment variable that tells the second process which test it is to run in earnest.
const running = "KORVANE_KNOWN_BUG"

// Expect passes only while the test fails with output that the regular expression reason matches.
// It complains if the test fails in another way, and once the test passes.
func Expect(t *testing.T, id, reason string, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(running) == t.Name() {
		test(t)
		return
	}
	output, failed := rerun(t)
	if complaint := judge(id, reason, output, failed); complaint != "" {
		t.Errorf("%s\n%s", complaint, output)
		return
	}
	t.Logf("%s is still open:\n%s", id, output)
}

// Sometimes is for a bug whose failure depends on timing. It reports either result, and never fails.
func Sometimes(t *testing.T, id, reason string, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(running) == t.Name() {
		test(t)
		return
	}
	output, failed := rerun(t)
	if judge(id, reason, output, failed) == "" {
		t.Logf("%s is still open:\n%s", id, output)
		return
	}
	t.Logf("%s did not show in this run:\n%s", id, output)
}

// judge says what is wrong with a run of an open bug's test, or nothing if it failed as expected.
func judge(id, reason, output string, failed bool) (complaint string) {
	switch {
	case !failed:
		return fmt.Sprintf("%s no longer shows. If it is fixed, unwrap its test and close it as CONTRIBUTING.md says.", id)
	case !regexp.MustCompile(reason).MatchString(output):
		return fmt.Sprintf("the test of %s should fail with %q, and has failed in another way.", id, reason)
	}
	return ""
}

// rerun runs the calling test in a second process, with the flags that the package itself defines.
func rerun(t *testing.T) (output string, failed bool) {
	t.Helper()
	var levels []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(name)+"$")
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.timeout" || f.Name == "test.short" {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	second := exec.CommandContext(t.Context(), program, args...)
	second.Env = append(os.Environ(), running+"="+t.Name())
	printed, err := second.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited {
		t.Fatal(err)
	}
	// The lines are marked, so that nothing takes the second process's verdict for this one's.
	return "> " + strings.ReplaceAll(strings.TrimSpace(string(printed)), "\n", "\n> "), err != nil
}
