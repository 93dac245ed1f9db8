package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

func identityFlags(cmd *cobra.Command, id *protocol.Identity) {
	flags := cmd.Flags()
	flags.StringVar(&id.Buyer, "buyer", "", "the member who pays")
	flags.StringVar(&id.Seller, "seller", "", "the member who delivers")
	flags.StringVar(&id.TradeID, "trade-id", "", "the parties' id for the trade")
	flags.Uint32Var((*uint32)(&id.TradeDate), "trade-date", uint32(protocol.DateOf(time.Now())), "the trade date in UTC, as `YYYYMMDD`")
}

func signCommand() *cobra.Command {
	var c caller
	var o protocol.Obligation
	cmd := &cobra.Command{
		Use:   "sign",
		Short: "Write an obligation, and sign it as its buyer or seller",
		Long: `Sign prints an obligation with your signature, as one line of JSON, for the other
party to countersign. It sends nothing.`,
		Example: `  korvane sign --member M0001 --buyer M0001 --seller M0002 --trade-id T1 \
      --isin XS0000000009 --quantity 100 --cash 995000 > half.json`,
		Args: cobra.NoArgs,
	}
	identityFlags(cmd, &o.Identity)
	cmd.Flags().StringVar(&o.ISIN, "isin", "", "the security")
	cmd.Flags().Uint64Var(&o.Quantity, "quantity", 0, "units that the seller delivers")
	cmd.Flags().Uint64Var(&o.Cash, "cash", 0, "cents that the buyer pays")
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		if err := c.SignObligation(&o); err != nil {
			return err
		}
		if err := c.amended(ctx, func() error {
			if reason := c.network.CheckObligations([]protocol.Obligation{o})[0]; reason != protocol.MissingSignature {
				return &client.RefusedError{Reason: reason}
			}
			return nil
		}); err != nil {
			return err
		}
		return writeObligations(cmd.OutOrStdout(), o)
	}, "buyer", "seller", "trade-id", "isin", "quantity", "cash")
}

func countersignCommand() *cobra.Command {
	var c caller
	cmd := &cobra.Command{
		Use:   "countersign [FILE]",
		Short: "Add your signature to obligations that the other party has signed",
		Long: `Countersign reads obligations from FILE or standard input, one to a line, and prints
them with both signatures. Read them first: anyone may then submit them, and they bind
you. If any is wrong, or lacks the other party's signature, it prints none. It sends nothing.`,
		Example: "  korvane countersign --member M0002 half.json > trade.json",
		Args:    cobra.MaximumNArgs(1),
	}
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		obligations, err := readWholeObligations(cmd, args)
		if err != nil {
			return err
		}
		for i := range obligations {
			if err := c.SignObligation(&obligations[i]); err != nil {
				return fmt.Errorf("row %d: %w", i+1, err)
			}
		}
		if err := c.amended(ctx, func() error {
			for i, reason := range c.network.CheckObligations(obligations) {
				if reason != protocol.OK {
					return fmt.Errorf("row %d: %w", i+1, &client.RefusedError{Reason: reason})
				}
			}
			return nil
		}); err != nil {
			return err
		}
		return writeObligations(cmd.OutOrStdout(), obligations...)
	})
}

// A submitted row is what submit prints of one obligation.
type submitted struct {
	Row     int    `json:"row"`
	TradeID string `json:"trade_id"`
	// Answer is "acknowledged", "refused" or "unanswered".
	Answer  string          `json:"answer"`
	Cycle   uint64          `json:"cycle,omitzero"`
	Reason  protocol.Reason `json:"reason,omitzero"`
	Differs string          `json:"differs,omitzero"`
	Advice  string          `json:"advice,omitzero"`
	Proof   json.RawMessage `json:"proof,omitzero"`
}

func submitCommand() *cobra.Command {
	var c caller
	cmd := &cobra.Command{
		Use:   "submit [FILE]",
		Short: "Hand in obligations that both parties have signed",
		Long: `Submit reads obligations from FILE or standard input, one to a line, and prints the
answer to each. An acknowledged obligation is saved; --json prints the five authorities'
proof of that. A bad row does not hurt the others, and submitting again is safe.`,
		Example: "  korvane submit --member M0001 trade.json",
		Args:    cobra.MaximumNArgs(1),
	}
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		obligations, faults, err := readObligations(cmd, args)
		if err != nil {
			return err
		}
		ctx, cancel := c.limit(ctx)
		defer cancel()
		answers, unanswered := c.Submit(ctx, obligations...)

		refused := 0
		for i, fault := range faults {
			row := submitted{Row: i + 1, Answer: "refused", Reason: protocol.Malformed, Advice: fmt.Sprint(fault)}
			if fault == nil {
				row = describeAnswer(i+1, obligations[0].TradeID, answers[0])
				obligations, answers = obligations[1:], answers[1:]
			}
			if row.Reason != protocol.OK {
				refused++
			}
			if err := c.print(row, row.text); err != nil {
				return err
			}
		}
		if unanswered == nil && refused > 0 {
			return memberError{fmt.Errorf("%d of %d refused", refused, len(faults)), exitRefused}
		}
		return unanswered
	})
}

func describeAnswer(row int, tradeID string, a client.Answer) submitted {
	s := submitted{
		Row: row, TradeID: tradeID, Answer: "unanswered", Cycle: a.Cycle,
		Reason: a.Reason, Differs: a.Differs.String(), Advice: a.Reason.Advice(), Proof: proofJSON(a.Proof),
	}
	if a.Saved() {
		s.Answer = "acknowledged"
	} else if a.Answered {
		s.Answer = "refused"
	}
	return s
}

