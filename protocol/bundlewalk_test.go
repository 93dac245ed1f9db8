package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A walk that prunes visits every leaf, so it shows what the walk that hashes whole subtrees must find.
func TestWholeSubtreesGiveWhatSingleLeavesDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	verdicts := map[bool]int{}
	for range 5000 {
		var signed, leaves []Hash
		var kept []int
		share := random.Float64()
		for i := range 1 + random.IntN(40) {
			signed = append(signed, Hash{byte(i)})
			if random.Float64() < share {
				kept = append(kept, i)
				leaves = append(leaves, signed[i])
			}
		}
		if len(kept) == 0 {
			continue
		}
		omitted := new(Bundle).Keep(signed, kept).Omitted
		for range random.IntN(3) {
			at := random.IntN(len(omitted) + 1)
			stray := Omission{First: random.Uint32N(40), Count: random.Uint32N(5)}
			omitted = slices.Replace(omitted, at, min(at+random.IntN(2), len(omitted)), stray)
		}
		walk := func(pruned []Omission) (root Hash, wellFormed bool) {
			w := bundleWalk{leaves: leaves, omitted: omitted, pruned: pruned}
			root, _, _ = w.subtree(0, w.size())
			return root, !w.malformed && len(w.omitted) == 0
		}
		want, wellFormed := walk([]Omission{})
		if got, ok := walk(nil); got != want || ok != wellFormed {
			t.Fatalf("%d leaves with %v give %x and %t, not %x and %t", len(leaves), omitted, got, ok, want, wellFormed)
		}
		verdicts[wellFormed]++
	}
	if min(verdicts[true], verdicts[false]) < 1000 {
		t.Errorf("too few bundles were well formed, or too few were not: %v", verdicts)
	}
}
