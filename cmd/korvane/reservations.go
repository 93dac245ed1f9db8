package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

func reserveCommand() *cobra.Command {
	var c caller
	var q protocol.Request
	var id string
	var guarantee, back bool
	cmd := &cobra.Command{
		Use:   "reserve",
		Short: "Lock cash or bonds as margin or guarantee in favour of another member",
		Long: `Reserve locks an amount until its beneficiary draws or releases it. You cannot
unlock it yourself; five authorities' operators can, by a motion. You may have
4,096 reservations open.`,
		Example: "  korvane reserve --member M0001 --beneficiary M0002 --asset CASH --amount 50000 --id margin-7",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().StringVar(&q.Beneficiary, "beneficiary", "", "the member who may draw or release it")
	amountFlags(cmd, &q.Asset, &q.Amount)
	cmd.Flags().BoolVar(&guarantee, "guarantee", false, "make it a guarantee, and not margin")
	c.paymentID(cmd, &id)
	takeBackFlag(cmd, &back)
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		q.Action = protocol.Margin
		q.Member = c.member
		if guarantee {
			q.Action = protocol.Guarantee
		}
		if back {
			q.ID = id
			check := func(net *protocol.Network) protocol.Reason { return net.CheckRequestTerms(&q) }
			return takeBack(ctx, &c, protocol.Council, q.ID, q, check, c.SignRequest, c.Reserve)
		}
		return c.pay(ctx, reservationPayment{c: &c, row: q}, id, fmt.Sprintf("reserved %d of %s for %s", q.Amount, q.Asset, q.Beneficiary))
	}, "beneficiary", "asset", "amount")
}

// endReservation sends a draw or a release.
func (c *caller) endReservation(ctx context.Context, q protocol.Request, id *requestID, done string) (err error) {
	q.ID, err = id.choose(c)
	if err != nil {
		return err
	}
	if err := c.SignRequest(&q); err != nil {
		return err
	}
	return c.place(ctx, protocol.Council, q.ID, done, func(ctx context.Context) ([]client.Result, error) {
		results, err := c.Reserve(ctx, q)
		if err != nil || !results[0].Applied() {
			return results, err
		}
		return results, c.AwaitRequest(ctx, q) // The next command's reads must show it.
	})
}

func (c *caller) findReservation(ctx context.Context, holder, id, part string) (client.Reservation, error) {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	r, err := c.ReservationPart(ctx, holder, id, part)
	if err == nil && r.State == client.Unknown {
		err = &client.RefusedError{Reason: protocol.UnknownReservation}
	}
	return r, err
}

const partHelp = `

With --amount it takes only that, under a certificate of its own, and the rest stays reserved.
Each part needs an --id, so that a repeat from any computer takes nothing more.`

func drawCommand() *cobra.Command {
	return endingCommand(protocol.Draw, protocol.DrawPart, "drew %d of %s from %s", &cobra.Command{
		Use:     "draw RESERVATION",
		Short:   "As its beneficiary, take what a reservation holds",
		Long:    "Draw has the authorities certify a commit, on which the ledger pays you all that is left." + partHelp,
		Example: "  korvane draw --member M0002 --holder M0001 margin-7\n  korvane draw --member M0002 --holder M0001 --amount 2500 --id call-1 margin-7",
	})
}

func releaseCommand() *cobra.Command {
	return endingCommand(protocol.Release, protocol.ReleasePart, "released %d of %s to %s", &cobra.Command{
		Use:     "release RESERVATION",
		Short:   "As its beneficiary, give back what a reservation holds",
		Long:    "Release has the authorities certify an abort, on which the ledger unlocks all that is left." + partHelp,
		Example: "  korvane release --member M0002 --holder M0001 margin-7\n  korvane release --member M0002 --holder M0001 --amount 2500 --id call-1 margin-7",
	})
}

// endingCommand makes cmd look up a reservation's terms, and ask to end it or to take a part.
func endingCommand(action, inPart protocol.Action, done string, cmd *cobra.Command) *cobra.Command {
	var c caller
	var holder string
	var amount uint64
	var id requestID
	cmd.Args = cobra.ExactArgs(1)
	cmd.Flags().StringVar(&holder, "holder", "", "the member who made the reservation")
	cmd.Flags().Uint64Var(&amount, "amount", 0, "take only so many minor units of cash, or units of a security (default all that is left)")
	annotate(cmd, aboveZero, "amount")
	id.flag(cmd)
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		if amount != 0 && id == "" {
			return usageErrorf("give this part an --id of your own, so that a repeat takes nothing more")
		}
		if err := c.recall(args); err != nil {
			return err
		}
		r, err := c.findReservation(ctx, holder, args[0], "")
		if err != nil {
			return beforeWriting(err)
		}
		q := r.Request
		if q.Beneficiary != c.member {
			return exitError{error: fmt.Errorf("only its beneficiary, %s, can end this reservation", q.Beneficiary), code: exitNo}
		}
		q.Action = action
		q.Amount = r.Left()
		if amount != 0 {
			q.Action = inPart
			q.Amount = amount
		}
		q.Reservation = args[0]
		return c.endReservation(ctx, q, &id, fmt.Sprintf(done, q.Amount, q.Asset, q.Member))
	}, "holder")
}

