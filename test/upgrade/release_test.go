//go:build long

package upgrade

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
)

// releases has the commit that fixed each earlier protocol version.
var releases = map[int]string{1: "49ec826", 2: "0856bba", 3: "68e3ceba"}

// buildRelease compiles the program as it was at a commit. That needs the repository's history, so a shallow clone will not do.
func buildRelease(t *testing.T, commit string) (program string) {
	dir := t.TempDir()
	source, program := filepath.Join(dir, "source.tar"), filepath.Join(dir, "korvane-"+commit)
	run(t.Context(), t, "git", "-C", "../..", "archive", "--output", source, commit)
	run(t.Context(), t, "tar", "-xf", source, "-C", dir)
	run(t.Context(), t, "go", "-C", dir, "build", "-buildvcs=false", "-o", program, "./cmd/korvane")
	return program
}

func run(ctx context.Context, t *testing.T, program string, arguments ...string) {
	t.Helper()
	cmd := exec.CommandContext(ctx, program, arguments...)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
}
