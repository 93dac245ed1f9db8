package link

import (
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

func (f Funds) in(asset int) []protocol.Leg {
	if asset >= len(f) {
		return nil
	}
	return f[asset]
}

// Frozen returns a copy that must not be changed. It shares the lists in which it does not differ from an earlier such copy.
func (f Funds) Frozen(earlier Funds) Funds {
	frozen := make(Funds, len(f))
	parallel.Stretches(len(f), 1<<10, func(start, end int) {
		for asset := start; asset < end; asset++ {
			frozen[asset] = earlier.in(asset)
			if !slices.Equal(frozen[asset], f[asset]) {
				frozen[asset] = slices.Clone(f[asset])
			}
		}
	})
	return frozen
}

// Minus returns the sorted legs that [Funds.Move] must add to other funds to make these.
func (f Funds) Minus(other Funds) (legs []protocol.Leg) {
	for asset := range max(len(f), len(other)) {
		if !netting.SameList(f.in(asset), other.in(asset)) {
			difference, _ := protocol.SubtractLegs(f.in(asset), other.in(asset)) // No funds are negative, so it is exact.
			legs = append(legs, difference...)
		}
	}
	return legs
}
