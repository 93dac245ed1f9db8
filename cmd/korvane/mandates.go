package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A limit is one of a mandate's limits, as it is typed and printed.
type limit uint64

const unlimited = "unlimited"

func (l limit) String() string {
	if l == protocol.NoLimit {
		return unlimited
	}
	return strconv.FormatUint(uint64(l), 10)
}

// MarshalText implements encoding.TextMarshaler.
func (l limit) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// Set implements pflag.Value.
func (l *limit) Set(text string) error {
	if text == unlimited {
		*l = protocol.NoLimit
		return nil
	}
	amount, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return errors.New(`write a whole number of minor units, such as cents, or "unlimited"`)
	}
	*l = limit(amount)
	return nil
}

// Type implements pflag.Value.
func (*limit) Type() string { return "amount" }

// An allowance is the cap on a mandate's allowance, as it is typed.
type allowance uint32

func (a allowance) String() string { return fmt.Sprint(uint32(a)) }

// Set implements pflag.Value.
func (a *allowance) Set(text string) error {
	if text == "none" {
		text = "0"
	}
	times, err := strconv.ParseUint(text, 10, 32)
	if err != nil || times > protocol.MaxAllowance {
		return fmt.Errorf(`write how many times the limits, as a whole number up to %d, or "none"`, protocol.MaxAllowance)
	}
	*a = allowance(times)
	return nil
}

// Type implements pflag.Value.
func (*allowance) Type() string { return "times" }

const backlogWarning = "\n  while settlement is held up, each cycle that closes can take the limits too, and all of those then settle together"

// describeAllowance says what the cap of a live mandate means. It says nothing on a network that has no allowances, or of a mandate that needs none.
func describeAllowance(net *protocol.Network, m protocol.Mandate) string {
	switch {
	case !net.GrantsAllowances() || m.Limits == protocol.Limits{Cash: protocol.NoLimit, Face: protocol.NoLimit}:
		return ""
	case m.Allowance == 0:
		return "no allowance: after an outage, what a cycle has beyond the limits is rejected" + backlogWarning
	}
	most := func(l uint64) string {
		if l == protocol.NoLimit {
			return unlimited
		}
		return new(big.Int).Mul(new(big.Int).SetUint64(l), big.NewInt(int64(m.Allowance)+1)).String()
	}
	return fmt.Sprintf("allowance %d: each cycle of an outage adds the limits once more, so one cycle can take up to %s in cash and %s in face amount%s",
		m.Allowance, most(m.Cash), most(m.Face), backlogWarning)
}

// A mandateTerms value is a mandate as it is printed.
type mandateTerms struct {
	Member    string `json:"member"`
	Venue     string `json:"venue"`
	Number    uint64 `json:"number"`
	Live      bool   `json:"live"`
	CashLimit limit  `json:"cash_limit"`
	FaceLimit limit  `json:"face_limit"`
	Allowance uint32 `json:"allowance"`
	// meaning is what the allowance means, or empty.
	meaning string
}

func termsOfMandate(net *protocol.Network, m protocol.Mandate, live bool) mandateTerms {
	terms := mandateTerms{Member: m.Member, Venue: m.Venue, Number: m.Number, Live: live, CashLimit: limit(m.Cash), FaceLimit: limit(m.Face), Allowance: m.Allowance}
	if live {
		terms.meaning = describeAllowance(net, m)
	}
	return terms
}

func (m mandateTerms) explain(w io.Writer) {
	if m.meaning != "" {
		fmt.Fprintf(w, "  %s\n", m.meaning)
	}
}

