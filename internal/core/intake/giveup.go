package intake

import "korvane.example/korvane/protocol"

// The parties give up a repo's close by two requests, which are kept under the close's position. The second cancels the open
// as well. The shard cannot know whether that has settled, and otherwise it could settle afterwards with no close.

// judgeGivingUp judges one party's request, given the saved trade.
func (s *Shard) judgeGivingUp(row *Row, earlier search, signedIn uint32) sideRuling {
	if !earlier.trade.Timing.HasClose() {
		return refuseSide(protocol.NotSaved)
	}
	earlier.trade.index++
	ruling := s.judgeRequestFor(row, earlier, signedIn)
	if ruling.effect != noEffect && (s.net.Suspended(row.Buyer) || s.net.Suspended(row.Seller)) {
		return refuseSide(protocol.MemberSuspended) // A thief may have the key, and a defaulter's claims are its creditors'.
	}
	return ruling
}

// giveUp saves the cancellation of the close at a position, and of its open unless that has one.
func (s *Shard) giveUp(closing Ref, trade *Row, filing *Filing) {
	opening := closing
	opening.Index--
	if _, cancelled := CancellationOf(s.records, opening); !cancelled {
		s.saveCancellation(opening, trade, filing)
	}
	s.fileCancellation(closing, trade, 1, filing)
}
