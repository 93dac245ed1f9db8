package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

func obligationCommand() *cobra.Command {
	var c caller
	var named rowFlags
	var wait bool
	cmd := &cobra.Command{
		Use:   "obligation [FILE]",
		Short: "Say what became of obligations to which you are party",
		Long: `Obligation says whether one is unknown, pending, waiting, carried, settled or rejected,
and which party was short if it was excluded; or that its date is forgotten. Of a shaped
trade it says that of each part. Name one by its flags,
or give obligations in FILE or standard input as for submit.`,
		Example: `  korvane obligation --member M0001 --wait agreed.csv
  korvane obligation --member M0001 --buyer M0001 --seller M0002 --trade-id T1`,
		Args: cobra.MaximumNArgs(1),
	}
	named.nameTrade(cmd)
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until each that is saved is settled or rejected")
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		identities, err := c.namedTrades(named.read(&c, args))
		if err != nil {
			return err
		}
		statuses, err := c.statuses(ctx, identities, wait)
		if err != nil {
			return err
		}
		var refusal error
		out := c.table(nil)
		for i, s := range statuses {
			if s.State == "" {
				refusal = &client.RefusedError{Reason: s.Reason}
			}
			out.add(struct {
				TradeID string `json:"trade_id"`
				client.Status
			}{TradeID: identities[i].TradeID, Status: s}, nil, func(w io.Writer) {
				fmt.Fprintf(w, "trade %q: %s\n", identities[i].TradeID, describeTradeStatus(s, identities[i].PartyOf(c.member) != 0))
			})
		}
		return cmp.Or(out.flush(), refusal)
	})
}

// namedTrades returns the identities of rows that have just been read, unless any has a fault.
func (c *caller) namedTrades(f *tradefile.File, err error) ([]protocol.Identity, error) {
	if err != nil {
		return nil, err
	}
	c.claimForVenue(f)
	return identitiesOf(obligationsOf(f.Rows)), faultsOf(f)
}

func (c *caller) statuses(ctx context.Context, identities []protocol.Identity, wait bool) (all []client.Status, _ error) {
	var done atomic.Int64
	defer c.showProgress("Asking", func() (int64, int64) { return done.Load(), int64(len(identities)) })()
	undecided := func(s client.Status) bool { return s.FirstCycle > 0 && !s.Final() }
	for len(all) < len(identities) {
		asking, cancel := c.limit(ctx)
		statuses, err := c.Status(asking, identities[len(all):min(len(all)+rowsPerStep, len(identities))]...)
		cancel()
		if err != nil {
			return nil, err
		}
		if first := slices.IndexFunc(statuses, undecided); wait && first >= 0 {
			select {
			case <-time.After(250 * time.Millisecond):
				statuses = statuses[:first]
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		all = append(all, statuses...)
		done.Store(int64(len(all)))
	}
	return all, nil
}

// describeTradeStatus is describeStatus with all that concerns the whole trade, which goes before the lines of any parts.
func describeTradeStatus(s client.Status, toParty bool) string {
	text, parts, shaped := strings.Cut(describeStatus(s), "\n")
	text += describeMatching(s.Matching)
	// Only a party to an open trade is told who holds it now.
	if toParty && !s.Final() {
		for _, part := range s.Parts {
			if !part.Final() {
				s.HeldBy |= part.HeldBy
			}
		}
		text += describeConditions(s.Holds)
	}
	if shaped {
		text += "\n" + parts
	}
	return text
}

func describeStatus(s client.Status) string {
	why := ""
	if lack := s.Shortfall; lack.Member != "" {
		why = ": " + lack.String()
	} else if s.Reason != protocol.OK {
		why = ": " + string(s.Reason)
	}
	if s.HeldBy != 0 {
		why = ": held by " + describeParties(s.HeldBy)
	}
	switch s.State {
	case "":
		return "not told" + why
	case client.Unknown:
		return "unknown: it is not saved; check its parties and date, or submit it"
	case client.Forgotten:
		return "forgotten: its date is no longer remembered; if it was saved, it is among your outcomes of that time"
	case client.Pending:
		return fmt.Sprintf("pending for cycle %d", s.FirstCycle)
	case client.Shaped:
		return describeParts(s.Parts)
	case client.Waiting:
		return fmt.Sprintf("waiting for its settlement date, and then to be tried until %d", s.TriedUntil)
	case client.Carried:
		if s.TriedUntil != 0 {
			return fmt.Sprintf("failing since cycle %d, and to be tried until %d%s", s.Cycle, s.TriedUntil, why)
		}
		return fmt.Sprintf("carried on from cycle %d%s", s.Cycle, why)
	}
	return fmt.Sprintf("%s in cycle %d%s", s.State, s.Cycle, why)
}

// describeParts counts the parts that have settled, and then gives each part a line.
func describeParts(parts []client.PartStatus) string {
	var lines strings.Builder
	settled := 0
	for i, part := range parts {
		fmt.Fprintf(&lines, "\n  part %d, %d for %d: %s", i+1, part.Quantity, part.Cash, describeStatus(part.Status))
		if part.State == client.Settled {
			settled++
		}
	}
	return fmt.Sprintf("shaped, with %d of %d parts settled%s", settled, len(parts), &lines)
}

// proofJSON writes a proof as the API does, or returns nil for none.
func proofJSON(p *protocol.Proof) json.RawMessage {
	if p == nil {
		return nil
	}
	text, _ := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(api.FromProof(*p)) // Bytes and numbers cannot fail.
	return text
}
