package machine

import (
	"crypto/sha256"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// An Entry is what a log orders. The log does not look inside, and a Byzantine proposer may order
// anything, so a state machine sees only what [Load] lets through.
type Entry struct {
	// Attestation vouches for the entry. It is zero when the items come from
	// members, and carry their own signatures.
	protocol.Attestation
	// Items is what the claim lists, a batch, or members' ledger transactions or requests.
	Items [][]byte
	// Stored stands in for items that are too long for the log. It says that a quorum of this group has
	// their [Manifests] as one blob, and each chunk as another.
	Stored *protocol.Attestation
	// Prepared, unless nil, is what the state machine's package has made of the items in advance. It only saves time, and is not encoded.
	Prepared any

	effect *effect // set by Load
}

const (
	fromMembers = iota
	attested
	attestedAndStored
)

// Encode returns the entry as it goes into the log.
func (e Entry) Encode() []byte {
	switch {
	case e.Claim.Kind == 0:
		return wire.AppendChunks([]byte{fromMembers}, e.Items)
	case e.Stored == nil:
		return wire.AppendChunks(e.Attestation.Append([]byte{attested}), e.Items)
	}
	return e.Stored.Append(e.Attestation.Append([]byte{attestedAndStored}))
}

// ParseEntry undoes Encode.
func ParseEntry(data []byte) (Entry, error) {
	return wire.Parse(data, func(r *wire.Reader) (e Entry) {
		form := r.UpTo(attestedAndStored)
		if form != fromMembers {
			e.Attestation = protocol.ReadAttestation(r)
		}
		if form == attestedAndStored {
			e.Stored = new(protocol.ReadAttestation(r))
		} else {
			e.Items = ReadItems(r)
		}
		return e
	})
}

// IsCut reports whether an encoded entry closes a cycle. Such an entry goes last in
// its block, so that the batches beside it still count for that cycle.
func IsCut(data []byte) bool {
	return len(data) > 1 && data[0] == attested && protocol.Kind(data[1]) == protocol.Cut
}

// IsBatch reports whether an encoded entry is a batch's availability certificate.
func IsBatch(data []byte) bool {
	return len(data) > 1 && data[0] == attested && protocol.Kind(data[1]) == protocol.BatchStored
}

// IsFromMembers reports whether an encoded entry holds members' transactions or requests.
func IsFromMembers(data []byte) bool { return len(data) > 0 && data[0] == fromMembers }

// CanWait reports whether an encoded entry need not begin a block at once while blocks follow each other closely. Batches
// come all the time. Of the others, one Byzantine node can forward any number that have no effect.
func CanWait(data []byte) bool {
	kinds := []protocol.Kind{protocol.BatchStored, protocol.Moved, protocol.Mandates, protocol.GatewaySeals, protocol.ClockReadings}
	return len(data) > 1 && data[0] == attested && slices.Contains(kinds, protocol.Kind(data[1]))
}

// SlotOnward returns an encoded entry from the slot of its claim on, or nothing if it has none.
func SlotOnward(data []byte) []byte {
	if len(data) == 0 || data[0] == fromMembers {
		return nil
	}
	return data[1:]
}

// MaxRows is the most ledger transactions, requests or mandates in one members' entry.
const MaxRows = 1024

// ReadItems takes a list of items.
func ReadItems(r *wire.Reader) [][]byte {
	requireFewItems(r)
	return r.Chunks()
}

// requireFewItems looks ahead at a list. Nearly every true item has a hash or a signature
// in it, so a long list of short ones, which would grow 24-fold in memory, is malformed.
func requireFewItems(r *wire.Reader) {
	ahead := *r
	count := ahead.Uint()
	r.Require(count <= uint64(MaxRows+len(ahead.Rest())/len(protocol.Hash{})))
}

// Lists reports whether these are the items that the claim lists.
func Lists(s protocol.Claim, items [][]byte) bool {
	return len(items) == int(s.Count) && ManifestsOf(items).ListedBy(s)
}

// belongs reports whether entries with the slot have a place in the group's log.
func belongs(net *protocol.Network, g protocol.Group, slot protocol.Slot) bool {
	switch slot.Kind {
	case 0, protocol.NewRoster:
		return true
	case protocol.ClockReadings:
		return slot.Speaker() == g
	case protocol.Recovering:
		return g.IsLedger() && slot.Stream == 0
	case protocol.Instruction:
		return slot.Stream == uint16(g)
	case protocol.BatchStored:
		return g == protocol.Council && int(slot.Stream) < net.Shards
	case protocol.Receipt, protocol.ClosingBalances, protocol.Moved, protocol.Mandates, protocol.GatewaySeals, protocol.LeftOpen:
		return g == protocol.Council
	}
	return g == protocol.Council && slot.Kind.IsVote()
}

// HandoverEntry returns a handover as an entry, which every group's log orders.
func HandoverEntry(h protocol.Handover) Entry {
	return Entry{Attestation: h.Attestation, Items: [][]byte{h.Transition.Append(nil)}}
}

// ParseHandover undoes HandoverEntry and Encode. It is quick to turn down any other entry.
func ParseHandover(data []byte) (protocol.Handover, bool) {
	if len(data) < 2 || data[0] != attested || protocol.Kind(data[1]) != protocol.NewRoster {
		return protocol.Handover{}, false
	}
	e, _ := ParseEntry(data)
	return e.handover()
}

func (e *Entry) handover() (protocol.Handover, bool) {
	if len(e.Items) != 1 {
		return protocol.Handover{}, false
	}
	r, err := wire.Parse(e.Items[0], protocol.ReadTransition)
	return protocol.Handover{Attestation: e.Attestation, Transition: r}, err == nil
}

// genuine checks all that can be checked without a blob. Whatever roster the entry
// names, its signers must hold their seats in this epoch, which it then names instead.
func (e *Entry) genuine(net *protocol.Network, g protocol.Group, epoch uint32) bool {
	s := e.Claim
	if s.Kind == protocol.NewRoster {
		h, ok := e.handover()
		return ok && (net.CheckHandover(h) == nil || g == protocol.Council && endsLostLog(net, h))
	}
	e.Epoch = epoch
	if e.Stored != nil {
		e.Stored.Epoch = epoch
	}
	switch {
	case s.Kind == 0:
		return 0 < len(e.Items) && len(e.Items) <= MaxRows
	case s.Kind.MarksRows():
		return s == protocol.Claim{Slot: protocol.Slot{Kind: s.Kind}} && len(e.Shares) == 0 && 0 < len(e.Items) && len(e.Items) <= MaxRows && g == protocol.Council
	case s.Kind == protocol.Moved:
		return g == protocol.Council && genuineBallot(net, epoch, *e)
	case s.Kind == protocol.ClockReadings:
		_, ok := ReadingsIn(*e)
		return ok && belongs(net, g, s.Slot) && net.VerifyShares(e.Attestation) == nil
	case s.Kind == protocol.Recovering:
		return g.IsLedger() && e.genuineRecovering(net, g)
	case !belongs(net, g, s.Slot) || net.Verify(e.Attestation) != nil && !e.found(net):
		return false
	case e.Stored != nil:
		return s.Kind.Lists() && e.Stored.Claim == StoredClaim(g, s.Slot, e.Stored.Claim.Root) && net.Verify(*e.Stored) == nil
	case s.Kind.Lists():
		return Lists(s, e.Items)
	case s.Kind == protocol.LeftOpen:
		return len(e.Items) == 1 && sha256.Sum256(e.Items[0]) == s.Root
	}
	return len(e.Items) == 0
}

// StoredClaim says that a node of the group has the items of the long entry for a slot. It repeats the
// slot's number and stream, so that a proposer cannot have an old blob read again for a new entry.
func StoredClaim(g protocol.Group, entry protocol.Slot, blob protocol.Hash) protocol.Claim {
	slot := protocol.Slot{Kind: protocol.EntryStored, Stream: uint16(g), Number: entry.Number}
	return protocol.Claim{Slot: slot, Count: uint32(entry.Stream), Root: blob}
}

// Admit decides whether an entry is worth ordering. Entries that differ only in
// their signers get one key. Whatever a cycle waits for is urgent. It goes by the
// latest roster that is known, which the log is about to reach if it has not.
func Admit(net *protocol.Network, g protocol.Group, data []byte) (key protocol.Hash, urgent, ok bool) {
	e, err := ParseEntry(data)
	if err != nil {
		return key, false, false
	}
	kind := e.Claim.Kind
	urgent = kind != 0 && kind != protocol.BatchStored && kind != protocol.Moved && !kind.MarksRows() && kind != protocol.ClockReadings
	return e.key(data), urgent, !IsReplay(e.Claim) && e.genuine(net, g, net.Epoch())
}

// SignedIn reports whether the signers of an admitted entry hold their seats in an epoch.
// [Admit] may have gone by another, and a proposer answers for every signature in its block.
func SignedIn(net *protocol.Network, epoch uint32, data []byte) bool {
	if len(data) == 0 || data[0] == fromMembers {
		return true
	}
	r := wire.NewReader(data[1:])
	a := protocol.ReadAttestation(r)
	if a.Claim.Kind == protocol.Moved {
		e, _ := ParseEntry(data)
		return genuineBallot(net, epoch, e)
	}
	if a.Claim.Kind.MarksRows() || a.Claim.Kind == protocol.NewRoster {
		return true
	}
	if a.Claim.Kind == protocol.Recovering {
		return !signedLater(data, epoch)
	}
	holds := func(a protocol.Attestation) bool {
		a.Epoch = epoch
		if a.Claim.Kind == protocol.ClockReadings {
			return net.VerifyShares(a) == nil
		}
		return net.Verify(a) == nil
	}
	return holds(a) && (data[0] != attestedAndStored || holds(protocol.ReadAttestation(r)))
}

// Signed reports whether every row of a members' entry is good in itself. An honest node submits no
// others. The network remembers the signatures for the state machine.
func Signed(net *protocol.Network, g protocol.Group, e Entry) bool {
	var reasons []protocol.Reason
	switch {
	case e.Claim.Kind == protocol.Mandates:
		reasons = net.CheckMandates(FromMembers(e, protocol.ReadMandate))
	case e.Claim.Kind == protocol.GatewaySeals:
		reasons = net.CheckGatewaySeals(FromMembers(e, protocol.ReadGatewaySeal))
	case g.IsLedger():
		reasons = net.CheckTransactions(g, FromMembers(e, protocol.ReadTransaction))
	default:
		reasons = net.CheckRequests(FromMembers(e, protocol.ReadRequest))
	}
	return len(reasons) == len(e.Items) && !slices.ContainsFunc(reasons, func(r protocol.Reason) bool { return r != protocol.OK })
}

// FromMembers decodes the items of a members' entry, skipping what is malformed.
func FromMembers[T any](e Entry, read func(*wire.Reader) T) []T {
	values := make([]T, 0, len(e.Items))
	for _, item := range e.Items {
		if v, err := wire.Parse(item, read); err == nil {
			values = append(values, v)
		}
	}
	return values
}
