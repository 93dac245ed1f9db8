package council

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// NeedsInPasses is [Arrears.Needs] in so many passes.
var NeedsInPasses = Arrears.needs

// BenchmarkArrears sums random trades among 1,000 members, in 1,000 securities.
func BenchmarkArrears(b *testing.B) {
	const members, securities = 1000, 1000
	net := &protocol.Network{Genesis: protocol.DefaultGenesis("bench")}
	net.Members, net.Securities = make([]protocol.MemberInfo, members), make([]string, securities)
	for _, count := range []int{10_000, 1_000_000, 4_000_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			a := Arrears{Cycle: 1, Network: net, carried: packCarried(count, func(i int) entry {
				buyer := random.IntN(members)
				return entry{ref: intake.Ref{Cycle: 1, Index: uint32(i)}, terms: netting.Obligation{
					Buyer: protocol.Member(buyer), Seller: protocol.Member((buyer + 1 + random.IntN(members-1)) % members),
					Security: protocol.Asset(1 + random.IntN(securities)), Quantity: 1 + random.Int64N(100), Cash: 1 + random.Int64N(100),
				}}
			})}
			for b.Loop() {
				for range a.Needs(func() bool { return true }) {
				}
			}
		})
	}
}
