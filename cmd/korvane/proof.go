package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// A provenOutcome is what a proof shows, as it is printed.
type provenOutcome struct {
	TradeDate protocol.Date `json:"trade_date"`
	Buyer     string        `json:"buyer"`
	Seller    string        `json:"seller"`
	TradeID   string        `json:"trade_id"`
	Venue     string        `json:"venue,omitzero"`
	provenTerms
	PartOf   protocol.PartOf   `json:"part_of,omitzero"`
	State    client.State      `json:"state"`
	Reason   protocol.Reason   `json:"reason,omitzero"`
	Cycle    uint64            `json:"cycle"`
	Digest   protocol.Key      `json:"digest"`
	Currency protocol.Currency `json:"currency"`
	// Epoch is that of the latest roster against which the proof was checked.
	Epoch     uint32 `json:"epoch"`
	Permanent bool   `json:"permanent"`
}

// provenTerms gives JSON names to protocol.Terms. The conversion compiles only while both have the same fields.
type provenTerms struct {
	ISIN     string `json:"isin"`
	Quantity uint64 `json:"quantity"`
	Cash     uint64 `json:"cash"`
	Shape    uint8  `json:"shape,omitzero"`
	protocol.Timing
}

func verifyProof(network *protocol.Network, proof *protocol.OutcomeProof) (provenOutcome, error) {
	o, err := network.VerifyOutcome(proof)
	proven := provenOutcome{
		TradeDate: o.TradeDate, Buyer: o.Buyer, Seller: o.Seller, TradeID: o.TradeID, Venue: o.Venue,
		provenTerms: provenTerms(o.Terms), PartOf: o.PartOf,
		State: client.Settled, Reason: o.Reason, Cycle: o.Cycle, Digest: o.Digest, Currency: network.Currency,
		Epoch: network.Epoch(), Permanent: proof.Permanent(),
	}
	if o.Reason != protocol.OK {
		proven.State = client.Rejected
	}
	return proven, err
}

// verifyAnchored is verifyProof for one whose signers have been replaced.
func verifyAnchored(ctx context.Context, network *protocol.Network, proof *protocol.OutcomeProof) (provenOutcome, error) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	connections := client.New(network, client.FailFast())
	defer connections.Close()
	anchored, err := connections.Anchor(ctx, proof)
	if err != nil {
		return provenOutcome{}, err
	}
	proven, err := verifyProof(network, anchored)
	proven.Permanent = false // The file is as it was.
	return proven, err
}

func (o provenOutcome) String() string {
	ending := string(o.State)
	if o.Reason != protocol.OK {
		ending = fmt.Sprintf("was rejected (%s)", o.Reason)
	}
	life := "The proof is permanent."
	if !o.Permanent {
		life = "Offline, the proof lasts until three of its signers are replaced. After the next handover, korvane renew makes it permanent."
	}
	deal := describeDeal(o.Buyer, o.Seller, protocol.Terms(o.provenTerms), o.Currency.Format(o.Cash))
	return fmt.Sprintf("Trade %q%s of %d%s, in which %s,\n%s in cycle %d, which was committed as %x.\n"+
		"This was checked against the roster of epoch %d. Keys retired since then could have forged it: see korvane roster --save.\n%s\n",
		o.TradeID, describeVenue(o.Venue), o.TradeDate, describeLeg(o.PartOf, o.Timing), deal, ending, o.Cycle, o.Digest[:], o.Epoch, life)
}

// saveProof writes a proof that the SDK has fetched, and says what it shows.
func (c *caller) saveProof(proof *protocol.OutcomeProof, path string) error {
	proven, err := verifyProof(c.network, proof)
	if err != nil {
		return err
	}
	if err := disk.ReplaceOutput(path, proof.Encode(), "proof", readProof); err != nil {
		return err
	}
	return c.print(proven, func(w io.Writer) { fmt.Fprintf(w, "%sWrote %s\n", proven, path) })
}

func readProof(path string) (*protocol.OutcomeProof, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	proof, err := protocol.ParseOutcomeProof(data)
	if err != nil {
		return nil, exitError{error: fmt.Errorf("%s proves nothing: %w", path, err), code: exitNo}
	}
	return proof, nil
}

