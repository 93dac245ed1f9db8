package intake

import (
	"errors"
	"iter"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// MaxBatch is the most rows in one batch, counting each of its bundles' omissions as one.
const MaxBatch = 4096

// A Header is all of a batch that can be read without knowing its configuration version.
type Header struct {
	Shard  int
	Origin int // the authority whose members await the answers
	// Nonce makes a retry a new batch, for each batch is answered only once.
	Nonce uint64
	// Cycle was open when it was made. It can be ordered for that cycle or a later one, until it lapses.
	Cycle uint64
	// ConfigVersion is the one by whose keys every row is signed. A later one may be in force when the batch is ordered.
	ConfigVersion uint32
	// Came, unless it is zero, is a moment no later than that at which any of its rows came.
	Came Moment
}

// namesMoment is added to the origin of a header that ends with a moment.
const namesMoment = 64

// A Batch is rows of one shard that one authority took in together.
//
// Its encoding is the header, the first row's trade date, the rows without their signatures, the bundles,
// and then the signatures. So whoever needs only the terms can read them alone.
type Batch struct {
	Header
	Rows []Row
	// Bundles cover, in order, the rows that have no signatures of their own.
	Bundles []Bundle
}

// Encode returns the batch as a blob. It must have a row.
func (b *Batch) Encode() []byte {
	p := Packed{bundles: b.Bundles}
	p.Grow(len(b.Rows))
	for i := range b.Rows {
		p.add(&b.Rows[i])
	}
	return p.Encode(&b.Header)
}

func (h *Header) append(b []byte) []byte {
	origin := h.Origin
	if h.Came.Cycle != 0 {
		origin += namesMoment
	}
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, h.Shard), origin), h.Nonce)
	b = wire.AppendUint(wire.AppendUint(b, h.Cycle), h.ConfigVersion)
	if h.Came.Cycle != 0 {
		b = wire.AppendUint(wire.AppendUint(b, h.Came.Cycle), h.Came.Mandates)
	}
	return b
}

func readHeader(r *wire.Reader, net *protocol.Network) Header {
	h := Header{
		Shard:         int(r.UpTo(uint64(net.Shards - 1))),
		Origin:        int(r.UpTo(namesMoment + protocol.Authorities - 1)),
		Nonce:         r.Uint(),
		Cycle:         r.Uint(),
		ConfigVersion: r.Uint32(),
	}
	if h.Origin >= namesMoment {
		h.Origin -= namesMoment
		h.Came.Cycle = r.Uint()
		h.Came.Mandates = r.Uint()
		r.Require(h.Came.Cycle != 0)
	}
	r.Require(h.Origin < protocol.Authorities)
	return h
}

// Fits reports whether an authority may vouch for a batch with this header. An earlier release cannot read a moment.
func (h *Header) Fits(net *protocol.Network) bool {
	return h.Came.Cycle == 0 || net.PutsOffStragglers()
}

// ParseHeader returns the header of an encoded batch, and looks no further.
func ParseHeader(net *protocol.Network, data []byte) (Header, error) {
	return wire.Parse(data, func(r *wire.Reader) Header {
		defer r.Rest()
		return readHeader(r, net)
	})
}

// ErrUnknownName reports a batch that is well formed, but has a number for which the network has no name. An amendment may
// yet give it one: a batch names the configuration version of its keys, and a former key can sign a row with a newer name.
var ErrUnknownName = errors.New("the batch names a member, a security or a venue that is not known")

// ParseBatch undoes Encode. It refuses a batch with a row of another shard:
// two shards would each take that row as new, and it would settle twice. The batch shares memory with data.
func ParseBatch(net *protocol.Network, data []byte) (Batch, error) {
	p, err := Prepare(net, data)
	if err != nil {
		return Batch{}, err
	}
	return p.batch(), nil
}

// ParseOrdered is ParseBatch for a batch that a shard has answered. It does not hash each identity to find its shard.
func ParseOrdered(net *protocol.Network, data []byte) (Batch, error) {
	p, err := parse(net, data)
	if err != nil {
		return Batch{}, err
	}
	return p.batch(), nil
}

// A parsed batch has its rows in columns.
type parsed struct {
	Header
	Bundles []Bundle
	columns
}

func (p *parsed) batch() Batch { return Batch{Header: p.Header, Rows: p.allRows(), Bundles: p.Bundles} }

