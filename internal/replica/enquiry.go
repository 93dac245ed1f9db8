package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// enquiryTimeout ends a question about handovers. Others are asked meanwhile.
const enquiryTimeout = 2 * time.Second

// An enquirer reads the announcements of seats. An enquiry takes three round trips, so a distant seat never answers within
// enquiryTimeout. One that has failed to is asked again with more patience, but only once at a time, since it may be dead.
type enquirer struct {
	config *config.Node
	read   func(context.Context, string) (transport.Announcement, error)
	// standsAlone is as in [protocol.Network.Hear]. If it is nil, the genesis decides.
	standsAlone func(protocol.Handover) bool
	bySeat      [protocol.Nodes]struct {
		waiting atomic.Bool                // a patient enquiry is open
		late    atomic.Pointer[lateAnswer] // what the last one brought
	}
}

type lateAnswer struct {
	holder   protocol.Key // the seat's link key when it was asked
	deciding uint32
	at       time.Time
}

// enquireFrom returns [transport.Enquire] on a node's host.
func enquireFrom(c *config.Node) func(context.Context, string) (transport.Announcement, error) {
	return func(ctx context.Context, address string) (transport.Announcement, error) {
		return transport.Enquire(ctx, c.Host, address)
	}
}

// ask returns a seat's announcement, or nothing.
func (e *enquirer) ask(ctx context.Context, id protocol.NodeID) announcement {
	posted, timedOut := e.askBriefly(ctx, id)
	if timedOut {
		return e.askPatiently(ctx, id)
	}
	return posted
}

func (e *enquirer) askBriefly(ctx context.Context, id protocol.NodeID) (posted announcement, timedOut bool) {
	ctx, cancel := context.WithTimeout(ctx, enquiryTimeout)
	defer cancel()
	posted = e.enquire(ctx, id)
	return posted, posted.deciding == 0 && errors.Is(ctx.Err(), context.DeadlineExceeded)
}

func (e *enquirer) askPatiently(ctx context.Context, id protocol.NodeID) announcement {
	seat := &e.bySeat[id]
	if seat.waiting.Swap(true) {
		return announcement{}
	}
	defer seat.waiting.Store(false)
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	holder := e.config.Network.Node(id).LinkKey
	posted := e.enquire(ctx, id)
	seat.late.Store(&lateAnswer{holder: holder, deciding: posted.deciding, at: time.Now()})
	return posted
}

// lately returns the epoch that a seat's present holder has named to a patient enquiry a moment ago, or 0.
func (e *enquirer) lately(id protocol.NodeID) uint32 {
	late := e.bySeat[id].late.Load()
	if late == nil || time.Since(late.at) > CallTimeout || late.holder != e.config.Network.Node(id).LinkKey {
		return 0
	}
	return late.deciding
}

func (e *enquirer) enquire(ctx context.Context, id protocol.NodeID) announcement {
	c, standsAlone := e.config, e.standsAlone
	if standsAlone == nil {
		standsAlone = c.Network.StandsAlone
	}
	address := cmp.Or(c.Dials(id), c.Network.Located(id).PeerAddress) // It may ask a node to which it never links.
	signed, _ := e.read(ctx, address)                                 // Nothing does not parse.
	posted, err := wire.Parse(bytes.TrimPrefix(signed.Body, c.Network.Seeds.Append(nil)), readAnnouncement)
	if err != nil {
		return announcement{}
	}
	c.Network.Hear(posted.news, standsAlone)
	if signed.Key != c.Network.Node(id).LinkKey || signed.Genesis != c.Network.ID {
		return announcement{} // Handovers prove themselves, but only the seat's holder may speak of its log.
	}
	return posted
}