func reservationCommand() *cobra.Command {
	var c caller
	var holder, part string
	cmd := &cobra.Command{
		Use:   "reservation RESERVATION",
		Short: "Describe a reservation that you made, or that is in your favour",
		Long: `Reservation says whether one is locking, refused, held, ending, drawn or released. Its
certificate is verified here. --json prints it, with the request's signature, which the
certified digest covers.`,
		Example: "  korvane reservation --member M0002 --holder M0001 margin-7",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&holder, "holder", "", "the member who made the reservation (default you)")
	cmd.Flags().StringVar(&part, "part", "", "describe the part that was drawn or released under this `id`, with its own certificate")
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		r, err := c.findReservation(ctx, cmp.Or(holder, c.member), args[0], part)
		if err != nil {
			return err
		}
		q := r.Request
		kind := reservationKind(r.Request)
		digest := c.network.ReservationDigest(&r.Request)
		return c.print(struct {
			ID            string          `json:"id"`
			Kind          string          `json:"kind"`
			State         client.State    `json:"state"`
			Holder        string          `json:"holder"`
			Beneficiary   string          `json:"beneficiary"`
			Asset         string          `json:"asset"`
			Amount        uint64          `json:"amount"`
			PartsDrawn    uint64          `json:"parts_drawn,omitzero"`
			PartsReleased uint64          `json:"parts_released,omitzero"`
			Signature     string          `json:"signature"`
			Digest        string          `json:"digest"`
			Verdict       string          `json:"verdict,omitzero"`
			Certificate   json.RawMessage `json:"certificate,omitzero"`
		}{
			ID: q.ID, Kind: kind, State: r.State, Holder: q.Member, Beneficiary: q.Beneficiary, Asset: q.Asset, Amount: q.Amount,
			PartsDrawn: r.PartsDrawn, PartsReleased: r.PartsReleased,
			Signature: hex.EncodeToString(q.Signature[:]), Digest: hex.EncodeToString(digest[:]),
			Verdict: r.Verdict.String(), Certificate: proofJSON(r.Certificate),
		}, func(w io.Writer) {
			fmt.Fprintf(w, "%s %q, %d of %s from %s in favour of %s: %s\n", kind, q.ID, r.Left(), q.Asset, q.Member, q.Beneficiary, r.State)
			if r.Left() != q.Amount {
				fmt.Fprintf(w, "It was made for %d. Parts have drawn %d of that, and released %d.\n", q.Amount, r.PartsDrawn, r.PartsReleased)
			}
			if r.Certificate != nil {
				fmt.Fprintln(w, r.Verdict, certifiedBy(r.Certificate))
			}
		})
	})
}

func reservationKind(q protocol.Request) string {
	if q.Action == protocol.Guarantee {
		return "guarantee"
	} else if q.Action.TakesPart() {
		return "part"
	}
	return "margin"
}

func reservationsCommand() *cobra.Command {
	var c caller
	var holder string
	cmd := &cobra.Command{
		Use:   "reservations",
		Short: "List the open reservations that you made, or that are in your favour",
		Long: `Reservations prints one line for each that a ledger holds. Three authorities agree
on every page. One that is made or ended while the list is read may be missing.`,
		Example: "  korvane reservations --member M0002 --holder M0001",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().StringVar(&holder, "holder", "", "list only those that this member made")
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		ctx, cancel := c.limit(ctx)
		defer cancel()
		for r, err := range c.Reservations(ctx, holder) {
			if err != nil {
				return err
			}
			q, kind := r.Request, reservationKind(r.Request)
			err := c.print(struct {
				ID          string       `json:"id"`
				Kind        string       `json:"kind"`
				State       client.State `json:"state"`
				Holder      string       `json:"holder"`
				Beneficiary string       `json:"beneficiary"`
				Asset       string       `json:"asset"`
				Amount      uint64       `json:"amount"`
				SinceCycle  uint64       `json:"since_cycle"`
			}{
				ID: q.ID, Kind: kind, State: r.State, Holder: q.Member, Beneficiary: q.Beneficiary, Asset: q.Asset, Amount: q.Amount, SinceCycle: r.Since,
			}, func(w io.Writer) {
				fmt.Fprintf(w, "%s %q, %d of %s from %s in favour of %s, since cycle %d: %s\n", kind, q.ID, q.Amount, q.Asset, q.Member, q.Beneficiary, r.Since, r.State)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func certifiedBy(p *protocol.Proof) string {
	text := "certified by authorities"
	for _, share := range p.Shares {
		text += fmt.Sprint(" ", share.Signer)
	}
	return text
}
