package machine

import (
	"crypto/sha256"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// An entry of the kind Recovering has one item, and no shares. Its number says what the item is.
const (
	replayNumber = iota
	decreeNumber
	offerNumber
	noticeNumber
)

func recoveringEntry(number uint64, item []byte) Entry {
	claim := protocol.Claim{Slot: protocol.Slot{Kind: protocol.Recovering, Number: number}, Root: protocol.Leaf(item)}
	return Entry{Attestation: protocol.Attestation{Claim: claim}, Items: [][]byte{item}}
}

func recoveringIn[T any](e Entry, number uint64, read func(*wire.Reader) T) (v T, ok bool) {
	if len(e.Items) != 1 || len(e.Shares) > 0 || e.Claim.Number != number || e.Claim != recoveringEntry(number, e.Items[0]).Claim {
		return v, false
	}
	v, err := wire.Parse(e.Items[0], read)
	return v, err == nil
}

// ReplayEntry returns the one entry of the block that a ledger's recovery is.
func ReplayEntry(p protocol.Replay) Entry { return recoveringEntry(replayNumber, p.Append(nil)) }

// ReplayIn undoes ReplayEntry.
func ReplayIn(e Entry) (protocol.Replay, bool) {
	return recoveringIn(e, replayNumber, protocol.ReadReplay)
}

// StoreReplay returns the entry of a ledger's replay as its log has it, and the blobs that this names. A trace can be of any length, and an audit record cannot.
func StoreReplay(e Entry, g protocol.Group) (_ Entry, blobs [][]byte) {
	manifests := ManifestsOf(e.Items)
	if p, _ := ReplayIn(e); p.Trace.Empty() || manifests[0].Chunks() == 0 {
		return e, nil
	}
	list := manifests.Append(nil)
	e.Stored = &protocol.Attestation{Claim: StoredClaim(g, e.Claim.Slot, sha256.Sum256(list))}
	return e, slices.AppendSeq([][]byte{list}, slices.Chunk(e.Items[0], protocol.ChunkSize))
}

// IsReplay reports whether a claim is that of a replay.
func IsReplay(s protocol.Claim) bool {
	return s == protocol.Claim{Slot: protocol.Slot{Kind: protocol.Recovering, Number: replayNumber}, Root: s.Root}
}

// DecreeEntry returns the entry that puts a decree in a ledger's log.
func DecreeEntry(d protocol.Decree) Entry { return recoveringEntry(decreeNumber, d.Append(nil)) }

// DecreeIn undoes DecreeEntry. Whose approvals it has depends on the configuration version, and is not checked.
func DecreeIn(e Entry) (protocol.Decree, bool) {
	return recoveringIn(e, decreeNumber, protocol.ReadDecree)
}

// OfferEntry returns the entry that asks a ledger to countersign the council's handover.
func OfferEntry(h protocol.Handover) Entry { return recoveringEntry(offerNumber, h.Append(nil)) }

// OfferIn undoes OfferEntry.
func OfferIn(e Entry) (protocol.Handover, bool) {
	return recoveringIn(e, offerNumber, protocol.ReadHandover)
}

// NoticeEntry returns the entry that tells a ledger of an amendment ahead of its instruction.
func NoticeEntry(t protocol.Notice) Entry { return recoveringEntry(noticeNumber, t.Append(nil)) }

// NoticeIn undoes NoticeEntry.
func NoticeIn(e Entry) (protocol.Notice, bool) {
	return recoveringIn(e, noticeNumber, protocol.ReadNotice)
}

// signedLater reports whether an entry is an offer or a notice of a later epoch than this.
func signedLater(data []byte, epoch uint32) bool {
	e, _ := ParseEntry(data)
	h, offers := OfferIn(e)
	t, notifies := NoticeIn(e)
	return offers && h.Attestation.Epoch > epoch || notifies && t.Seal.Epoch > epoch
}

func (e *Entry) genuineRecovering(net *protocol.Network, g protocol.Group) bool {
	if r := net.RecoveryIn(e.Epoch); r != nil && r.Group == g && r.Replay == e.Claim.Root {
		if e.Stored != nil { // Nobody has signed for its blobs, so the ledger must want it only in the block that the recovery is.
			return IsReplay(e.Claim) && len(e.Shares)+len(e.Stored.Shares) == 0
		}
		_, ok := ReplayIn(*e)
		return ok
	}
	if h, ok := OfferIn(*e); ok {
		return h.Attestation.Epoch <= e.Epoch && !h.RecoversCouncil() && net.CheckHandover(h) == nil
	}
	if t, ok := NoticeIn(*e); ok {
		return t.Seal.Epoch <= e.Epoch && net.VerifyNotice(t) == nil
	}
	_, ok := DecreeIn(*e)
	return ok
}

// found reports whether the recovery that ends the entry's epoch stands in for its signatures, which were lost with the council.
func (e *Entry) found(net *protocol.Network) bool {
	return len(e.Shares) == 0 && net.RecoveryIn(e.Epoch+1).Finds(e.Claim)
}

// endsLostLog reports whether a handover needs no signatures in the council's log, since it is known, and leads up to a recovery of the council.
func endsLostLog(net *protocol.Network, h protocol.Handover) bool {
	a := h.Attestation
	next, known := net.RosterOf(a.Epoch + 1)
	return len(a.Shares) == 0 && known && a.Epoch < net.Roster().Recovered(protocol.Council) && a.Claim == h.Claim(next.Epoch) && a.Claim.Root == next.HandoverRoot()
}
