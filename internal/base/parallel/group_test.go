package parallel

import (
	"slices"
	"testing"
)

func TestGroupIsAStableSort(t *testing.T) {
	const limit = 1000
	key := func(i int) int { return i * i % 997 }
	for _, n := range []int{0, 1, 1 << 15, 200_001} {
		got, want := make([]int, n), make([]int, n)
		for i := range want {
			want[i] = i
		}
		slices.SortStableFunc(want, func(a, b int) int { return key(a) - key(b) })
		starts := Group(n, limit, key, func(i, at int) { got[at] = i })
		if !slices.Equal(got, want) || len(starts) != limit+1 {
			t.Fatalf("%d numbers are in another order, or have %d starts", n, len(starts))
		}
		for k, start := range starts {
			if first, _ := slices.BinarySearchFunc(want, k, func(i, k int) int { return key(i) - k }); start != first {
				t.Fatalf("of %d numbers, key %d begins at %d, and not %d", n, k, start, first)
			}
		}
	}
}