func mandateCommand() *cobra.Command {
	var c caller
	var cash, face limit
	var revoke bool
	times := allowance(protocol.MaxAllowance)
	var number uint64
	cmd := &cobra.Command{
		Use:   "mandate VENUE (--cash AMOUNT --face AMOUNT [--allowance TIMES] | --revoke)",
		Short: "Let a trading venue send your trades, within limits, or stop it",
		Long: `Mandate lets a venue bind you to trades without your signature on each. It replaces your
last mandate for that venue at once. The limits bound your open obligations from the venue,
carried ones included. Whoever holds the venue's key can use all of both limits in every cycle.

An outage holds up the venue's trades, which then arrive together. So each cycle that an outage
disturbs adds both limits once more to the mandate's allowance, and --allowance caps that. With
the default, a day's outage costs you no trade, but a thief with the venue's key could then bind
you to 289 times the limits at once. With "none", what is held up beyond the limits is rejected.
Whatever the cap, each cycle that closes while a ledger is away can take the limits once.

Trades that were within the limits still settle, even if you lower a limit or revoke. A revocation
stops those that need the allowance, if it comes before their cycle settles.

Before it sends a mandate or a revocation, the command names its number. Until it has had its
answer, the same command uses that number again, and so undoes nothing that another desk has done
meanwhile. On another computer, give it as --number.`,
		Example: `  korvane mandate --member M0001 XAMS --cash 500000000 --face 400000000
  korvane mandate --member M0001 XAMS --cash 500000000 --face 400000000 --allowance 12
  korvane mandate --member M0001 XAMS --revoke`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().Var(&cash, "cash", `the most cash, bought or sold, in minor units such as cents; or "unlimited"`)
	cmd.Flags().Var(&face, "face", `the most face amount that you are to deliver, in minor units; or "unlimited"`)
	cmd.Flags().Var(&times, "allowance", `how many times the limits an outage may add, at most; or "none"`)
	cmd.Flags().BoolVar(&revoke, "revoke", false, "end the venue's authority")
	cmd.Flags().Uint64Var(&number, "number", 0, "the mandate's number; repeating it is safe (default the next)")
	annotate(cmd, aboveZero, "number")
	cmd.MarkFlagsRequiredTogether("cash", "face")
	cmd.MarkFlagsOneRequired("cash", "revoke")
	cmd.MarkFlagsMutuallyExclusive("cash", "revoke")
	cmd.MarkFlagsMutuallyExclusive("allowance", "revoke")
	c.persists = &revoke
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		if !revoke && !cmd.Flags().Changed("cash") {
			return usageErrorf("give either --cash and --face, or --revoke")
		}
		if err := c.recall(args); err != nil {
			return err
		}
		m := protocol.Mandate{Venue: args[0], Number: number, Revoke: revoke, Limits: protocol.Limits{Cash: uint64(cash), Face: uint64(face)}}
		if !revoke {
			m.Allowance = uint32(times)
		}
		m, err := c.giveMandate(ctx, m, cmd.Flags().Changed("allowance"))
		if err != nil {
			return err
		}
		terms := termsOfMandate(c.connections.Network(), m, !revoke)
		return c.print(terms, func(w io.Writer) {
			if revoke {
				fmt.Fprintf(w, "revoked the mandate for %s (number %d)\n", m.Venue, m.Number)
			} else {
				fmt.Fprintf(w, "gave %s a mandate for %s in cash and %s in face amount (number %d)\n", m.Venue, cash, face, m.Number)
				terms.explain(w)
			}
		})
	})
}

// giveMandate gives a mandate or a revocation. One without a number gets the next, which is named first.
// Before version 4 it leaves out the allowance, unless the user has chosen that.
func (c *caller) giveMandate(ctx context.Context, m protocol.Mandate, choseAllowance bool) (protocol.Mandate, error) {
	venue := []uint64{c.fingerprint([]byte("venue " + m.Venue))}
	if m.Revoke {
		c.order.Held = venue
	}
	_, laterMandates, err := c.order.changedRows("number")
	if err != nil {
		return m, err
	}
	reading, cancel := c.limit(ctx)
	defer cancel()
	typed := time.Now()
	next, err := c.NextMandate(reading, m.Venue, m.Limits)
	m.Member = c.member
	firstTry, revoked := m.Number == 0, false
	if err == nil && firstTry && !m.Revoke {
		revoked, err = c.RevokedAfter(reading, m.Venue, typed)
	}
	switch {
	case err != nil:
		return m, beforeWriting(err)
	case revoked:
		return m, exitError{error: errors.New("the mandate was revoked while this command waited, so nothing was signed: run it again to give a new one"), code: exitNo}
	case choseAllowance && !c.connections.Network().GrantsAllowances():
		return m, exitError{error: errors.New("mandates have no allowance until the network switches to protocol version 4, so nothing was signed: leave out --allowance"), code: exitNo}
	case m.Number > next.Number:
		// Whoever saw it could keep it until its turn, which may come after a revocation.
		return m, exitError{error: fmt.Errorf("the next mandate has the number %d, so nothing was signed", next.Number), code: exitNo}
	case laterMandates != nil && c.order.stale:
		firstTry = true
		m.Number = next.Number
		if err := c.order.renew("number", fmt.Sprint(m.Number), laterMandates); err != nil {
			return m, err
		}
		c.warn("this computer has given a mandate since, so this is a new revocation after all, with --number %d", m.Number)
		fallthrough
	case !firstTry:
		c.repeat = fmt.Sprint("repeat the command with --number ", m.Number)
	default:
		m.Number = next.Number
		if err := c.assume("number", m.Number); err != nil {
			return m, err
		}
		// A repeat signs no time, or it would seem later than what another desk has given since the first try.
		m.DecidedAtMS = next.DecidedAtMS
		if m.Revoke {
			break
		}
		if err := c.order.tellHolds(venue); err != nil {
			c.warn("an unanswered revocation will take this for another desk's mandate: %v", err)
		}
	}
	m.Allowance = min(m.Allowance, next.Allowance)
	err = c.send(ctx, protocol.Council, func(ctx context.Context) (err error) {
		if !m.Revoke {
			return c.GiveMandate(ctx, &m)
		}
		m, err = c.GiveRevocation(ctx, m, firstTry)
		return err
	})
	if !errors.Is(err, client.ErrOvertaken) {
		return m, err
	}
	c.repeat = ""
	c.overtaken = true
	if _, numbered := c.order.Given["number"]; numbered {
		return m, err
	}
	// The same line is a new order from now on, so the exit code must not ask for it again.
	c.answered = true
	if m.Revoke {
		return m, exitError{error: errors.New("a later mandate has overtaken that revocation, and the venue still has it: run this again to revoke that too"), code: exitNo}
	}
	return m, exitError{error: client.ErrOvertaken, code: exitNo}
}

