package client

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A cargo is what one call of Submit carries to one authority. Other calls share its rows, so nothing may change them.
type cargo struct {
	shard  int // of every row
	rows   []*protocol.Obligation
	bundle *pb.Bundle
	// salts, unless it is nil, has the salt that this call's bundle gives each row, in place of the row's own.
	salts []protocol.Salt
}

func (c *cargo) salt(row int) protocol.Salt {
	if c.salts == nil || !c.rows[row].FromVenue() {
		return c.rows[row].Salt
	}
	return c.salts[row]
}

// salted returns a row as its answer has it. It may build that in scratch.
func (c *cargo) salted(row int, scratch *protocol.Obligation) *protocol.Obligation {
	if c.salts == nil {
		return c.rows[row]
	}
	*scratch = *c.rows[row]
	scratch.Salt = c.salt(row)
	return scratch
}

// packings holds the buffers in which rows are encoded.
var packings = sync.Pool{New: func() any { return new([]byte) }}

// load puts the rows in a request, already encoded, as fields that the generated code will copy. Once
// the request has been sent, unload frees their memory for the next.
func (c *cargo) load(request *pb.SubmitRequest) (unload func()) {
	buffer := packings.Get().(*[]byte)
	packed := (*buffer)[:0]
	for _, o := range c.rows {
		packed = api.AppendObligation(packed, o)
	}
	*buffer = packed
	request.Bundle = c.bundle
	request.ProtoReflect().SetUnknown(packed)
	return func() { packings.Put(buffer) }
}

// bundle signs the trades of one call that need a venue's signature, if the handle is a venue that one of them names.
func (h *Handle) bundle(c *cargo) error {
	if !slices.ContainsFunc(c.rows, func(o *protocol.Obligation) bool { return o.FromVenue() && o.Venue == h.name }) {
		return nil
	}
	rows := make([]int, 0, len(c.rows))
	for i, o := range c.rows {
		if o.FromVenue() {
			rows = append(rows, i)
		}
	}
	b, leaves, err := h.signTrades(len(rows), func(i int) *protocol.Obligation { return c.rows[rows[i]] })
	c.bundle = api.FromBundle(b)
	c.salts = make([]protocol.Salt, len(c.rows))
	for i, row := range rows {
		c.salts[row] = protocol.SaltOf(leaves[i])
	}
	return err
}

// signTrades signs a bundle of so many trades under a fresh seed, and returns their leaves too.
func (h *Handle) signTrades(count int, trade func(int) *protocol.Obligation) (protocol.Bundle, []protocol.Hash, error) {
	b := protocol.Bundle{Venue: h.name}
	rand.Read(b.Seed[:])
	leaves := b.Leaves(count, trade)
	digest, wellFormed := h.client.Network().BundleDigest(&b, leaves)
	if !wellFormed {
		return b, leaves, fmt.Errorf("a bundle has from 1 to %d trades", protocol.MaxBundle)
	}
	err := h.sign(digest, &b.Signature)
	return b, leaves, err
}
