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

// exchanges returns all that the council has had with the ledger, given the items of the last few.
func (s source) exchanges(ctx context.Context, last []ledger.Exchange) (all []exchange, _ error) {
	if _, err := s.read(ctx, auditlog.Council, math.MaxUint64, func(_ *auditlog.Reader, b *auditlog.Block) error {
		if b == nil {
			return nil
		}
		for _, a := range b.Attestations() {
			if a.Claim.Kind == protocol.Receipt && a.Claim.Speaker() == s.group {
				all = append(all, exchange{Attestation: a})
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	for i, x := range last {
		all[len(all)-len(last)+i].Exchange = x
	}
	return all, nil
}

// draftAlone is Draft for a ledger, from its own part of the history and its exchanges.
func draftAlone(ctx context.Context, q Request, exchanges []exchange) (plan *Plan, _ error) {
	r, from, err := q.begin(ctx)
	if err == nil {
		err = from.ownUp(ctx, &r, q.Signed, 0)
	}
	if err != nil {
		return nil, err
	}
	err = from.rehearse(ctx, r.Kept.Height, slog.New(slog.DiscardHandler), func(m stateMachine) error {
		beyond, err := unreached(q.Network, r.Group, m, exchanges)
		if err == nil {
			plan, err = planReplay(r, m.books, beyond, uint64(len(exchanges)))
		}
		return err
	})
	return plan, err
}

// unreached verifies exchanges, holds a restored ledger against those that it has had, and returns the others.
func unreached(net *protocol.Network, g protocol.Group, m stateMachine, exchanges []exchange) (beyond []ledger.Exchange, _ error) {
	var epoch uint32
	for i, x := range exchanges {
		slot := protocol.Slot{Kind: protocol.Receipt, Stream: uint16(g), Number: uint64(i) + 1}
		found := slices.ContainsFunc(net.Recoveries(), func(r protocol.Recovery) bool { return r.Finds(x.Claim) })
		var err error
		switch own, _, issued := machine.PublishedManifests(m.Records(), slot); {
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