func parse(net *protocol.Network, data []byte) (parsed, error) {
	named := true
	batch, err := wire.Parse(data, func(r *wire.Reader) parsed {
		p := parsed{Header: readHeader(r, net)}
		p.data = data
		p.usualDate = protocol.Date(r.Uint32())
		count := r.UpTo(uint64(min(MaxBatch, r.Len()/minRowSize)))
		size := len(r.Bytes())
		end := len(data) - r.Len()
		p.Bundles = wire.List(r, minBundleSize, readBundle)
		if !r.Failed() {
			named = p.readRows(net, int(count), end-size, end, r)
		}
		r.Require(!r.Failed() && count > 0 && p.date(0) == p.usualDate && p.bundlesFit())
		return p
	})
	if err == nil && !named {
		return parsed{}, ErrUnknownName
	}
	return batch, err
}

// All yields each row's number, and its obligation as its answer has it. That is valid until the next one.
func (b *Batch) All(net *protocol.Network) iter.Seq2[int, *protocol.Obligation] {
	return func(yield func(int, *protocol.Obligation) bool) {
		var o protocol.Obligation
		var salter protocol.Bundle
		bundles := b.Bundles
		for i := range b.Rows {
			o = b.Rows[i].Obligation(net)
			if len(bundles) > 0 && bundles[0].First == i {
				salter.Seed = bundles[0].Seed
				bundles = bundles[1:]
			}
			if o.FromVenue() {
				o.Salt = protocol.SaltOf(salter.Leaf(&o))
			}
			if !yield(i, &o) {
				return
			}
		}
	}
}

// Obligations returns all the rows with their names.
func (b *Batch) Obligations(net *protocol.Network) []protocol.Obligation {
	obligations := make([]protocol.Obligation, len(b.Rows))
	for i, o := range b.All(net) {
		obligations[i] = *o
	}
	return obligations
}

// Check returns the fault of the first row or bundle that has one. The network must have reached the batch's configuration version.
func (b *Batch) Check(net *protocol.Network) protocol.Reason {
	return FirstFault(slices.Concat(CheckRows(net, b.ConfigVersion, b.Rows), b.CheckBundles(net, b.Bundles)))
}

// FirstFault returns the first of some reasons that is not OK, if there is one.
func FirstFault(reasons []protocol.Reason) protocol.Reason {
	for _, reason := range reasons {
		if reason != protocol.OK {
			return reason
		}
	}
	return protocol.OK
}

// StoredClaim says that an authority has checked every row of a batch, and synced it.
func StoredClaim(shard int, cycle uint64, batch protocol.Hash) protocol.Claim {
	return protocol.Claim{Slot: protocol.Slot{Kind: protocol.BatchStored, Stream: uint16(shard), Number: cycle}, Root: batch}
}

// LapsedBy returns the first cycle after whose cut no shard takes any batch that an authority
// vouched for while it had closed no cycle later than this one. It goes by every length that
// cycles have had, since a batch may name more cycles ahead the shorter they are.
func LapsedBy(net *protocol.Network, closed uint64) uint64 {
	last := lastTimely(net.CycleMS, closed)
	cycleMS := net.Original().CycleMS
	for _, a := range net.Amendments() {
		for _, change := range a.Motion.Changes {
			if set, ok := change.(protocol.SetCycle); ok {
				last = max(last, lastTimely(cycleMS, min(closed, a.Cycle-1)))
				cycleMS = set.MS
			}
		}
	}
	by := last + 1
	for !Lapsed(net, last, by) {
		by++
	}
	return by
}

// shelfLife is the least time, by the schedule, for which a batch can be ordered.
const shelfLife = time.Minute

// Lapsed reports whether a batch that names a cycle is no longer taken, once another is closed.
// Disks are replaced in the end, so the attestation that five have a batch cannot be good for ever.
func Lapsed(net *protocol.Network, cycle, closed uint64) bool {
	return cycle < closed && net.Elapsed(closed)-net.Elapsed(cycle) >= shelfLife.Milliseconds()
}

// Timely reports whether a batch that names a cycle may be vouched for: it has not lapsed, and
// it soon will. Its origin may have seen a cut or a few before this authority did.
func Timely(net *protocol.Network, cycle, closed uint64) bool {
	return !Lapsed(net, cycle, closed) && cycle <= lastTimely(net.CycleMS, closed)
}

// lastTimely returns the latest cycle that a batch may name, while cycles have this length.
func lastTimely(cycleMS int64, closed uint64) uint64 {
	return closed + 1 + max(1, uint64(shelfLife.Milliseconds()/cycleMS))
}
