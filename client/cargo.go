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

// A cargo is what one call of Submit carries to one authority. Other calls may share its rows, so nothing may change them.
type cargo struct {
	shard  int // of every row
	rows   *protocol.Spelling
	bundle *pb.Bundle
	// leaves, unless it is nil, has the leaf that the bundle gives each row. It is zero for a row that is in no bundle.
	leaves []protocol.Hash
}

var noSalt protocol.Salt

func (c *cargo) salt(row int) *protocol.Salt {
	if c.leaves == nil {
		return &noSalt
	}
	return (*protocol.Salt)(c.leaves[row][:])
}

// salted returns a row as its answer has it.
func (c *cargo) salted(row int) *protocol.Obligation {
	o := c.rows.Read(row, new(protocol.Obligation))
	o.Salt = *c.salt(row)
	return o
}

// packings holds the buffers in which rows are encoded as messages.
var packings = sync.Pool{New: func() any { return new([]byte) }}

// load puts the rows in a request. Once that has been sent, unload frees their memory for the next.
func (c *cargo) load(network *protocol.Network, request *pb.SubmitRequest) (unload func()) {
	request.Bundle = c.bundle
	if network.TakesSpeltRows() {
		request.SpeltRows = c.rows.Bytes()
		request.RepeatAnswers = true
		return func() {}
	}
	// They go already encoded, as fields that the generated code will copy.
	buffer := packings.Get().(*[]byte)
	packed := (*buffer)[:0]
	var o protocol.Obligation
	for row := range c.rows.Len() {
		packed = api.AppendObligation(packed, c.rows.Read(row, &o))
	}
	*buffer = packed
	request.ProtoReflect().SetUnknown(packed)
	return func() { packings.Put(buffer) }
}

// bundle signs the trades of one call that need a venue's signature, if the handle is a venue that one of them names.
func (h *Handle) bundle(c *cargo) error {
	rows := c.rows.FromVenues()
	var o protocol.Obligation
	if !slices.ContainsFunc(rows, func(row int) bool { return c.rows.Read(row, &o).Venue == h.name }) {
		return nil
	}
	b, leaves, err := h.signTrades(c.rows.Pick(rows))
	c.bundle = api.FromBundle(b)
	c.leaves = leaves
	if len(rows) < c.rows.Len() {
		c.leaves = make([]protocol.Hash, c.rows.Len())
		for i, row := range rows {
			c.leaves[row] = leaves[i]
		}
	}
	return err
}

// signTrades signs a bundle under a fresh seed, and returns its leaves too.
func (h *Handle) signTrades(trades *protocol.Spelling) (protocol.Bundle, []protocol.Hash, error) {
	b := protocol.Bundle{Venue: h.name}
	rand.Read(b.Seed[:])
	leaves := make([]protocol.Hash, trades.Len())
	trades.BundleLeaves(leaves, b.Seed)
	digest, wellFormed := h.client.Network().BundleDigest(&b, leaves)
	if !wellFormed {
		return b, leaves, fmt.Errorf("a bundle has from 1 to %d trades", protocol.MaxBundle)
	}
	err := h.sign(digest, &b.Signature)
	return b, leaves, err
}
