package story

import (
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// DraftEveryBook has the council net any book as it does a large one. It must come before the first cycle.
func (w *World) DraftEveryBook() {
	w.draftsEveryBook = true
	if w.Council.Settled() > 0 {
		delete(w.diaries, auditlog.Council) // No replay would know when that began.
	}
	w.Council.DraftEveryBook()
}

// VoteForDraft has five authorities vote for a step of the open cycle's drafts.
func (w *World) VoteForDraft(step int) {
	w.t.Helper()
	w.Block(protocol.Council, w.ClockVote(protocol.Draft, protocol.DraftNumber(w.Council.Closed()+1, step)))
}

// Draft has one more draft of the open cycle fitted, and staged at the ledgers.
func (w *World) Draft() {
	w.t.Helper()
	made := w.Council.NextDraftStep().Drafts
	for step := range 2 {
		w.VoteForDraft(2*made + step)
		w.Run()
	}
}

// VoteForMend has five authorities vote for a mend of the open cycle's draft.
func (w *World) VoteForMend() {
	w.t.Helper()
	w.Block(protocol.Council, w.ClockVote(protocol.Mend, protocol.MendNumber(w.Council.Closed()+1, w.Council.Marks().Len())))
}