func proveCommand() *cobra.Command {
	var c caller
	var id protocol.Identity
	var out string
	var part uint8
	cmd := &cobra.Command{
		Use:   "prove --out FILE",
		Short: "Fetch a proof that your obligation settled, or was rejected",
		Long: `Prove writes a proof of a few kilobytes: the signed obligation, and Merkle paths from it
and from its outcome to the proposal that was committed. Anyone who has the genesis can
check it with korvane verify. It shows nobody else's trades. Each part of a shaped
trade has a proof of its own: name it with --part. A repo's open is part 1, and its close part 2.
Fetch it after the obligation has ended, and within the network's window of trade dates,
which is five days unless the genesis says otherwise. It can then be renewed at any age.`,
		Example: "  korvane prove --member M0001 --buyer M0001 --seller M0002 --trade-id T1 --out T1.proof",
		Args:    cobra.NoArgs,
	}
	identityFlags(cmd, &id)
	var reference ownReference
	reference.flag(cmd)
	cmd.MarkFlagsOneRequired("trade-id", "reference")
	cmd.Flags().Uint8Var(&part, "part", 0, "which part of a shaped trade or a repo to prove, from 1")
	cmd.Flags().StringVar(&out, "out", "", "`file` to write")
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		if err := reference.resolve(&c, &id); err != nil {
			return err
		}
		ctx, cancel := c.limit(ctx)
		defer cancel()
		proof, err := c.ProvePart(ctx, id, part)
		if none, ok := errors.AsType[*client.NoOutcomeError](err); ok && none.State == client.Forgotten {
			return exitError{error: fmt.Errorf("%w; it may have settled long ago", err), code: exitForgotten}
		} else if ok {
			return exitError{error: err, code: exitNo}
		} else if err != nil {
			return err
		}
		return c.saveProof(proof, out)
	}, "buyer", "seller", "out")
}

func renewCommand() *cobra.Command {
	var c caller
	cmd := &cobra.Command{
		Use:   "renew FILE",
		Short: "Make a proof valid under the present roster, and for good",
		Long: `Renew rewrites a file from korvane prove. A new proof rests on a commit certificate, which
a reader stops accepting once three of its five signers have been replaced. Each handover
lists all commits before it, so after the next handover renew replaces the certificate by
a path to that list, which never expires. Any member can renew any proof, however old.

It exits with 3, and leaves the file alone, if the proof is false or the network has lost it.`,
		Example: "  korvane renew --member M0001 T1.proof",
		Args:    cobra.ExactArgs(1),
	}
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		proof, err := readProof(args[0])
		if err != nil {
			return err
		}
		ctx, cancel := c.limit(ctx)
		defer cancel()
		proof, err = c.Renew(ctx, proof)
		if err != nil {
			return withProofExitCode(err)
		}
		return c.saveProof(proof, args[0])
	})
}

// withProofExitCode makes a no of a proof and a network that contradict each other.
func withProofExitCode(err error) error {
	_, forged := errors.AsType[*client.FalseProofError](err)
	if _, lost := errors.AsType[*client.LostHistoryError](err); lost || forged {
		return exitError{error: err, code: exitNo}
	}
	return err
}

func confirmCommand() *cobra.Command {
	var c caller
	cmd := &cobra.Command{
		Use:   "confirm FILE",
		Short: "Check that the running network still stands by a proof",
		Long: `Confirm holds a file from korvane prove against the running network. If all the nodes are
restored from backups together they cannot tell, and a proof of what they have undone still
passes korvane verify. Each commit names the one before, so your latest proof confirms all
earlier cycles too. Any member can confirm any proof, however old. The file is not changed.

It exits with 3 if the network has lost the history that the proof shows, or the proof is false.`,
		Example: "  korvane confirm --member M0001 T1.proof",
		Args:    cobra.ExactArgs(1),
	}
	return c.bind(cmd, func(ctx context.Context, args []string) error {
		proof, err := readProof(args[0])
		if err != nil {
			return err
		}
		ctx, cancel := c.limit(ctx)
		defer cancel()
		o, err := c.Confirm(ctx, proof)
		if err != nil {
			return withProofExitCode(err)
		}
		return c.print(map[string]any{"confirmed": true, "cycle": o.Cycle, "digest": protocol.Key(o.Digest)}, func(w io.Writer) {
			fmt.Fprintf(w, "The network still has cycle %d, in which trade %q ended, as %x.\n", o.Cycle, o.TradeID, o.Digest[:])
		})
	})
}

func verifyCommand() *cobra.Command {
	var genesis string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check offline what korvane prove wrote",
		Long: `Verify checks a proof against the genesis, and says what it proves. It needs no key and
no network. Use a genesis that korvane roster --save has brought up to date: keys that
were retired before that cannot make a false proof pass.

If three of its signers have been replaced and it was never renewed, verify asks any authority
for the hashes that tie it to a handover. It exits with 3 if the proof does not hold, or none answers.`,
		Example: "  korvane verify --genesis genesis.json T1.proof",
		Args:    cobra.ExactArgs(1),
	}
	genesisFlag(cmd, &genesis)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print what it proves as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, err := readGenesis(genesis)
		if err != nil {
			return err
		}
		proof, err := readProof(args[0])
		if err != nil {
			return err
		}
		proven, err := verifyProof(network, proof)
		if errors.Is(err, protocol.ErrRetiredSigners) {
			proven, err = verifyAnchored(cmd.Context(), network, proof)
		}
		if _, unanswered := errors.AsType[*client.UnansweredError](err); unanswered {
			return exitError{error: fmt.Errorf("%s proves nothing until an authority can be asked, or a member has run korvane renew on it: %w", args[0], protocol.ErrRetiredSigners), code: exitNo}
		} else if err != nil {
			return exitError{error: fmt.Errorf("%s proves nothing: %w", args[0], err), code: exitNo}
		}
		return tell(cmd.OutOrStdout(), asJSON, proven, proven.String())
	}
	return cmd
}
