//go:build long

package search

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/sim/hostilebook"
)

// A longer search, of about five minutes, prints the worst patterns that it finds:
//
//	go test -tags long ./internal/core/netting/search -v -run 'SearchForExpensiveBooks|StepsCountEveryLoop' -books 60000 -seed 7
var (
	searchBooks = flag.Int("books", 1000, "how many books each search for expensive ones tries")
	searchSeed  = flag.Uint64("seed", 1, "the seed of those searches")
)

// climb searches for the patterns with the highest score. It starts from a known or a random pattern,
// keeps each mutation that scores no less, and starts again when nothing has helped for a while.
func climb(t *testing.T, effort Effort, what string, score func(bill) float64) {
	const timeout = 400
	r := rand.New(rand.NewPCG(*searchSeed, 0))
	var record float64
	books := *searchBooks
	if effort != Quick {
		books /= 16
	}
	for tried := 0; tried < books; {
		var best hostilebook.Pattern
		if r.IntN(3) == 0 {
			best = hostilebook.All[r.IntN(len(hostilebook.All))]
		}
		parties, highest := 2+r.IntN(hostilebook.Parties-1), 0.0
		for stale := 0; stale < timeout && tried < books; stale++ {
			p := best
			for range 1 + r.IntN(3) {
				p = mutate(r, p, parties)
			}
			tried++
			cost := net(t, p, searchRows, effort)
			if cost.rows < searchRows/2 {
				continue
			}
			if score(cost) > 1.01*highest {
				stale = 0
			}
			if score(cost) >= highest {
				best, highest = p, score(cost)
			}
		}
		if cost := net(t, best, confirmRows, effort); cost.rows > 0 && score(cost) > record {
			record = score(cost)
			t.Logf("%.1f %s in a small book, and %.1f in a large one (%+v):\n%#v", highest, what, record, cost, best)
		}
	}
}

func TestSearchForExpensiveBooks(t *testing.T) {
	t.Parallel()
	for _, effort := range []Effort{Quick, Deep, deepAndPriced} {
		climb(t, effort, "steps for each row", func(b bill) float64 { return float64(b.steps) / float64(b.rows) })
	}
}

// A budget is worth nothing if a loop escapes it. This test compiles a copy of the package in which every
// loop and every function literal counts its turns, and there searches for books whose turns outrun their steps.
func TestStepsCountEveryLoop(t *testing.T) {
	t.Parallel()
	if Open([]Obligation{{0, 1, 1, 1, 1}}); loopTurns.Load() > 0 {
		for _, p := range hostilebook.All {
			net(t, p, confirmRows, Quick)
			net(t, p, confirmRows, Deep)
			net(t, p, confirmRows, deepAndPriced)
		}
		for _, effort := range []Effort{Quick, Deep, deepAndPriced} {
			climb(t, effort, "turns for each step", func(b bill) float64 { return float64(b.turns) / float64(b.steps+100) })
		}
		return
	}
	out, err := exec.CommandContext(t.Context(), "go", "test", "-tags=long", "-vet=off", "-v", "-timeout=0", "-overlay", countingOverlay(t),
		"-run=^TestStepsCountEveryLoop$", ".", fmt.Sprint("-books=", *searchBooks), fmt.Sprint("-seed=", *searchSeed)).CombinedOutput()
	t.Logf("%s", out)
	if err != nil || !bytes.Contains(out, []byte("turns for each step")) {
		t.Fatal("the copy that counts its loops failed: ", err)
	}
}

// countingOverlay returns a file for the go command's -overlay flag.
func countingOverlay(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	names, _ := filepath.Glob("*.go")
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		source, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		var bodies []token.Pos
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.ForStmt:
				bodies = append(bodies, node.Body.Lbrace)
			case *ast.RangeStmt:
				bodies = append(bodies, node.Body.Lbrace)
			case *ast.FuncLit:
				bodies = append(bodies, node.Body.Lbrace)
			}
		}
		slices.Sort(bodies)
		for _, brace := range slices.Backward(bodies) {
			source = slices.Insert(source, int(brace-file.FileStart)+1, []byte("loopTurns.Add(1);")...)
		}
		replace[name] = write(name, source)
	}
	list, _ := json.Marshal(map[string]any{"Replace": replace})
	return write("overlay.json", list)
}
