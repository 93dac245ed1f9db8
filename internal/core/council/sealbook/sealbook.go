// Package sealbook keeps the last seal of each gateway folder, for the council.
//
// Its invariants:
//
//   - A folder's seal is replaced only by one that its firm has signed, that names it, and that has a higher number. So no seal is taken twice.
//   - A firm has at most [protocol.MaxSealedFolders] folders. The first seal of one more must name that of the idlest, which is dropped.
//   - No other seal is ever dropped, not even when the firm's key is replaced.
//   - A block takes at most [protocol.MaxSealsPerBlock] seals of one firm and its accounts.
package sealbook

import (
	"bytes"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Folder is a gateway's folder and its last sealed change.
type Folder struct {
	ID     protocol.FolderID
	Latest protocol.FolderChange
}

const pageFirms = 32

// A page has the folders of some firms. Each firm's are in the order in which they were last sealed.
type page [pageFirms][]Folder

// A Book is every folder's seal at one place in the log. A change makes new pages, so a copy is free, and may be read on any goroutine.
type Book struct{ pages []*page }

// placeOf numbers the venues first, since their count has a bound.
func placeOf(net *protocol.Network, firm string) (place int, known bool) {
	if venue, ok := net.Venue(firm); ok {
		return int(venue) - 1, true
	}
	member, known := net.Member(firm)
	return protocol.MaxVenues + int(member), known
}

func (b Book) at(place int) []Folder {
	if place/pageFirms >= len(b.pages) || b.pages[place/pageFirms] == nil {
		return nil
	}
	return b.pages[place/pageFirms][place%pageFirms]
}

func (b *Book) set(place int, folders []Folder) {
	number := place / pageFirms
	b.pages = slices.Concat(b.pages, make([]*page, max(0, number+1-len(b.pages))))
	edited := new(page)
	if old := b.pages[number]; old != nil {
		*edited = *old
	}
	edited[place%pageFirms] = folders
	b.pages[number] = edited
}

// Find returns the seal that a folder's next must name. That is its own, or zero if it has none. But if it has none, and
// the firm has no room for another folder, it is that of the folder which has gone longest without a seal.
func (b Book) Find(net *protocol.Network, firm string, id protocol.FolderID) Folder {
	place, known := placeOf(net, firm)
	if !known {
		return Folder{ID: id}
	}
	folders := b.at(place)
	if i := slices.IndexFunc(folders, func(f Folder) bool { return f.ID == id }); i >= 0 {
		return folders[i]
	}
	if len(folders) == protocol.MaxSealedFolders {
		return folders[0]
	}
	return Folder{ID: id}
}

// Awaits reports whether a seal that is good in itself would be taken now.
func (b Book) Awaits(net *protocol.Network, s *protocol.GatewaySeal) bool {
	return b.Find(net, s.Firm, s.Folder).Latest == s.Replaces
}

// A Block takes the seals of one block into a book.
type Block struct {
	book  *Book
	net   *protocol.Network
	rows  machine.Rows[protocol.GatewaySeal]
	taken map[string]int // by firm
}

// Begin returns what takes the next block's seals.
func (b *Book) Begin() Block { return Block{book: b} }

// Apply takes an entry of seals, under the configuration version that is in force at its place in the log.
func (k *Block) Apply(net *protocol.Network, e machine.Entry) {
	if !net.SealsGateways() { // An earlier release cannot read it.
		e.Reject(machine.Malformed)
		return
	}
	k.net = net
	if k.taken == nil {
		k.taken = map[string]int{}
		k.rows = machine.Rows[protocol.GatewaySeal]{
			Read:     protocol.ReadGatewaySeal,
			Answered: func(s *protocol.GatewaySeal) bool { return !k.book.Awaits(k.net, s) },
			Postponed: func(s *protocol.GatewaySeal) bool {
				return k.taken[k.net.FirmNamed(s.Firm)] == protocol.MaxSealsPerBlock
			},
			Check: func(seals []protocol.GatewaySeal) []protocol.Reason { return k.net.CheckGatewaySeals(seals) },
			Take:  k.take,
		}
	}
	k.rows.Apply(e)
}

func (k *Block) take(s *protocol.GatewaySeal) {
	place, _ := placeOf(k.net, s.Firm)
	replaced := k.book.Find(k.net, s.Firm, s.Folder)
	others := slices.DeleteFunc(slices.Clone(k.book.at(place)), func(f Folder) bool { return f.ID == replaced.ID })
	k.book.set(place, append(others, Folder{ID: s.Folder, Latest: s.Latest}))
	k.taken[k.net.FirmNamed(s.Firm)]++
}

// Append appends the book to a snapshot. Before protocol version 4 that is nothing.
func (b Book) Append(net *protocol.Network, to []byte) []byte {
	if !net.SealsGateways() {
		return to
	}
	for place := range len(b.pages) * pageFirms {
		if folders := b.at(place); folders != nil {
			to = wire.AppendList(wire.AppendUint(to, place+1), folders, func(f Folder, to []byte) []byte { return f.Latest.Append(append(to, f.ID[:]...)) })
		}
	}
	return append(to, 0)
}

// Read undoes Append.
func Read(net *protocol.Network, r *wire.Reader) (b Book) {
	if !net.SealsGateways() {
		return b
	}
	for last := uint64(0); ; {
		next := r.UpTo(uint64(protocol.MaxVenues + len(net.Members)))
		if next == 0 {
			return b
		}
		folders := wire.List(r, len(protocol.FolderID{})+len(protocol.Hash{}), func(r *wire.Reader) Folder {
			return Folder{
				ID:     protocol.ReadFolderID(r),
				Latest: protocol.ReadFolderChange(r),
			}
		})
		r.Require(next > last && 0 < len(folders) && len(folders) <= protocol.MaxSealedFolders && allDiffer(folders))
		if r.Failed() {
			return b
		}
		b.set(int(next-1), folders)
		last = next
	}
}

func allDiffer(folders []Folder) bool {
	byID := slices.SortedFunc(slices.Values(folders), func(a, b Folder) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return len(slices.CompactFunc(byID, func(a, b Folder) bool { return a.ID == b.ID })) == len(folders)
}
