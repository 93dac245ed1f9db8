package books

import (
	"slices"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

// withdrawnLate is a market whose drafts find every account funded for all that it does.
func withdrawnLate(market Market) Market {
	return func(cycle int, left func() []protocol.Leg) (Stream, netting.Funds) {
		stream, funds := market(cycle, left)
		stream.earlyFunds = Funding{OfCashNeed: 100, OfSecuritiesNeed: 100, OfGap: 100}.Funds(stream)
		return stream, funds
	}
}

// attackedLate is a market to which strangers add a twenty-fourth more after the last draft, in every hostile pattern.
func (s size) attackedLate(market Market) Market {
	var rows []netting.Obligation
	var held []protocol.Leg
	for i, pattern := range hostilebook.All {
		cast := hostilebook.Strangers(protocol.Member(s.members+i*hostilebook.Parties), protocol.Asset(s.securities+1+i*hostilebook.Securities))
		for _, row := range pattern.Rows(cast, s.rows/24/len(hostilebook.All)) {
			rows = append(rows, netting.Obligation(row))
		}
		held = append(held, pattern.Holdings(cast)...)
	}
	batches := slices.Collect(slices.Chunk(rows, BatchRows))
	return func(cycle int, left func() []protocol.Leg) (Stream, netting.Funds) {
		honest, funds := market(cycle, left)
		return Stream{Rows: honest.Rows + len(rows), arrived: honest.before, Batch: func(number int) []netting.Obligation {
			if late := number - honest.Rows/BatchRows; late >= 0 {
				return batches[late]
			}
			return honest.Batch(number)
		}}, fundsOf(summed(append(slices.Concat(funds...), held...)))
	}
}
