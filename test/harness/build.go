package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

var built = struct {
	sync.Mutex
	dir      string
	programs map[string]string
}{programs: map[string]string{}}

// Main runs a package's tests, and then removes the programs that they built.
func Main(m *testing.M) {
	var err error
	if built.dir, err = os.MkdirTemp("", "korvane-build-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	code := m.Run()
	os.RemoveAll(built.dir)
	os.Exit(code)
}

// Korvane returns the path of the shipped program.
func Korvane(t testing.TB) string { return Build(t, "korvane.example/korvane/cmd/korvane") }

// Build compiles a main package, once for all tests, and returns the program's path.
func Build(t testing.TB, pkg string) string {
	t.Helper()
	built.Lock()
	defer built.Unlock()
	if built.dir == "" {
		t.Fatal("TestMain must call harness.Main")
	}
	if built.programs[pkg] == "" {
		// go test reuses a result unless a file that the test looked at has changed.
		for dir := range strings.Lines(goTool(t, "list", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", pkg)) {
			if _, err := os.ReadDir(strings.TrimSpace(dir)); err != nil {
				t.Fatal(err)
			}
		}
		program := filepath.Join(built.dir, path.Base(pkg))
		goTool(t, "build", "-o", program, pkg)
		built.programs[pkg] = program
	}
	return built.programs[pkg]
}

func goTool(t testing.TB, args ...string) string {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, &complaints)
	}
	return string(out)
}
