package protocol

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

// An epoch can be ended by the council, or by both ledgers if they recover it. So that it is never both, no node acts on the
// council's handover until a ledger has countersigned it, and that ledger signs no recovery of the council in that epoch.
// The countersignature goes only from node to node. Logs, proofs, exports and genesis files have the handover without it.

// CountersigningVersion is the first protocol version that has this rule.
const CountersigningVersion = 3

// Countersignature returns what a ledger's replicas sign for the council's handover.
func (h Handover) Countersignature(ledger Group) Claim {
	signed := h.Attestation.Claim
	return Claim{Slot: Slot{Kind: Recovering, Stream: uint16(ledger), Number: signed.Number}, Root: signed.Root}
}

// News is handovers, oldest first, as one node tells them to another.
type News struct {
	Handovers []Handover
	// Countersigned, unless it is nil, is for one of them. Each names the one before, so it vouches for those too.
	Countersigned *Attestation
}

// Append appends the encoding, which without a countersignature is that of version 1.
func (news News) Append(b []byte) []byte {
	b = wire.AppendList(b, news.Handovers, Handover.Append)
	if news.Countersigned != nil {
		b = news.Countersigned.Append(b)
	}
	return b
}

// ReadNews undoes Append. It takes all that is left.
func ReadNews(r *wire.Reader) News {
	news := News{Handovers: wire.List(r, 400, ReadHandover)}
	if r.Len() > 0 {
		news.Countersigned = new(ReadAttestation(r))
	}
	return news
}

// NewsAfter returns the known handovers that follow an epoch.
func (n *Network) NewsAfter(epoch uint32) News {
	news := News{Handovers: n.HandoversAfter(epoch)}
	if a := n.rosters.countersigned.Load(); a != nil && a.Epoch >= epoch {
		news.Countersigned = a
	}
	return news
}

// Hear is Learn for news from anybody. It takes the handovers up to the last that is countersigned, recovers the council, or needs
// no countersignature by standsAlone. If the next is genuine, it returns that: the council offers it.
func (n *Network) Hear(news News, standsAlone func(Handover) bool) (offer *Handover) {
	trial, proved := n, uint32(0)
	for _, h := range news.Handovers {
		epoch := h.Attestation.Epoch
		if epoch < trial.Epoch() {
			continue
		}
		if trial == n {
			trial = n.WithoutHandovers()
			trial.rosters.known.Store(n.rosters.known.Load())
		}
		if trial.Learn(h) != nil {
			break
		}
		if h.RecoversCouncil() || standsAlone(h) {
			proved = epoch + 1
		}
	}
	// A countersignature is kept before its handover is learned, so that nobody passes that on without it.
	if a, known := news.Countersigned, n.rosters.countersigned.Load(); a != nil && (known == nil || known.Epoch < a.Epoch) && trial.countersignedBy(*a) {
		n.rosters.countersigned.CompareAndSwap(known, a)
	}
	if a := n.rosters.countersigned.Load(); a != nil && a.Epoch >= n.Epoch() && trial.countersignedBy(*a) {
		proved = max(proved, a.Epoch+1)
	}
	for _, h := range trial.HandoversAfter(n.Epoch()) {
		if h.Attestation.Epoch >= proved {
			return &h
		}
		if n.Learn(h) != nil {
			break
		}
	}
	return nil
}

func (n *Network) countersignedBy(a Attestation) bool {
	next, known := n.RosterOf(a.Epoch + 1)
	ledger := a.Claim.Speaker()
	return known && ledger.IsLedger() && a.Claim == next.handover.Countersignature(ledger) && n.Verify(a) == nil
}

// StandsAlone reports whether a handover needs no countersignature, as far as this configuration version knows: its change was enacted before ledgers gave any.
func (n *Network) StandsAlone(h Handover) bool {
	if !n.Countersigns() {
		return true
	}
	switched := slices.IndexFunc(n.amendments, func(a Amendment) bool {
		change, switches := a.Motion.SetsVersion()
		return switches && change.Version == CountersigningVersion
	})
	enacted := n.enactment(h)
	return 0 <= enacted && enacted < switched
}

// Enacts reports whether an amendment has the change of seats that a handover makes, and no recovery has overtaken it.
func (n *Network) Enacts(h Handover) bool { return n.enactment(h) >= 0 }

// enactment returns the index of that amendment, or -1.
func (n *Network) enactment(h Handover) int {
	change := Change(h.Change)
	if h.Recovery != nil {
		change = *h.Recovery
	}
	if n.LapsedBy(change, h.Attestation.Epoch) {
		return -1
	}
	return slices.IndexFunc(n.amendments, func(a Amendment) bool { return slices.Contains(a.Motion.Changes, change) })
}
