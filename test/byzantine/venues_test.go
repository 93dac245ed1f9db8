//go:build long

package byzantine

import (
	"context"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// Had a forged revocation any effect, the second member's trades would be refused, and the record would fail its check.
func TestNobodyButAVenueSendsItsTrades(t *testing.T) {
	t.Parallel()
	plot{
		venues: 0.8,
		roles:  []role{{nodes: authorities, attacks: "venues", told: "one-cent other-venue venue-cancels stowaway no-bundle forged-revocation-ordered"}},
	}.play(t, harness.Workload(t, generate.Messy, nil))
}

func TestVenuesAndTheirMembersAreNotDeceived(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Brief, nil)
	plot{
		venues: 1,
		roles:  []role{{nodes: authorities, attacks: "members", told: "false-mandate false-exposure false-range"}},
		// The replay's clients soon learn to avoid the Byzantine nodes, so new ones go on asking.
		during: func(ctx context.Context, s *replay.Stage) error {
			keys, err := s.Local.MemberKeys()
			if err == nil {
				_, _, err = s.AwaitCycle(ctx, 1)
			}
			for turn := 0; turn < 3*protocol.Authorities && err == nil; turn++ {
				for _, ask := range []question{askMandate, askBundle} {
					if err == nil {
						err = crossExamine(ctx, s, w, keys, turn, ask)
					}
				}
			}
			return err
		},
	}.play(t, w)
}

// askMandate renews a mandate without limits, and reads it back.
func askMandate(ctx context.Context, e examiner) error {
	venue := e.Network.Venues[0].Name
	given, err := e.buyer.SetMandate(ctx, venue, protocol.Limits{Cash: protocol.NoLimit, Face: protocol.NoLimit})
	if err != nil {
		return err
	}
	mandates, err := e.buyer.Mandates(ctx, venue)
	truthful := len(mandates) == 1 && mandates[0].Number == given.Number && max(mandates[0].Open.Cash, mandates[0].Open.Face) < 1<<62
	return wrong(truthful, mandates, err)
}

// askBundle sends a trade that can only be refused. The buyer carries it, and the venue signs it.
func askBundle(ctx context.Context, e examiner) error {
	venue := e.Network.Venues[0].Name
	key, err := config.ReadKey(e.Local.VenueKeyPath(venue))
	if err != nil {
		return err
	}
	c := client.New(e.Network)
	defer c.Close()
	trades := []protocol.Obligation{{Identity: e.stale(), Terms: protocol.Terms{ISIN: e.w.Securities[0], Quantity: 1, Cash: 1}}}
	trades[0].Venue = venue
	bundle, err := c.As(venue, key).SignBundle(trades)
	if err != nil {
		return err
	}
	answers, err := e.buyer.SubmitBundle(ctx, bundle, trades)
	return wrong(answers[0].Reason == protocol.StaleTradeDate, answers, err)
}
