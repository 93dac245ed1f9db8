//go:build long

package office

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvane.example/korvane/test/harness"
)

var (
	fenced = regexp.MustCompile("(?ms)^```(sh|text)\n(.*?)^```$")
	// lagging is a block with only a read that may lag. It is asked again, as a person would.
	lagging = regexp.MustCompile(`^korvane (positions|funding) .*\n$`)
)

func pattern(line string) string {
	return "^ ?" + strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(line)), `\.\.\.`, ".*") + "$"
}

// followPage runs a page's sh blocks in one shell, between two more, and stops at the first command that fails. Each
// line of a text block must be in what the block before it printed, where "..." stands for anything.
func followPage(t *testing.T, path, before, after string) {
	t.Parallel()
	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	const mark = "--- next block ---"
	script, blocks := "set -e\n"+before+"\n", fenced.FindAllStringSubmatch(string(page), -1)
	for i, block := range blocks {
		if commands := block[2]; lagging.MatchString(commands) {
			wanted := strings.Split(strings.TrimSpace(blocks[i+1][2]), "\n")
			for j, line := range wanted {
				wanted[j] = fmt.Sprintf("grep -qE '%s' .read", pattern(line))
			}
			script += fmt.Sprintf("echo '%s'\nuntil %s | tr -s ' ' > .read; %s; do cat .read; sleep 1; done; cat .read\n",
				mark, strings.TrimSpace(commands), strings.Join(wanted, " && "))
		} else if block[1] == "sh" {
			script += fmt.Sprintf("echo '%s'\n%s", mark, commands)
		}
	}
	bin := t.TempDir()
	if err := os.Symlink(harness.Korvane(t), filepath.Join(bin, "korvane")); err != nil {
		t.Fatal(err)
	}

	harness.AwaitRoom(t)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", script+after)
	shell.Dir, shell.SysProcAttr = harness.Dir(t), &syscall.SysProcAttr{Setpgid: true}
	shell.Env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "GOMAXPROCS=4")
	// A file, unlike a pipe, does not keep us waiting for what a failed script has left running.
	output, err := os.Create(filepath.Join(shell.Dir, ".output"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	shell.Stdout, shell.Stderr = output, output
	err = shell.Run()
	text, _ := os.ReadFile(output.Name())
	if err != nil {
		if shell.Process != nil {
			_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // There may be nothing left.
		}
		t.Fatalf("%v, after:\n%s", err, text)
	}

	printed := strings.Split(regexp.MustCompile(" +").ReplaceAllString(string(text), " "), mark)
	for _, block := range blocks {
		if block[1] == "sh" {
			printed = printed[1:]
			continue
		}
		for line := range strings.Lines(block[2]) {
			if !regexp.MustCompile("(?m)" + pattern(line)).MatchString(printed[0]) {
				t.Errorf("the page promises %q, but this was printed:%s", line, printed[0])
			}
		}
	}
}

// patient is for a loaded host, which may need longer than a person would wait.
const patient = `korvane() { case $1 in up) exec korvane "$@";; keygen|verify) command korvane "$@";; *) command korvane "$@" --timeout 2m;; esac; }`

func TestTheGuide(t *testing.T) {
	followPage(t, "../../docs/members/GUIDE.md", patient, "")
}

func TestTheDrillOfADefault(t *testing.T) {
	followPage(t, "../../docs/operators/DEFAULT.md", patient, "")
}

// TestTheReadmesFirstTrade follows the one block of the README that starts a network, with a program that is already built.
func TestTheReadmesFirstTrade(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	const build = "go build -o korvane ./cmd/korvane\n"
	blocks := slices.DeleteFunc(fenced.FindAllString(string(readme), -1), func(block string) bool { return !strings.Contains(block, build) })
	if len(blocks) != 1 {
		t.Fatalf("%d blocks of the README build the program", len(blocks))
	}
	page := filepath.Join(t.TempDir(), "README.md")
	if err := os.WriteFile(page, []byte(strings.NewReplacer(build, "", "./korvane", "korvane").Replace(blocks[0])), 0o600); err != nil {
		t.Fatal(err)
	}
	// On a loaded host a cycle may be late or a node behind, and status is then right to exit with 3 or 7.
	const patient = `korvane() { case $1 in
		up) exec korvane "$@";;
		audit) command korvane "$@";;
		status) command korvane "$@" --timeout 2m || [[ $? = [37] ]];;
		*) command korvane "$@" --timeout 2m;;
	esac; }`
	followPage(t, page, patient, "wait")
}

// JavaScript reads 0x10 as a number, and an empty text as 0.
func TestTheNodeExampleSignsOnlyDecimalAmounts(t *testing.T) {
	need(t, "node")
	for _, amounts := range [][]string{{"0x10", "900"}, {"10", "0o17"}, {"10", ""}} {
		args := append([]string{"../../examples/node/settle.mjs", "genesis", "M0001", "key", "M0002", "key", "20270104", "T1", "XS0000000009"}, amounts...)
		cmd := exec.Command("node", args...)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 2 {
			t.Errorf("%q is no wrong usage: %s", amounts, out)
		}
	}
}

func TestTheNodeExample(t *testing.T) {
	need(t, "node")
	examples, _ := filepath.Abs("../../examples")
	if out, err := exec.Command("node", "--test", filepath.Join(examples, "node", "vectors.test.mjs")).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	followPage(t, filepath.Join(examples, "node", "README.md"), fmt.Sprintf(`ln -s %q examples
		korvane up --members 2 --securities 1 --cycle 500ms --shards 2 > up.log &
		until grep -qs Ready up.log; do sleep 0.2; done
		korvane() { command korvane "$@" --timeout 2m; }`, examples), "kill %1; wait")
}
