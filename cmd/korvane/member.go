package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path/filepath"
	"slices"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// A caller is the member, venue or issuer for whom a command acts.
type caller struct {
	genesis, key, member string
	timeout              time.Duration
	json, csv            bool
	// issues is set for an issuer's command, and names the asset.
	issues *string
	// pays says that the command makes a payment, which without --id an earlier run may have made.
	pays    bool
	options []client.Option
	// persists points to a flag, if there is one, with which the command goes on trying while no node can be reached.
	persists *bool

	cmd         *cobra.Command
	network     *protocol.Network // the genesis, unless refresh has been called
	connections *client.Client
	*client.Handle

	// sent says that something may have been saved, and repeat how the command can then be repeated safely.
	sent   bool
	repeat string
	// answered says that the last call which was sent has had its answer, and provisional that some refusal can still end.
	answered, provisional bool
	// overtaken says that what was sent can take effect no more, though it may have.
	overtaken bool
	order     *order

	// patience is the timer of patiently, while that runs. It ends nothing while the command is writing.
	patience *time.Timer
	writing  atomic.Bool
}

// bind gives the command the flags that all callers share, and has it run act.
func (c *caller) bind(cmd *cobra.Command, act func(ctx context.Context, args []string) error, required ...string) *cobra.Command {
	flags := cmd.Flags()
	flags.SortFlags = false
	keyDefault := "issuers/LEDGER.key"
	if c.issues == nil {
		flags.StringVar(&c.member, "member", "", "the member or venue to act as")
		keyDefault = "members/NAME.key"
		required = append(required, "member")
	}
	genesisFlag(cmd, &c.genesis)
	flags.StringVar(&c.key, "key", "", "private key `file` (default "+keyDefault+" beside the genesis)")
	flags.DurationVar(&c.timeout, "timeout", 15*time.Second, "how long to keep trying")
	flags.BoolVar(&c.json, "json", false, "print JSON, one object to a line")
	for _, name := range required {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	c.cmd = cmd
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var err error
		c.network, err = readGenesis(c.genesis)
		if err != nil {
			return err
		}
		options := withCounterfoils(cmd, c.genesis, c.options...)
		if c.persists == nil || !*c.persists {
			options = append(options, client.FailFast())
		}
		c.connections = client.New(c.network, options...)
		defer c.connections.Close()
		if err := c.identifyAsAmended(cmd.Context()); err != nil {
			return c.conclude(err)
		}
		return c.conclude(act(cmd.Context(), args))
	}
	return cmd
}

// limit bounds a step that waits for nodes. Waiting for input is not bounded.
func (c *caller) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, c.timeout)
}

// refresh learns of the network's amendments.
func (c *caller) refresh(ctx context.Context) error {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	err := c.connections.Refresh(ctx)
	c.network = c.connections.Network()
	return err
}

// identifyAsAmended identifies the caller by the genesis, and by the latest configuration version if that fails.
// So what the genesis alone allows needs no network, and can be signed offline.
func (c *caller) identifyAsAmended(ctx context.Context) error {
	fault := c.identify()
	if fault == nil {
		return nil
	}
	genesis := c.network
	switch err := c.refresh(ctx); {
	case err == nil:
		return c.identify()
	case c.holdsUnlistedKey(genesis):
		return fmt.Errorf("%s does not list %q with this key, and the authorities could not be asked whether an amendment does: %w", c.genesis, cmp.Or(c.member, "the issuer"), err)
	}
	return fault
}

// holdsUnlistedKey reports whether the caller has a key that a motion could have given to a member, a venue or an issuer.
func (c *caller) holdsUnlistedKey(genesis *protocol.Network) bool {
	for _, folder := range []string{"members", "venues"} {
		key, err := config.ReadKey(cmp.Or(c.key, filepath.Join(filepath.Dir(c.genesis), folder, url.PathEscape(c.member)+".key")))
		if err == nil {
			return key.Public() != genesis.Reserve.Issuer && key.Public() != genesis.TitleNet.Issuer &&
				!slices.ContainsFunc(genesis.Members, func(m protocol.MemberInfo) bool { return m.Key == key.Public() }) &&
				!slices.ContainsFunc(genesis.Venues, func(v protocol.VenueInfo) bool { return v.Key == key.Public() })
		}
	}
	return false
}

