// Package seeded makes property tests draw the same cases in every run, so that a change fails only for what it has changed.
// A package whose tests use rapid imports this one for its effect.
//
// KORVANE_SEED names another seed, and test/hunt runs all such tests with fresh ones. A case that fails there is a bug.
// Rapid saves it under the package's testdata/rapid, and tries it first from then on, so commit that file with the fix.
package seeded

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"

	_ "pgregory.net/rapid" // for its flags
)

var seed uint64

func init() {
	text := cmp.Or(os.Getenv("KORVANE_SEED"), "1")
	if err := flag.Set("rapid.seed", text); err != nil {
		panic("KORVANE_SEED is not a number: " + text)
	}
	seed, _ = strconv.ParseUint(text, 0, 64) // The flag has read it in the same way.
}

var drawn atomic.Uint64

// Rand returns the next of the seed's generators, for a test that draws its own cases.
func Rand() *rand.Rand { return rand.New(rand.NewPCG(seed, drawn.Add(1))) }
