package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// A ledger's issuer must not see the other ledger's books, nor the trades. It checks its plan by its own replicas' receipts,
// which the planner copies from the council's history. A receipt has the digest of each step, and so vouches for its instruction.
// A planner that leaves out the last ones gains nothing, since the council heeds no recovery that accounts for fewer than it has taken.

// An exchange is a receipt as the ledger signed it. It has items only if the surviving history does not reach it.
type exchange struct {
	protocol.Attestation
	ledger.Exchange
}

func (x exchange) append(b []byte) []byte {
	return wire.AppendChunks(wire.AppendChunks(x.Append(b), x.Instruction), x.Receipt)
}

func readExchange(r *wire.Reader) (x exchange) {
	x.Attestation = protocol.ReadAttestation(r)
	x.Instruction = r.Chunks()
	x.Receipt = r.Chunks()
	return x
}

// exchanges returns all that the council has had with the ledger after so many, and at least the last, given the items of the last few.
func (s source) exchanges(ctx context.Context, after uint64, last []ledger.Exchange) ([]exchange, error) {
	log, err := s.log(auditlog.Council)
	if err != nil {
		return nil, err
	}
	var all []exchange
	for back := 1; ; back *= 2 {
		part := log.Parts[max(0, len(log.Parts)-back)]
		all, err = s.receipts(ctx, func(b *auditlog.Block) bool { return b.AuditRecord <= part.After+1 })
		if err != nil {
			return nil, err
		}
		if len(all) > 0 && all[0].Claim.Number <= after+1 || back >= len(log.Parts) {
			break
		}
	}
	for len(all) > 1 && all[0].Claim.Number <= after {
		all = all[1:]
	}
	for i, x := range last {
		all[len(all)-len(last)+i].Exchange = x
	}
	return all, nil
}

func (s source) receipts(ctx context.Context, early func(*auditlog.Block) bool) (all []exchange, _ error) {
	_, err := s.read(ctx, auditlog.Council, reading{early: early, upTo: math.MaxUint64}, func(_ *auditlog.Reader, b *auditlog.Block) error {
		if b == nil {
			return nil
		}
		for _, a := range b.Attestations() {
			if a.Claim.Kind == protocol.Receipt && a.Claim.Speaker() == s.group {
				all = append(all, exchange{Attestation: a})
			}
		}
		return nil
	})
	return all, err
}

// answered returns how many receipts the council has taken, going by its last exchanges.
func answered(exchanges []exchange) uint64 {
	if len(exchanges) == 0 {
		return 0
	}
	return exchanges[len(exchanges)-1].Claim.Number
}

// draftAlone is Draft for a ledger, from its own part of the history and its exchanges.
func draftAlone(ctx context.Context, q Request, exchanges []exchange) (plan *Plan, _ error) {
	r, from, err := q.begin(ctx)
	if err == nil {
		err = from.ownUp(ctx, &r, q.Signed, 0)
	}
	if err == nil {
		err = q.checkOwnStart(ctx, r.Group)
	}
	if err != nil {
		return nil, err
	}
	r.From = *q.from
	from.from = r.ClosingStates()
	err = from.rehearse(ctx, r.Kept.Height, slog.New(slog.DiscardHandler), func(m stateMachine) error {
		beyond, err := unreached(q.Network, r.Group, m, exchanges)
		if err == nil {
			plan, err = planReplay(r, m.books, beyond, answered(exchanges))
		}
		return err
	})
	return plan, err
}

// unreached verifies exchanges, holds a restored ledger against those that it has had, and returns the others.
func unreached(net *protocol.Network, g protocol.Group, m stateMachine, exchanges []exchange) (beyond []ledger.Exchange, _ error) {
	var epoch uint32
	for i, x := range exchanges {
		slot := protocol.Slot{Kind: protocol.Receipt, Stream: uint16(g), Number: min(exchanges[0].Claim.Number, m.takenBefore+1) + uint64(i)}
		found := slices.ContainsFunc(net.Recoveries(), func(r protocol.Recovery) bool { return r.Finds(x.Claim) })
		var err error
		own, issued := x.Claim, false
		if slot.Number > m.takenBefore { // An earlier one may be archived.
			own, _, issued = machine.PublishedManifests(m.Records(), slot)
		}
		switch {
		case x.Claim.Slot != slot || x.Epoch < epoch || !found && net.Verify(x.Attestation) != nil:
			err = errors.New("the ledger has not signed it")
		case issued && own != x.Claim:
			err = errors.New("it does not follow from the surviving history: export another disk")
		case slot.Number <= m.books.Taken():
		case !machine.Lists(x.Claim, x.Receipt):
			err = errors.New("it is not what the ledger has signed")
		default:
			beyond = append(beyond, x.Exchange)
		}
		if err != nil {
			return nil, fmt.Errorf("receipt %d: %w", slot.Number, err)
		}
		epoch = x.Epoch
	}
	return beyond, nil
}
