//go:build long

package watch

import (
	"bufio"
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/test/harness"
)

// The console starts without any node, so none is run.
func TestTheConsoleServesNoPlainTextOffLoopback(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	check(t, c.SetOrigin(time.Now()))
	if out, code := c.korvane("correct horse battery\n", "console", "user", "olive"); code != 0 {
		t.Fatal(out)
	}
	// firstLine returns what a console prints first, and stops it.
	firstLine := func(address string) string {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		cmd := exec.CommandContext(ctx, harness.Korvane(t), "console", "--listen", address)
		cmd.Dir = c.dir
		out, err := cmd.StdoutPipe()
		check(t, err)
		cmd.Stderr = cmd.Stdout
		check(t, cmd.Start())
		line, err := bufio.NewReader(out).ReadString('\n')
		check(t, err)
		stop()
		_ = cmd.Wait() // It has failed, or is killed.
		return line
	}
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "192.0.2.1:0", "localhost.example:0"} {
		if line := firstLine(address); !strings.Contains(line, "needs a login and a TLS certificate") {
			t.Errorf("at %s the console says: %s", address, line)
		}
	}
	if line := firstLine("127.0.0.1:0"); !strings.Contains(line, "The console is at http://127.0.0.1:") {
		t.Errorf("on loopback the console says: %s", line)
	}
}
