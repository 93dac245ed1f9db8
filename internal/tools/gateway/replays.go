package gateway

import (
	"context"
	"slices"

	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A restored folder takes a hold or a release that it has forgotten for a new one. But each modification is named after
// its instruction, so the network can tell. It is asked only about trades with a version that the folder has not tried.

// findReplays returns the modifications that some changes have made though the folder has no try of theirs, by entry.
func (m *marking) findReplays(ctx context.Context, trades []*tradeChanges, orders []*order) (map[uint64]protocol.FoundModification, error) {
	var entries []uint64
	questions, err := store.View(ctx, m.store, func(tx *store.Tx) (questions []protocol.Obligation) {
		for _, t := range trades {
			tries := tx.Tries(t.subject())
			for _, i := range t.places {
				e := &orders[i].entry
				if !t.triedAllFrom(t.first, tries) && !slices.ContainsFunc(tries, func(try store.Try) bool { return try.Entry == e.Number }) {
					entries = append(entries, e.Number)
					questions = append(questions, protocol.Obligation{Identity: t.id, Side: m.rowOf(t, e.Reference, t.status.Own).side})
				}
			}
		}
		return questions
	})
	if err != nil || questions == nil {
		return nil, err
	}
	if possible, err := m.switchedTo(ctx, (*protocol.Network).TellsOwnReferences); err != nil || !possible {
		return nil, err
	}
	found, err := m.firm.FindModifications(ctx, questions...)
	replays := map[uint64]protocol.FoundModification{}
	for i, f := range found {
		if f.Cycle != 0 {
			replays[entries[i]] = f
		}
	}
	return replays, err
}

// triedAllFrom reports whether there is a try for each version that has been replaced, from one on.
func (t *tradeChanges) triedAllFrom(version uint64, tries []store.Try) bool {
	for ; version < t.status.Own.Version; version++ {
		if !slices.ContainsFunc(tries, func(try store.Try) bool { return try.Version == version }) {
			return false
		}
	}
	return true
}

// stands reports whether a change that has been found needs no second row. It does if all that has followed it is this folder's
// replay of earlier words, which had left no name on the network.
func (t *tradeChanges) stands(f protocol.FoundModification, tries []store.Try) bool {
	return f.Cycle != 0 && (f.Replaces+1 == t.status.Own.Version || !t.triedAllFrom(f.Replaces+1, tries)) && (!t.status.Final() || f.Cycle <= lastCycle(t.status))
}
