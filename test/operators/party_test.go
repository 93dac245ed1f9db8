//go:build long

package operators

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
)

// A party works in a folder of its own, and reaches the others only through what they publish.
type party struct {
	t            *testing.T
	program, dir string
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (p party) path(names ...string) string { return filepath.Join(p.dir, filepath.Join(names...)) }

func (p party) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(p.t.Context(), p.program, args...)
	cmd.Dir, cmd.Env = p.dir, append(os.Environ(), "GOMAXPROCS=4")
	return cmd
}

// exits runs korvane in the party's folder, and returns what it printed.
func (p party) exits(code int, input string, args ...string) string {
	p.t.Helper()
	var complaints bytes.Buffer
	cmd := p.command(args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaints
	out, err := cmd.Output()
	if cmd.ProcessState.ExitCode() != code {
		p.t.Fatalf("in %s, korvane %s: want exit code %d, got %v\n%s%s", p.dir, strings.Join(args, " "), code, err, out, &complaints)
	}
	return string(out)
}

func (p party) run(args ...string) string {
	p.t.Helper()
	return p.exits(0, "", args...)
}

// online adds to a command that talks to the nodes.
func online(args ...string) []string {
	return append(args, "--genesis", deploy.GenesisFile, "--timeout", timeout.String())
}

// decode reads the last line of JSON that a command printed.
func decode[T any](t *testing.T, out string) (v T) {
	t.Helper()
	out = strings.TrimSpace(out)
	if err := json.Unmarshal([]byte(out[strings.LastIndexByte(out, '\n')+1:]), &v); err != nil {
		t.Fatalf("%v in %s", err, out)
	}
	return v
}

// A process is a node that its operator has started.
type process struct {
	cmd   *exec.Cmd
	ended chan struct{}
	// meant says that the test knows why it ended.
	meant bool
}

func (p party) start(id protocol.NodeID) *process {
	dir := deploy.NodeDir(p.dir, id)
	log, err := os.OpenFile(filepath.Join(dir, "node.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(p.t, err)
	defer log.Close()
	cmd := p.command("node", "--config", filepath.Join(dir, "node.toml"), "--exit-with-stdin")
	cmd.Stderr, cmd.Cancel = log, func() error { return nil } // The cleanup ends it, once it has seen that it was running.
	_, err = cmd.StdinPipe()
	must(p.t, errors.Join(err, cmd.Start()))

	n := &process{cmd: cmd, ended: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // Its state says the same.
		close(n.ended)
	}()
	p.t.Cleanup(func() {
		if err := n.kill(); err != nil {
			p.t.Errorf("%s: %v; see %s", id, err, log.Name())
		}
	})
	return n
}

// kill fails if the node had ended by itself.
func (n *process) kill() error {
	if n.meant {
		return nil
	}
	n.meant = true
	_ = n.cmd.Process.Kill() // It fails only if the node has ended.
	if <-n.ended; n.cmd.ProcessState.Exited() {
		return fmt.Errorf("it ended by itself, with %v", n.cmd.ProcessState)
	}
	return nil
}
