package shards

import (
	"context"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A callBundle is the venue's signature that came with a call. It covers all the call's rows that are FromVenue.
// A nil callBundle covers none.
type callBundle struct {
	bundle protocol.Bundle
	net    *protocol.Network // in which it was examined
	found  protocol.Finding
	rows   []int
	leaves []protocol.Hash // of those rows
}

// examineBundle checks the signature of a call's bundle, if it has one.
func (s *Service) examineBundle(ctx context.Context, request *pb.SubmitRequest, rows *api.Rows) (*callBundle, error) {
	if request.Bundle == nil {
		return nil, nil
	}
	c := &callBundle{net: s.set.node.Net()}
	var malformed error
	err := s.set.checkers.Do(ctx, request.Pass.Member, func() {
		c.bundle, malformed = api.ToBundle(request.Bundle)
		c.rows = rows.Spelling().FromVenues()
		c.leaves = make([]protocol.Hash, len(c.rows))
		rows.Spelling().Pick(c.rows).BundleLeaves(c.leaves, c.bundle.Seed)
		c.found = c.net.ExamineBundle(&c.bundle, c.leaves)
	})
	if malformed != nil {
		return nil, api.Error(protocol.Malformed)
	}
	return c, err
}

// keep returns the bundle for only some of the call's rows, or nil if it covers none of them.
func (c *callBundle) keep(rows []int) *protocol.Bundle {
	if c == nil {
		return nil
	}
	if len(rows) > 0 && slices.Equal(rows, c.rows) {
		return new(c.bundle)
	}
	kept := make([]int, 0, len(rows))
	for _, row := range rows {
		if i, covered := slices.BinarySearch(c.rows, row); covered {
			kept = append(kept, i)
		}
	}
	if len(kept) == 0 {
		return nil
	}
	return new(c.bundle.Keep(c.leaves, kept))
}

// message is keep for rows that are passed on to a worker.
func (c *callBundle) message(rows []int) *pb.Bundle {
	b := c.keep(rows)
	if b == nil {
		return nil
	}
	if len(b.Venue) > protocol.MaxName {
		// It could fill the call, and would be copied for each worker. No name at all is just as unknown there.
		return api.FromBundle(protocol.Bundle{})
	}
	if !c.wellFormed() {
		// Keep writes the omissions afresh, and may have put them right. One of no places fits no tree, so the worker refuses its rows too.
		b.Omitted = []protocol.Omission{{}}
	}
	return api.FromBundle(*b)
}

// wellFormed reports whether the call's rows and the bundle's omissions make a tree.
func (c *callBundle) wellFormed() bool {
	if c.found.Reason == protocol.OK {
		return true
	}
	_, wellFormed := c.net.BundleDigest(&c.bundle, c.leaves)
	return wellFormed
}