// identify reads the caller's key, and checks that it is the one listed.
func (c *caller) identify() error {
	var listed protocol.Key
	var owner, path string
	if c.issues != nil {
		ledger := protocol.LedgerOf(*c.issues)
		owner = "the issuer on " + ledger.String()
		path = filepath.Join("issuers", ledger.String()+".key")
		listed = c.network.Reserve.Issuer
		if ledger == protocol.TitleNet {
			listed = c.network.TitleNet.Issuer
		}
	} else if m, ok := c.network.Member(c.member); ok {
		owner = c.member
		path = filepath.Join("members", url.PathEscape(c.member)+".key")
		listed = c.network.Members[m].Key
	} else if v, ok := c.network.Venue(c.member); ok {
		owner = c.member
		path = filepath.Join("venues", url.PathEscape(c.member)+".key")
		listed = c.network.Venues[v-1].Key
	} else {
		return fmt.Errorf("%q is not a member: check --member against %s", c.member, c.genesis)
	}
	if c.key == "" {
		c.key = filepath.Join(filepath.Dir(c.genesis), path)
	}
	key, err := config.ReadKey(c.key)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the key of %s: %w: give its file as --key", owner, err)
	} else if err != nil {
		return fmt.Errorf("the key of %s: %w", owner, err)
	}
	if key.Public() != listed {
		return fmt.Errorf("%s is not the key of %s: check --key and --genesis", c.key, owner)
	}
	c.Handle = c.connections.As(c.member, key)
	return nil
}

func (c *caller) isVenue() bool {
	_, ok := c.network.Venue(c.member)
	return ok
}

// requireAccounts fails for a venue, which the ledgers would only tell that its auth token is bad.
func (c *caller) requireAccounts() error {
	if c.isVenue() {
		return usageErrorf("%s is a venue, and has no accounts: 'korvane outcomes --exceptions' and 'korvane mandates' are for venues", c.member)
	}
	return nil
}

// print writes the value as JSON if that was asked for, and otherwise has text
// write it. Tabs in the text make columns.
func (c *caller) print(value any, text func(w io.Writer)) error {
	if c.json {
		return json.NewEncoder(c.cmd.OutOrStdout()).Encode(value)
	}
	w := tabwriter.NewWriter(c.cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	text(w)
	return w.Flush()
}

// requestID is the id under which a draw or a release is answered once.
type requestID string

func (id *requestID) flag(cmd *cobra.Command) {
	cmd.Flags().StringVar((*string)(id), "id", "", "your id for this request; repeating it is safe (default a new random one)")
}

// choose returns the id that was given, or makes one up and names it.
func (id *requestID) choose(c *caller) (string, error) {
	if *id != "" {
		c.repeat = fmt.Sprintf("repeat the command with --id %q", *id)
		return string(*id), nil
	}
	random := rand.Text()
	return random, c.assume("id", random)
}

// place sends one request, and reports its result.
func (c *caller) place(ctx context.Context, group protocol.Group, id, done string, call func(context.Context) ([]client.Result, error)) error {
	var results []client.Result
	err := c.send(ctx, group, func(ctx context.Context) (err error) {
		results, err = call(ctx)
		return err
	})
	if err != nil {
		return err
	}
	return c.report(id, done, results[0])
}

// report prints the result of a ledger transaction or a request, and turns a refusal into an error.
func (c *caller) report(id, done string, r client.Result) error {
	repeat := c.order != nil && c.order.recalled
	c.provisional = r.Fate() == client.FateProvisional
	err := c.print(struct {
		ID      string          `json:"id"`
		Applied bool            `json:"applied"`
		Version uint64          `json:"version,omitzero"`
		Reason  protocol.Reason `json:"reason,omitzero"`
		Advice  string          `json:"advice,omitzero"`
		// Provisional says that the refusal can end, and that this very request may then be carried out.
		Provisional bool `json:"provisional,omitzero"`
		// Repeat says that this is the result of an earlier, unanswered run, and no new order.
		Repeat bool `json:"repeat,omitzero"`
	}{ID: id, Applied: r.Applied(), Version: r.Version, Reason: r.Reason, Advice: r.Reason.Advice(), Provisional: c.provisional, Repeat: repeat}, func(w io.Writer) {
		if r.Applied() {
			fmt.Fprintf(w, "%s (id %s)\n", done, id)
		}
		if r.Applied() && repeat {
			fmt.Fprintf(w, "That is the order of %s, and no second one.\n", c.order.Since.Format(time.RFC3339))
		}
	})
	if err == nil && !r.Applied() {
		err = refusalOf(id, r.Reason)
	}
	return err
}

// refusalOf returns the error for a refused ledger transaction or request. A refusal that an amendment can end uses up
// no id, so a Byzantine node can keep the signed row until then, and a second one would be carried out as well.
func refusalOf(id string, reason protocol.Reason) error {
	refused := &client.RefusedError{Reason: reason}
	switch {
	case reason.Dated():
		return fmt.Errorf("%w An amendment could still let this very row through, so put it right only with --id %q, under which one result is final", refused, id)
	case reason == protocol.KeyReplaced:
		return fmt.Errorf("%w Repeat the command only with --id %q", refused, id)
	}
	return refused
}
