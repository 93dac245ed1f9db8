package intake

import "korvane.example/korvane/protocol"

// Anybody may submit a signed row, and a refusal says much about what is saved. So a row that has one signer, whose
// key is replaced, gets an answer of its own only if that key had this very row saved. Any other could be a thief's probe.

// refuseFormerKey is the answer to all those others. It depends on nothing but the row's date. Once that is
// forgotten the row may be a retry of something that settled, and so must not be refused.
func (s *Shard) refuseFormerKey(row *Row) protocol.Answer {
	if s.Forgotten(row.TradeDate) {
		return protocol.Answer{Reason: protocol.Forgotten}
	}
	return protocol.Answer{Reason: protocol.KeyReplaced}
}

// signerIn reports whether the key that signed a one-sided or a bundled row is the one with which its signer saved rows for a cycle.
func (s *Shard) signerIn(cycle uint64, row *Row, signedIn uint32) bool {
	if venue := row.bundledBy(); venue != 0 {
		return s.net.SameVenueKey(venue, signedIn, s.net.ConfigVersionOf(cycle))
	}
	return s.net.SameKey(row.sender(), signedIn, s.net.ConfigVersionOf(cycle))
}

// bothKeysReplacedBy reports whether neither key of a row that both parties have signed was good any longer in a cycle.
// One thief may have had both, so such a row is a probe of whatever was saved for that cycle. It never had another answer.
func (s *Shard) bothKeysReplacedBy(cycle uint64, row *Row, signedIn uint32) bool {
	if signedIn == s.net.ConfigVersion || row.OneSided() || row.bundledBy() != 0 {
		return false
	}
	then := s.net.ConfigVersionOf(cycle)
	return signedIn < then && !s.net.SameKey(row.Buyer, signedIn, then) && !s.net.SameKey(row.Seller, signedIn, then)
}

// answerFormerVenueKey answers a row of a bundle that a replaced key has signed.
func (s *Shard) answerFormerVenueKey(row *Row, earlier *search, signedIn uint32) protocol.Answer {
	if first := &earlier.trade; earlier.found && first.Terms(s.net) == row.Terms(s.net) && s.signerIn(first.cycle, row, signedIn) {
		return protocol.Answer{Cycle: first.cycle}
	}
	return s.refuseFormerKey(row)
}

// answerFormerKey answers a one-sided row that a replaced key has signed.
func (s *Shard) answerFormerKey(row *Row, signedIn uint32) protocol.Answer {
	var answer protocol.Answer
	var saved bool
	switch row.Kind {
	case protocol.SideRow, protocol.WithdrawalRow:
		answer, saved = s.retryOfSide(row, signedIn)
	case protocol.CancellationRequestRow:
		answer, saved = s.retryOfRequest(row, signedIn)
	case protocol.ModificationRow:
		answer, saved = s.retryOfModification(row, signedIn)
	case protocol.ProvisoRow: // It has ended with its key.
	case protocol.TradeRow, protocol.CancellationRow:
		panic("a row that both parties have signed has no one sender")
	}
	if saved {
		return answer
	}
	return s.refuseFormerKey(row)
}

// retryOfSide answers a side or a withdrawal that its key had saved. A side's state cannot change after its key is replaced.
func (s *Shard) retryOfSide(row *Row, signedIn uint32) (_ protocol.Answer, saved bool) {
	trail := trailOf(row)
	history, _ := s.historyOf(row, trail)
	if row.Kind == protocol.WithdrawalRow {
		return protocol.Answer{}, history.answer.Reason == protocol.SideWithdrawn && s.signerIn(history.endedIn, row, signedIn)
	}
	answer := s.answerOldSide(row, trail, &history)
	return answer, history.taken() && answer.Reason != protocol.SideChanged && s.signerIn(history.takenIn, row, signedIn)
}

// retryOfRequest answers a request that was one of the two that cancelled a trade. One that was only kept has stopped counting.
func (s *Shard) retryOfRequest(row *Row, signedIn uint32) (_ protocol.Answer, saved bool) {
	earlier := s.searchFor(row)
	if !earlier.found || earlier.trade.cycle != row.Side.FirstCycle {
		return protocol.Answer{}, false
	}
	if row.Side.GivesUpClose() {
		if !earlier.trade.Timing.HasClose() {
			return protocol.Answer{}, false
		}
		earlier.trade.index++
	}
	cancellation, cancelled := CancellationOf(s.records, s.refOf(&earlier.trade))
	_, asked := s.records.Get(s.requestKey(&earlier.trade, row.Side.From, signedIn))
	return protocol.Answer{Cycle: cancellation.Cycle}, cancelled && asked && s.signerIn(cancellation.Cycle, row, signedIn)
}

func (s *Shard) retryOfModification(row *Row, signedIn uint32) (_ protocol.Answer, saved bool) {
	earlier := s.searchFor(row)
	if !earlier.found {
		return protocol.Answer{}, false
	}
	taken, replaced := s.replacementOf(s.refOf(&earlier.trade), row.Side.From, row.Side.Replaces)
	return protocol.Answer{Cycle: taken.cycle}, replaced && taken.tag == tagOf(row.Side) && s.signerIn(taken.cycle, row, signedIn)
}