func (s submitted) text(w io.Writer) {
	fmt.Fprintf(w, "row %d, trade %q: %s", s.Row, s.TradeID, s.Answer)
	switch {
	case s.Differs != "":
		fmt.Fprintf(w, ": %s in %s: %s", s.Reason, s.Differs, s.Advice)
	case s.Reason != protocol.OK:
		fmt.Fprintf(w, ": %s: %s", s.Reason, s.Advice)
	case s.Cycle != 0:
		fmt.Fprintf(w, " for cycle %d", s.Cycle)
	}
	fmt.Fprintln(w)
}

func obligationCommand() *cobra.Command {
	var c caller
	var id protocol.Identity
	var wait bool
	cmd := &cobra.Command{
		Use:   "obligation [FILE]",
		Short: "Say what became of obligations to which you are party",
		Long: `Obligation says whether one is unknown, pending, carried, settled or rejected,
and who lacked what if it was left out. Name one by its flags, or give obligations in
FILE or standard input as for submit.`,
		Example: `  korvane obligation --member M0001 --wait trade.json
  korvane obligation --member M0001 --buyer M0001 --seller M0002 --trade-id T1`,
		Args: cobra.MaximumNArgs(1),
	}
	identityFlags(cmd, &id)
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until each that is saved is settled or rejected")
	cmd.MarkFlagsRequiredTogether("buyer", "seller", "trade-id")
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		var identities []protocol.Identity
		named := cmd.Flags().Changed("trade-id")
		if named {
			identities = append(identities, id)
		}
		if !named || len(args) > 0 {
			obligations, err := readWholeObligations(cmd, args)
			if err != nil {
				return err
			}
			for _, o := range obligations {
				identities = append(identities, o.Identity)
			}
		}
		statuses, err := c.statuses(ctx, identities, wait)
		if err != nil {
			return err
		}
		var refusal error
		for i, s := range statuses {
			if s.State == "" {
				refusal = &client.RefusedError{Reason: s.Reason}
			}
			if err := c.print(struct {
				TradeID string `json:"trade_id"`
				client.Status
			}{identities[i].TradeID, s}, func(w io.Writer) {
				fmt.Fprintf(w, "trade %q: %s\n", identities[i].TradeID, describeStatus(s))
			}); err != nil {
				return err
			}
		}
		return refusal
	})
}

func (c *caller) statuses(ctx context.Context, identities []protocol.Identity, wait bool) ([]client.Status, error) {
	undecided := func(s client.Status) bool { return s.State == client.Pending || s.State == client.Carried }
	for {
		asking, cancel := c.limit(ctx)
		statuses, err := c.Status(asking, identities...)
		cancel()
		if err != nil || !wait || !slices.ContainsFunc(statuses, undecided) {
			return statuses, err
		}
		select {
		case <-time.After(250 * time.Millisecond):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func describeStatus(s client.Status) string {
	why := ""
	if lack := s.Shortfall; lack.Member != "" {
		why = fmt.Sprintf(": %s lacked %d of %s", lack.Member, lack.Lacked, lack.Asset)
	}
	switch s.State {
	case "":
		return "not told: " + string(s.Reason)
	case client.Unknown:
		return "unknown: it is not saved; check its parties and date, or submit it"
	case client.Pending:
		return fmt.Sprintf("pending for cycle %d", s.FirstCycle)
	case client.Carried:
		return fmt.Sprintf("carried on from cycle %d%s", s.Cycle, why)
	}
	return fmt.Sprintf("%s in cycle %d%s", s.State, s.Cycle, why)
}

// readObligations reads the API's JSON form, one to a line. It returns a fault or
// nil for each line that is not blank, and an obligation for each nil.
func readObligations(cmd *cobra.Command, args []string) (obligations []protocol.Obligation, faults []error, err error) {
	var text []byte
	if len(args) == 0 || args[0] == "-" {
		text, err = io.ReadAll(cmd.InOrStdin())
	} else {
		text, err = os.ReadFile(args[0])
	}
	for line := range bytes.Lines(text) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var m pb.Obligation
		if fault := protojson.Unmarshal(line, &m); fault != nil {
			faults = append(faults, fmt.Errorf("write one obligation to a line, as 'korvane sign' does (%w)", fault))
			continue
		}
		obligations, faults = append(obligations, api.ToObligation(&m)), append(faults, nil)
	}
	if err == nil && len(faults) == 0 {
		err = fmt.Errorf("the input has no obligations: see '%s --help'", cmd.CommandPath())
	}
	return obligations, faults, err
}

// readWholeObligations is readObligations for commands that cannot skip a row.
func readWholeObligations(cmd *cobra.Command, args []string) ([]protocol.Obligation, error) {
	obligations, faults, err := readObligations(cmd, args)
	for i, fault := range faults {
		if fault != nil {
			return nil, fmt.Errorf("row %d: %w", i+1, fault)
		}
	}
	return obligations, err
}

func writeObligations(w io.Writer, obligations ...protocol.Obligation) error {
	for _, o := range obligations {
		m := api.FromObligation(&o)
		if o.BuyerSignature == (edsig.Signature{}) {
			m.BuyerSignature = nil
		}
		if o.SellerSignature == (edsig.Signature{}) {
			m.SellerSignature = nil
		}
		text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
		if err == nil {
			// This takes out the spaces that protojson varies on purpose.
			err = json.NewEncoder(w).Encode(json.RawMessage(text))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// proofJSON writes a proof as the API does, or returns nil for none.
func proofJSON(p *protocol.Proof) json.RawMessage {
	if p == nil {
		return nil
	}
	text, _ := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(api.FromProof(*p)) // Bytes and numbers cannot fail.
	return text
}
