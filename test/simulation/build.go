package simulation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"korvane.example/korvane/internal/lab/sim/plant"
)

// exact is set by the linker, in a program whose runtime has been changed.
var exact string

// Exact says that this program was made by [Build] with the changes to the runtime, and is run with its [Environment].
var Exact = exact != "" && os.Getenv("GOMAXPROCS") == "1" && os.Getenv("GOGC") == "off"

// Environment is what a program from [Build] must be run with: one processor, and a collector that runs only when it is told to.
var Environment = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=6GiB", "GODEBUG=asyncpreemptoff=1,gcshrinkstackoff=1,tlsmlkem=0"}

// runtimeEdits take from the installed toolchain's runtime all that no seed decides. Its files stay as they are.
var runtimeEdits = []plant.Edit{
	// Hashes, the order of maps and package math/rand follow from a fixed seed. A bubble draws from a sequence of its own.
	{"rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	{"rand.go", "\nfunc rand() uint64 {", `
func rand() uint64 {
	if getg().bubble != nil {
		bubbleDraws += 0x9e3779b97f4a7c15
		x := (bubbleDraws ^ bubbleDraws>>32) * 0xd6e8feb86659fd93
		x = (x ^ x>>32) * 0xd6e8feb86659fd93
		return x ^ x>>32
	}`},
	{"rand.go", "\nvar readRandomFailed", "\nvar bubbleDraws uint64\nvar readRandomFailed"},
	// So do the choices of select, and the order of timers that are due together.
	{"select.go", "cheaprandn(", "randn("},
	{"time.go", "t.rand = cheaprand()", "t.rand = uint32(rand())"},
	// A select would start its timers, and so have them draw, in the order of their addresses.
	{"select.go", "\tblockTimerChan(c)", ""},
	{"select.go", "\t// wait for someone to wake us up", "for _, i := range pollorder { if c := scases[i].c; c.timer != nil { blockTimerChan(c) } }"},
	// Nothing is preempted, and no mutex goes by the real time.
	{"proc.go", "func retake(now int64) uint32 {", "func retake(now int64) uint32 {\nif now != 0 { return 0 }"},
	{"sema.go", "func internal_sync_nanotime() int64 {", "func internal_sync_nanotime() int64 {\nif getg().bubble != nil { return 1 }"},
	// The runtime's own goroutines wake when they like, and must not change the order of the others.
	{"proc.go", "!haveSysmon && next", "gp.bubble == nil"},
	{"proc.go", "schedtick%61 == 0", "status == _Pdead"},
	{"proc.go", "*[256]guintptr", "*[1 << 13]guintptr"},
	{"runtime2.go", "[256]guintptr", "[1 << 13]guintptr"},
	// Time may pass while a goroutine waits for a mutex.
	{"runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"var isIdleInSynctest = [len(waitReasonStrings)]bool{\nwaitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},
}

// libraryEdits are in the toolchain's standard library. A map whose keys are pointers is in the order of their addresses,
// which no seed decides. These are the maps of that kind that it goes through.
var libraryEdits = []plant.Edit{
	{"context/context.go", "import (", `import ("maps"; "slices"`},
	{"context/context.go", "children map[canceler]struct{}", "born int; children map[canceler]int"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.born++; p.children[child] = p.born"},
	{"context/context.go", "child := range c.children", "_, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] })"},
	{"net/http/server.go", "c := range s.activeConn {\n\t\tc.rwc", `_, c := range slices.SortedFunc(maps.Keys(s.activeConn), func(a, b *conn) int {
		return strings.Compare(a.rwc.RemoteAddr().String(), b.rwc.RemoteAddr().String())
	}) { c.rwc`},
	// The protobuf library spaces its JSON by a hash of the program's file, which differs from one build to the next.
	{"os/executable.go", "return executable()", "return DevNull, nil"},
}

// Build compiles a package's long tests into a folder, with some edits of this module's files, and returns the program.
// If the toolchain's runtime is not as expected it leaves that alone, and says why in inexact.
func Build(ctx context.Context, dir, pkg string, planted ...plant.Edit) (program string, inexact, err error) {
	out, err := exec.CommandContext(ctx, "go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return "", nil, fmt.Errorf("go env: %w", err)
	}
	goroot, gomod, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	planted = within(filepath.Dir(gomod), planted)
	program, err = filepath.Abs(filepath.Join(dir, "simulation"))
	if err != nil {
		return "", nil, err
	}
	compile := func(edits []plant.Edit, flags ...string) error {
		overlay, err := plant.Write(dir, edits, nil)
		if err != nil {
			return err
		}
		args := slices.Concat([]string{"test", "-c", "-vet=off", "-trimpath", "-tags", "long", "-overlay", overlay, "-o", program}, flags, []string{pkg})
		if out, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
			return fmt.Errorf("building %s: %w\n%s", pkg, err, out)
		}
		return nil
	}
	// The go command lets no overlay into its cache of modules.
	curve := filepath.Join(filepath.Dir(program), "curve")
	out, err = exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", curveModule).Output()
	if err := errors.Join(err, os.RemoveAll(curve), os.CopyFS(curve, os.DirFS(strings.TrimSpace(string(out))))); err != nil {
		return "", nil, fmt.Errorf("copying %s: %w", curveModule, err)
	}
	edits := slices.Concat(
		within(filepath.Join(goroot, "src", "runtime"), runtimeEdits), within(filepath.Join(goroot, "src", "crypto"), cryptoEdits),
		within(filepath.Join(goroot, "src"), libraryEdits),
		within(filepath.Join(curve, "primitives", "ed25519"), curveEdits), within(filepath.Dir(gomod), ownEdits), planted,
		[]plant.Edit{{gomod, "\ngo 1.", fmt.Sprintf("\nreplace %s => %q\ngo 1.", curveModule, curve)}},
	)
	inexact = compile(edits, "-ldflags", "-X korvane.example/korvane/test/simulation.exact=yes")
	if inexact != nil {
		err = compile(planted)
	}
	return program, inexact, err
}

func within(dir string, edits []plant.Edit) []plant.Edit {
	edits = slices.Clone(edits)
	for i := range edits {
		edits[i][0] = filepath.Join(dir, edits[i][0])
	}
	return edits
}
