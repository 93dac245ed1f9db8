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
	"sync/atomic"
	"testing"

	"korvane.example/korvane/internal/lab/sim/hostilebook"
)

// A longer search, of about five minutes, prints the worst patterns that it finds:
//
//	go test ./internal/core/netting/search -v -run 'SearchForExpensiveBooks|StepsCountEveryLoop' -books 60000 -seed 7
var (
	searchBooks = flag.Int("books", 1000, "how many books each search for expensive ones tries")
	searchSeed  = flag.Uint64("seed", 1, "the seed of those searches")
)

const (
	// searchRows is the size of the books that a search compares. The best of each climb is netted again at confirmRows.
	searchRows, confirmRows = 2000, 60_000
	// turnsPerStep is the most turns of loops that a step may stand for.
	turnsPerStep = 2 * looksPerStep
)

// loopTurns counts every turn of every loop, in the copy of the package that TestStepsCountEveryLoop compiles.
var loopTurns atomic.Int64

// deepAndPriced stands, in net and climb, for the Deep effort of version 2.
const deepAndPriced = Quick + 1

// A bill is what one book cost.
type bill struct{ rows, steps, budget, turns int64 }

// net fits a pattern under both rules, holds it to the budget, and returns the cost of the dearer rule.
// In a book of an odd length, the older half is carried.
func net(t *testing.T, p hostilebook.Pattern, rows int, effort Effort) (cost bill) {
	t.Helper()
	m, _ := market{}.beside(p, hostilebook.Strangers(0, 1), rows, false)
	m.effort = effort
	if effort == deepAndPriced {
		m.effort = Deep
		m.priced = true
	}
	m.marks = slices.Repeat([]Mark{Carried}, len(m.due)%2*len(m.due)/2)
	book := Open(m.due)
	for _, rule := range []Rule{ByMember, ByObligation} {
		before := loopTurns.Load()
		fit := book.Fit(m.request(rule))
		cost = bill{rows: int64(len(m.due)), steps: fit.Steps, budget: m.budget(book), turns: loopTurns.Load() - before}
		if fit.Panic != "" || cost.steps > cost.budget || cost.turns > turnsPerStep*(cost.steps+100) {
			t.Fatalf("under rule %d this cost %+v:\n%#v\n%s", rule, cost, p, fit.Panic)
		}
	}
	return cost
}

func randomAmount(r *rand.Rand) int64 {
	switch r.IntN(12) {
	case 0:
		return 1 << r.IntN(63)
	case 1:
		return 1 + r.Int64N(5000)
	case 2:
		return 1 + r.Int64N(100)
	}
	return 1 + r.Int64N(8)
}

func randomKind(r *rand.Rand, parties int) hostilebook.Kind {
	buyer := r.IntN(parties)
	return hostilebook.Kind{
		Buyer: buyer, Seller: (buyer + 1 + r.IntN(parties-1)) % parties, Security: 1 + r.IntN(1+r.IntN(hostilebook.Securities)),
		Quantity: randomAmount(r), Cash: randomAmount(r), Block: r.IntN(hostilebook.Blocks),
		Copies: []int{0, 0, 1, 1, 1, 2, 3, 9}[r.IntN(8)], Spread: []int64{0, 0, 0, 2, 7, 1000}[r.IntN(6)],
	}
}

// mutate returns a pattern with one small change.
func mutate(r *rand.Rand, p hostilebook.Pattern, parties int) hostilebook.Pattern {
	p.Kinds = slices.Clone(p.Kinds)
	other := randomKind(r, parties)
	if len(p.Kinds) < 3 {
		p.Kinds = append(p.Kinds, other)
		return p
	}
	i := r.IntN(len(p.Kinds))
	switch kind := &p.Kinds[i]; r.IntN(11) {
	case 0:
		p.Kinds = append(p.Kinds[:min(len(p.Kinds), 11)], other)
	case 1:
		p.Kinds = slices.Delete(p.Kinds, i, i+1)
	case 2:
		*kind = other
	case 3:
		kind.Quantity = other.Quantity
	case 4:
		kind.Cash = other.Cash
	case 5:
		kind.Block = other.Block
	case 6:
		kind.Copies = other.Copies
	case 7:
		kind.Spread = other.Spread
	default:
		p.Funds[r.IntN(parties)][r.IntN(1+hostilebook.Securities)] = randomAmount(r) - 1
	}
	return p
}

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

// FuzzBudget lets Go's fuzzer guide the mutations. Each byte seeds one.
func FuzzBudget(f *testing.F) {
	for known := range hostilebook.All {
		f.Add(uint8(known), uint16(5000), []byte{})
		f.Add(uint8(known), uint16(300), []byte("a few changes"))
	}
	f.Fuzz(func(t *testing.T, known uint8, rows uint16, changes []byte) {
		p := hostilebook.All[int(known)%len(hostilebook.All)]
		for i, change := range changes {
			p = mutate(rand.New(rand.NewPCG(uint64(change), uint64(i))), p, 2+int(change)%(hostilebook.Parties-1))
		}
		net(t, p, int(rows), Quick)
		net(t, p, int(rows), Deep)
		m, _ := market{}.beside(p, strangers, int(rows), false)
		m.checkHostile(t, ByObligation, m.fit(ByObligation))
		m.checkHostile(t, ByObligation, m.byPrices().fit(ByObligation))
		m.effort = Quick
		m.checkHostile(t, ByObligation, m.fit(ByObligation))
	})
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
	if testing.Short() {
		t.Skip("it compiles the package again")
	}
	out, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-v", "-timeout=0", "-overlay", countingOverlay(t),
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
