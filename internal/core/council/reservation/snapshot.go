package reservation

import (
	"bytes"
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Parts encodes the book as it is between two blocks, without its queued releases.
func (d Desk) Parts() [][]byte {
	open := slices.SortedFunc(maps.Values(d.open), func(a, b *openRequest) int { return bytes.Compare(a.digest[:], b.digest[:]) })
	b := wire.AppendList(nil, open, func(o *openRequest, b []byte) []byte {
		b = wire.AppendBool(append(o.request.Append(b), o.digest[:]...), o.released)
		return wire.AppendUint(wire.AppendUint(b, o.configVersion), o.behind)
	})
	for _, ledger := range protocol.Ledgers {
		b = d.line(ledger).appendQueue(b)
	}
	return slices.Concat([][]byte{b}, d.held.encode(), [][]byte{d.usage.Append(nil)})
}

// Read undoes Parts.
func (d Desk) Read(r *wire.Reader) {
	var last protocol.Hash
	for range r.Count(100) {
		o := &openRequest{
			request:       protocol.ReadRequest(r),
			digest:        r.Hash(),
			released:      r.Bool(),
			configVersion: r.Uint32(),
			behind:        r.Uint(),
		}
		r.Require(bytes.Compare(last[:], o.digest[:]) < 0 && d.open[keyOf(&o.request)] == nil)
		if r.Failed() {
			break
		}
		d.await(o)
		last = o.digest
	}
	for _, ledger := range protocol.Ledgers {
		d.readQueue(r, ledger)
	}
	d.held = readHoldings(r)
	d.usage = machine.ReadUsage(r)
}

// AppendReleases appends the releases that are queued for a ledger.
func (b *Book) AppendReleases(to []byte, ledger protocol.Group) []byte {
	return wire.AppendList(to, b.backlogs[ledger].releases, queuedRelease.append)
}

// ReadReleases undoes AppendReleases.
func (b *Book) ReadReleases(r *wire.Reader, ledger protocol.Group) {
	b.backlogs[ledger].releases = wire.List(r, len(protocol.Hash{}), readQueuedRelease)
}
