package gateway

import (
	"context"
	"fmt"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A mandate or a revocation has no name in the council's log, and so has a note. A mandate's is left before it is signed, and a
// revocation's before it is answered. One whose note the folder has forgotten yields to all that the folder does not know of.

// forGood is the date of a note that is about no trade. The network never forgets it.
const forGood protocol.Date = 2999_12_31

// wasGiven is the note of a mandate or a revocation. A recovery of the council may lose a revocation, so its note counts only until then.
func (g *Gateway) wasGiven(e *store.Entry, revokes bool) store.Note {
	var epoch uint32
	if revokes {
		epoch = g.recovered(protocol.Council)
	}
	return store.Note{Name: pseudonym(fmt.Sprintf("given %d %s", epoch, e.Body)), Date: forGood}
}

// givenBefore returns the mandates or the revocations whose notes the folder has forgotten.
func (g *Gateway) givenBefore(ctx context.Context, orders []*order, revoke bool) ([]*order, error) {
	return g.forgottenNotes(ctx, orders, func(o *order) []store.Note { return []store.Note{g.wasGiven(&o.entry, revoke)} })
}

// mandate returns a sender that leaves the note first.
func (g *Gateway) mandate(send sender) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		if err := g.note(ctx, g.wasGiven(e, false)); err != nil {
			return ofError(err)
		}
		return send(ctx, e)
	}
}

// revocation returns a sender that heeds the note, and leaves it. It goes ahead if that cannot be read.
func (g *Gateway) revocation(venue string, send sender) sender {
	return func(ctx context.Context, e *store.Entry) *gw.Result {
		g.learnOfRecoveries(ctx)
		asking, cancel := context.WithTimeout(ctx, g.timeout/4)
		defer cancel()
		if given, _ := g.givenBefore(asking, []*order{{entry: *e}}, true); given != nil {
			if err := g.checkNoForeignMandate(ctx, venue, e); err != nil {
				return ofMandate(err)
			}
		}
		r := send(ctx, e)
		if r.Outcome == saved && g.note(ctx, g.wasGiven(e, true)) != nil {
			return unnoted(r)
		}
		return r
	}
}

// checkNoForeignMandate fails if a mandate is live that no instruction in the folder has given.
func (g *Gateway) checkNoForeignMandate(ctx context.Context, venue string, e *store.Entry) error {
	last, err := g.lastMandate(ctx, venue)
	if err != nil || !last.Live {
		return err
	}
	s, err := store.View(ctx, g.store, func(tx *store.Tx) standing { return g.names(tx).standing(e, venue, last) })
	if err == nil && s.author == nil {
		return client.ErrOvertaken
	}
	return err
}
