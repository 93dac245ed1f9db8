package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// A Modified says how an attempt to change the member's conditions of a trade ended.
type Modified struct {
	// Answer is [Answer.Saved] if the change is acknowledged. It then applies from the answer's cycle on, so an
	// earlier cycle that is still being settled may yet settle the trade. It is not Answered if no change was sent.
	Answer
	// Conditions are the member's after the change, if that is saved, or as they stand if it is Overtaken.
	Conditions protocol.Conditions
	// Before is the trade's status before the change. Nothing is sent unless that shows the trade to be saved and open.
	Before Status
	// Overtaken says that [Handle.ModifyUpTo] has not made the change, since the conditions in Before are of a later version.
	// It has saved them again as they were, so no earlier try can take effect any more.
	Overtaken bool
}

// Hold keeps some trades from settling until the member releases them. Each must have been matched from sides, or have
// MayHold in its terms. A held trade uses up its carries or days like one that fails, and is then rejected with [protocol.Held].
func (h *Handle) Hold(ctx context.Context, identities ...protocol.Identity) ([]Modified, error) {
	return h.Modify(ctx, func(c *protocol.Conditions) { c.Hold = true }, identities...)
}

// Release ends the member's hold on some trades. The counterparty's hold stands until the counterparty releases it.
func (h *Handle) Release(ctx context.Context, identities ...protocol.Identity) ([]Modified, error) {
	return h.Modify(ctx, func(c *protocol.Conditions) { c.Hold = false }, identities...)
}

// SetUrgent marks some trades as urgent, or takes the mark away. An urgent trade takes the place of one of the
// member's other debits of the same account, whenever that exchange alone leaves nobody short.
func (h *Handle) SetUrgent(ctx context.Context, urgent bool, identities ...protocol.Identity) ([]Modified, error) {
	return h.Modify(ctx, func(c *protocol.Conditions) { c.Urgent = urgent }, identities...)
}

// Modify reads the member's conditions of each trade, edits them, and sends them as the next version. If that version is taken
// meanwhile, it begins again, so edit must depend only on what it is given. To replace one version and no other, sign and submit a [protocol.Identity.Modification].
//
// After an [UnansweredError], the same edit of a trade on this handle is a repeat: it leaves alone whatever another desk has
// changed meanwhile, and is then Overtaken. Once a call has ended without an error, or this handle has made another edit, the next is a new change.
// A caller who may be stopped meanwhile uses [Handle.ModifyUpTo].
func (h *Handle) Modify(ctx context.Context, edit func(*protocol.Conditions), identities ...protocol.Identity) ([]Modified, error) {
	effect := effectOf(edit)
	versions := slices.Repeat([]uint64{math.MaxUint64}, len(identities))
	anew := map[protocol.Identity]bool{}
	for i, id := range identities {
		if version, again := h.unansweredEdits.recall(tradeEdit{trade: id, effect: effect}); again {
			versions[i] = version
		} else {
			anew[id] = true
		}
	}
	h.unansweredEdits.forgetAll(func(e tradeEdit) bool { return anew[e.trade] })
	results, err := h.ModifyUpTo(ctx, edit, versions, identities...)
	for i, id := range identities {
		if key := (tradeEdit{trade: id, effect: effect}); err == nil {
			h.unansweredEdits.forget(key)
		} else if maybeSaved(err) {
			h.unansweredEdits.keep(key, min(versions[i], results[i].Before.Own.Version))
		}
	}
	return results, err
}

// A tradeEdit is what a call of Modify asks for one trade.
type tradeEdit struct {
	trade  protocol.Identity
	effect editEffect
}

// An editEffect is what an edit makes of all conditions that there are. Unlike functions, those can be compared.
type editEffect [4]protocol.Conditions

func effectOf(edit func(*protocol.Conditions)) editEffect {
	effect := editEffect{{}, {Hold: true}, {Urgent: true}, {Hold: true, Urgent: true}}
	for i := range effect {
		edit(&effect[i])
	}
	return effect
}

// ModifyUpTo is Modify, but alters no conditions whose version is later than the one that is given for their trade.
// With the versions that [Handle.Status] showed before the first try, it can be repeated safely after any error.
func (h *Handle) ModifyUpTo(ctx context.Context, edit func(*protocol.Conditions), versions []uint64, identities ...protocol.Identity) ([]Modified, error) {
	results := make([]Modified, len(identities))
	if len(versions) != len(identities) {
		return results, fmt.Errorf("there are %d versions for %d trades", len(versions), len(identities))
	}
	var open []int
	for i, id := range identities {
		if id.PartyOf(h.name) == 0 {
			return results, fmt.Errorf("%q is no party to trade %q", h.name, id.TradeID)
		}
		open = append(open, i)
	}
	for tries := 0; len(open) > 0; tries++ {
		if tries > 0 {
			_ = idle.For(ctx, backoff(tries)) // Status says so, if the context has ended.
		}
		var err error
		open, err = h.modifyOnce(ctx, edit, versions, identities, open, results)
		if err != nil && tries > 0 {
			return results, AfterSending(protocol.Council, err)
		} else if err != nil {
			return results, err
		}
	}
	return results, nil
}

// modifyOnce fills in the results of some trades, and returns those for which it named an old version.
func (h *Handle) modifyOnce(ctx context.Context, edit func(*protocol.Conditions), versions []uint64, identities []protocol.Identity, open []int, results []Modified) (stale []int, _ error) {
	statuses, err := h.Status(ctx, pick(identities, open)...)
	if err != nil {
		return nil, err
	}
	var sent []int
	var rows []protocol.Obligation
	overtaken := map[int]bool{}
	for i, row := range open {
		results[row] = Modified{Before: statuses[i]}
		if statuses[i].FirstCycle == 0 || statuses[i].PastChange() {
			continue
		}
		id, wanted := &identities[row], statuses[i].Own
		edit(&wanted)
		// A later version is sent again as it is. Only an answer proves that the status is current, and
		// only a new version ends an earlier try that named this one, and that somebody may have kept.
		if own := statuses[i].Own; own.Version > versions[row] && wanted != own {
			overtaken[row] = true
			wanted = own
		}
		// A status may lag. Without a new reference the row could then equal an old one, and be acknowledged as its retry.
		rows = append(rows, id.Modification(id.PartyOf(h.name), rand.Text(), wanted))
		sent = append(sent, row)
	}
	answers, err := h.signAndSubmit(ctx, rows)
	for i, row := range sent {
		results[row].Answer = answers[i]
		if side := rows[i].Side; answers[i].Saved() {
			results[row].Conditions = protocol.Conditions{Version: side.Replaces + 1, Hold: side.Hold, Urgent: side.Urgent}
		} else if answers[i].Reason == protocol.StaleVersion {
			stale = append(stale, row)
		}
		if overtaken[row] && answers[i].Saved() {
			results[row].Answer = Answer{}
			results[row].Overtaken = true
		}
	}
	return stale, err
}
