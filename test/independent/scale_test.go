package main

import (
	"slices"
	"testing"
	"time"
)

func TestLatenessThatGrowsIsNoticed(t *testing.T) {
	steady := slices.Repeat([]time.Duration{100 * time.Millisecond}, 288)
	steady[280] = 5 * time.Second
	growing := slices.Clone(steady)
	for i := range growing {
		growing[i] += time.Duration(i) * 2 * time.Millisecond
	}
	for want, late := range [][]time.Duration{steady, growing} {
		var r report
		if r.keepsUp(late); len(r.broken()) != want {
			t.Errorf("%d promises should be broken: %s", want, &r)
		}
	}
}
