package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// venuesAdmitted is how many venues a network gets for a workload.
const venuesAdmitted = 4

// noVenue stands in place of a venue's index for a row that both parties sign.
const noVenue = -1

// AdmitVenues gives a genesis the venues through which a replay can send its rows, with limits that no workload reaches.
// It must come after the members are listed, since a venue cannot have a member's name.
func AdmitVenues(g *protocol.Genesis) {
	g.Venues = nil
	for number := 1; len(g.Venues) < venuesAdmitted; number++ {
		name := fmt.Sprint("VENUE", number)
		if !slices.ContainsFunc(g.Members, func(m protocol.MemberInfo) bool { return m.Name == name }) {
			g.Venues = append(g.Venues, protocol.VenueInfo{Name: name, Limit: protocol.MaxObligationLimit})
		}
	}
}

// hashOf returns a hash of a trade's identity, whose high bits say how the trade is sent.
func (s *Stage) hashOf(t *workload.Trade) uint64 {
	// Multiplying by an odd constant carries every bit of the parties into the high bits.
	both := uint64(uint32(t.Buyer))<<32 | uint64(uint32(t.Seller))
	return (xxhash.Sum64String(s.w.TradeID(t.ID)) + both) * 0x9e3779b97f4a7c15
}

// venueOf returns the index of the venue that sends a trade, or noVenue. That depends on the trade's identity alone.
func (s *Stage) venueOf(t *workload.Trade) int {
	if s.venueShare == 0 {
		return noVenue
	}
	hash := s.hashOf(t)
	venues := len(s.Network.Venues)
	switch {
	case float64(hash>>32) >= s.venueShare*(1<<32):
		return noVenue
	case s.w.Share.Count >= venues:
		// A driver then stands for some of the gateways of one venue.
		return s.w.Share.Number % venues
	}
	return int(uint16(hash>>16)) % venues
}

// readVenueKeys reads the keys of all the network's venues, if any rows are to come through them.
func (r *replay) readVenueKeys(read keyReader) error {
	if r.Venues == 0 {
		return nil
	}
	if len(r.Network.Venues) == 0 {
		return errors.New("the cluster has no venues; korvane init --workload makes one that has")
	}
	for _, v := range r.Network.Venues {
		key, err := read("venues", v.Name, v.Key)
		if err != nil {
			return err
		}
		r.venueKeys = append(r.venueKeys, key)
	}
	return nil
}

// connectVenues gives each venue an SDK client of its own.
func (r *replay) connectVenues() {
	for i, key := range r.venueKeys {
		c := r.newClient(r.Network)
		r.venues = append(r.venues, sender{client: c, member: c.As(r.Network.Venues[i].Name, key)})
	}
}

// giveMandates has every member give every venue a mandate.
func (r *replay) giveMandates(ctx context.Context) error {
	if r.Venues == 0 {
		return nil
	}
	const membersAtOnce = 64
	limit := cmp.Or(r.MandateLimit, protocol.NoLimit)
	s := r.step("Giving mandates", len(r.members)*len(r.venues))
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		return inParallel(ctx, len(r.members), membersAtOnce, askers, func(ctx context.Context, from, to int) error {
			var mandates []protocol.Mandate
			for _, member := range r.members[from:to] {
				for _, venue := range r.Network.Venues {
					m := protocol.Mandate{
						Member: member.Name(), Venue: venue.Name, Number: 1,
						Limits: protocol.Limits{Cash: limit, Face: limit},
					}
					if err := member.SignMandate(&m); err != nil {
						return err
					}
					mandates = append(mandates, m)
				}
			}
			results, err := r.members[from].SubmitMandates(ctx, mandates...)
			if err != nil {
				return err
			}
			for i, result := range results {
				if reason := result.Reason; reason != protocol.OK {
					return fmt.Errorf("the mandate of %s to %s was refused: %s: %s", mandates[i].Member, mandates[i].Venue, reason, reason.Advice())
				}
			}
			s.done.Add(int64(len(mandates)))
			return nil
		})
	})
}

// consignToVenues takes the rows that come through venues out of those that have fallen due, and returns the rest too.
// A row whose signature is to be damaged goes in a bundle by itself, since a bundle has one signature for all its rows.
func (r *replay) consignToVenues(rows []*signed) (consignments []consignment, rest []*signed) {
	if len(r.venues) == 0 {
		return nil, rows
	}
	byVenue := make([][]*signed, len(r.venues))
	for _, row := range rows {
		t := &r.w.Trades[row.index]
		switch venue := r.venueOf(t); {
		case venue == noVenue:
			rest = append(rest, row)
		case t.BadSignature:
			consignments = append(consignments, consignment{submitter: damagingVenue{venue: r.venues[venue].member}, rows: []*signed{row}})
		default:
			if byVenue[venue] == nil {
				byVenue[venue] = make([]*signed, 0, len(rows)/len(r.venues)*9/8)
			}
			byVenue[venue] = append(byVenue[venue], row)
		}
	}
	for venue, own := range byVenue {
		if len(own) > 0 {
			consignments = append(consignments, consignment{submitter: r.venues[venue].member, rows: own})
		}
	}
	return consignments, rest
}

// A damagingVenue submits one bundle with its signature damaged.
type damagingVenue struct{ venue *client.Handle }

// Submit implements submitter.
func (d damagingVenue) Submit(ctx context.Context, obligations ...protocol.Obligation) ([]client.Answer, error) {
	if len(obligations) == 0 {
		return nil, nil
	}
	bundle, err := d.venue.SignBundle(obligations)
	if err != nil {
		return nil, err
	}
	damage(&bundle.Signature)
	return d.venue.SubmitBundle(ctx, bundle, obligations)
}