// A mandateLine is a client.MandateStatus as it is printed.
type mandateLine struct {
	mandateTerms
	CashOpen      uint64 `json:"cash_open,string"`
	FaceOpen      uint64 `json:"face_open,string"`
	CashUndecided uint64 `json:"cash_undecided,string,omitzero"`
	FaceUndecided uint64 `json:"face_undecided,string,omitzero"`
	CashLeft      limit  `json:"cash_left"`
	FaceLeft      limit  `json:"face_left"`
	Incomplete    bool   `json:"incomplete,omitzero"`
	Approximate   bool   `json:"approximate,omitzero"`
}

func lineOfMandate(net *protocol.Network, s client.MandateStatus) mandateLine {
	return mandateLine{
		mandateTerms: termsOfMandate(net, s.Mandate, s.Live), CashOpen: s.Open.Cash, FaceOpen: s.Open.Face, CashUndecided: s.Undecided.Cash, FaceUndecided: s.Undecided.Face,
		CashLeft: limit(s.Left().Cash), FaceLeft: limit(s.Left().Face), Incomplete: s.Incomplete, Approximate: s.Approximate,
	}
}

func (m mandateLine) text(w io.Writer) {
	fmt.Fprintf(w, "%s to %s, number %d: ", m.Member, m.Venue, m.Number)
	if m.Live {
		fmt.Fprintf(w, "cash %s of %s left, face amount %s of %s left", m.CashLeft, m.CashLimit, m.FaceLeft, m.FaceLimit)
	} else {
		fmt.Fprintf(w, "ended, with %d in cash and %d in face amount still open", m.CashOpen, m.FaceOpen)
	}
	if m.Incomplete {
		fmt.Fprint(w, " (the latest trades are not yet counted)")
	}
	if m.Approximate {
		fmt.Fprint(w, " (the two amounts may be of different moments)")
	}
	fmt.Fprintln(w)
	if m.Live && (m.CashOpen > uint64(m.CashLimit) || m.FaceOpen > uint64(m.FaceLimit)) {
		fmt.Fprintf(w, "  %d in cash and %d in face amount are open, which is above the limits\n", m.CashOpen, m.FaceOpen)
	}
	if m.CashUndecided > 0 || m.FaceUndecided > 0 {
		fmt.Fprintf(w, "  %d more in cash and %d in face amount are over a limit for now, and their cycles will accept or reject them\n", m.CashUndecided, m.FaceUndecided)
	}
	m.explain(w)
}

func mandatesCommand() *cobra.Command {
	var c caller
	cmd := &cobra.Command{
		Use:   "mandates [COUNTERPARTY]",
		Short: "List mandates, and how much is left of each",
		Long: `Mandates lists those that a member has given, or that a venue has been given, or only the one
with COUNTERPARTY. What is left is the limit less the obligations that have no outcome yet.
The allowance is how many times the limits an outage may add: see 'korvane help mandate'.`,
		Example: `  korvane mandates --member M0001
  korvane mandates --member XAMS M0001`,
		Args: cobra.MaximumNArgs(1),
	}
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		ctx, cancel := c.limit(ctx)
		defer cancel()
		mandates, err := c.Mandates(ctx, append(args, "")[0])
		if err != nil {
			return err
		}
		if len(mandates) == 0 && !c.json {
			fmt.Fprintln(cmd.OutOrStdout(), "There is no mandate.")
		}
		out := c.table(nil)
		for _, status := range mandates {
			line := lineOfMandate(c.connections.Network(), status)
			out.add(line, nil, line.text)
		}
		return out.flush()
	})
}
