package intake

import (
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// raiseRetentionCutoff takes an entry that orders a retention cut-off. A stale one must cost nothing, since any proposer can repeat it.
func (s *Shard) raiseRetentionCutoff(e machine.Entry) {
	raised := s.governance.RaiseRetentionCutoff(s.retentionCutoff, e)
	if raised > s.retentionCutoff {
		before := s.retentionCutoff
		s.retentionCutoff = raised
		s.sweepSides(before)
	}
}

// Forgotten reports whether the identities of a trade date are no longer remembered. That
// depends on the log alone, and not on what this node has yet dropped. No more obligations of such a date can be saved, for
// the window has passed it too. Each has its outcome, unless it has a distant last day, and [Shard.Find] then still finds it.
func (s *Shard) Forgotten(date protocol.Date) bool { return date < s.retentionCutoff }

// Serials implements machine.Dated.
func (s *Shard) Serials() []byte {
	return []byte{keySideEnd, keyFiling, keyIdentity, keyEarlierSide, keyLayout, keySide, keyCounterpart, keySideRow, keyPair, keySidePage, keyCarriedSide, keyBatchEvents, keyCutEvents}
}

// Days implements machine.Dated.
func (s *Shard) Days() (today, retentionCutoff protocol.Date) {
	return s.net.Day(s.closed + 1), s.archiveCutoff()
}
