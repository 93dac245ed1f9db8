package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/user"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/server/node"
	"korvane.example/korvane/internal/tools/gateway"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/internal/tools/iso20022"
	"korvane.example/korvane/protocol/edsig"
)

// gatewayGCPercent is high because a gateway's live heap is small, and would be collected many times a second.
const gatewayGCPercent = 400

// A gatewayFolder is where a gateway keeps its callers, its instructions and its log.
type gatewayFolder struct {
	dir  string
	json bool
}

func (f *gatewayFolder) flag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.dir, "dir", "korvane-gateway", "the gateway's `folder`")
}

func (f *gatewayFolder) use(open func(string) (*store.Store, error), act func(*store.Store) error) error {
	s, err := open(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is no gateway's folder: add a caller first, with korvane gateway caller NAME", f.dir)
	} else if err != nil {
		return err
	}
	return errors.Join(act(s), s.Close())
}

// bind has a command work on the folder, which it may do beside running gateways.
func (f *gatewayFolder) bind(cmd *cobra.Command, open func(string) (*store.Store, error), act func(ctx context.Context, s *store.Store, args []string) error) *cobra.Command {
	f.flag(cmd)
	cmd.Flags().BoolVar(&f.json, "json", false, "print JSON, one object to a line")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.use(open, func(s *store.Store) error { return act(cmd.Context(), s, args) })
	}
	return cmd
}

// hostUser names in the log whoever runs a command. It has a space, which no caller's name can.
func hostUser() string {
	if u, err := user.Current(); err == nil {
		return "user " + u.Username
	}
	return fmt.Sprint("user ", os.Getuid())
}

// certificateFlags name a server's own TLS certificate.
type certificateFlags struct{ certificate, key string }

func (f *certificateFlags) define(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.certificate, "tls-cert", "", "PEM `file` of the certificate and its chain")
	cmd.Flags().StringVar(&f.key, "tls-key", "", "PEM `file` of its private key")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
}

// read returns nil if none is named.
func (f *certificateFlags) read() (*tls.Certificate, error) {
	if f.certificate == "" {
		return nil, nil
	}
	pair, err := tls.LoadX509KeyPair(f.certificate, f.key)
	return &pair, err
}

func gatewayCommand() *cobra.Command {
	var (
		folder      gatewayFolder
		certificate certificateFlags
		listen      string
		tolerance   string
		archiveDays uint16
		accountKeys string
	)
	c := caller{options: []client.Option{client.ProofsOnDemand()}}
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Serve a member's or a venue's own systems and staff",
		Long: `Gateway holds the firm's key, verifies all that the nodes say, and serves JSON, gRPC,
ISO 20022 and a page for operations staff on one port, until interrupted.

Add its callers first. Off loopback it needs a TLS certificate. Gateways that run on one
folder, or on copies of it, act as one. docs/members/GATEWAY.md has the rest.`,
		Example: `  korvane gateway caller desk --may read,instruct && korvane gateway --member M0001
  korvane gateway --member NORTHERN --key member.key --listen :8443 --tls-cert cert.pem --tls-key key.pem`,
		Args: cobra.NoArgs,
	}
	folder.flag(cmd)
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7090", "`host:port` to serve on")
	cmd.Flags().StringVar(&tolerance, "iso-tolerance", "0", "how much more a buyer's sese.023 may pay if it names no tolerance: an `amount` such as 2.00, or t2s")
	cmd.Flags().StringVar(&accountKeys, "account-keys", "", "`folder` with the key of each client account, as NAME.key (default that of --key)")
	cmd.Flags().Uint16Var(&archiveDays, "archive-days", gateway.DefaultArchiveDays, "move finished instructions and the log to the folder's archive after so many `days`")
	certificate.define(cmd)
	awaitFounding(cmd, &c.genesis)
	cmd.AddCommand(gatewayCallerCommand(), gatewaySumsCommand(), gatewayPartyCommand(), gatewayLogCommand(), gatewayUnlockCommand())
	cmd.AddCommand(gatewayLendCommand(), gatewayBorrowCommand())
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		pair, err := certificate.read()
		if err != nil {
			return err
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(gatewayGCPercent)
		}
		return folder.use(store.Open, func(s *store.Store) error {
			log := node.Process{JSON: c.json}.NewLog()
			g, err := gateway.New(ctx, c.connections, c.Handle, s, c.timeout, log)
			if err != nil {
				return err
			}
			if err := g.SetDefaultTolerance(tolerance); err != nil {
				return usageErrorf("--iso-tolerance: %w", err)
			}
			g.SetAccountKeys(func(account string) (edsig.Signer, error) {
				return config.ReadKey(filepath.Join(cmp.Or(accountKeys, filepath.Dir(c.key)), url.PathEscape(account)+".key"))
			})
			g.SetArchiveDays(archiveDays)
			return g.Serve(ctx, listen, pair, func(url string) {
				if err := tell(cmd.OutOrStdout(), c.json, map[string]string{"url": url}, "The gateway is at "+url+"\n"); err != nil {
					log.Warn("the address could not be printed", "url", url, "error", err)
				}
			})
		})
	})
}

func gatewayCallerCommand() *cobra.Command {
	var folder gatewayFolder
	var rights []string
	var person, remove bool
	cmd := &cobra.Command{
		Use:   "caller [NAME]",
		Short: "Add, replace, remove or list a gateway's callers",
		Long: `Caller gives a program a new token, and prints it this once. With --person it asks for a
password instead, with which to log in to the page. A caller may read, instruct or
approve, and never approves an instruction of its own. So give nobody two names.
A change holds at once on this host, and within seconds on others. With no name it lists them.`,
		Example: `  korvane gateway caller desk --may read,instruct > desk.token
  korvane gateway caller olive --may read,instruct,approve --person
  korvane gateway caller desk --remove`,
		Args: cobra.MaximumNArgs(1),
	}
	cmd.Flags().StringSliceVar(&rights, "may", nil, "its `rights`, of read, instruct and approve")
	cmd.Flags().BoolVar(&person, "person", false, "ask for a password, and make no token")
	cmd.Flags().BoolVar(&remove, "remove", false, "remove it")
	cmd.MarkFlagsMutuallyExclusive("remove", "may")
	cmd.MarkFlagsMutuallyExclusive("remove", "person")
	// Only a new caller makes a folder. Anything else would report success in the wrong one.
	open := func(dir string) (*store.Store, error) {
		if len(rights) > 0 {
			return store.Create(dir)
		}
		return store.Open(dir)
	}
	return folder.bind(cmd, open, func(ctx context.Context, s *store.Store, args []string) error {
		if named := len(args) == 1; named != (remove || len(rights) > 0) || person && !slices.Contains(rights, gateway.Read) {
			return exitError{error: errors.New("give a name with --may or --remove; a person needs the right to read"), code: exitUsage}
		} else if !named {
			all, err := store.View(ctx, s, (*store.Tx).Callers)
			for _, c := range all {
				err = errors.Join(err, tell(cmd.OutOrStdout(), folder.json, map[string]any{"caller": c.Name, "rights": c.Rights}, c.Name+" may "+strings.Join(c.Rights, ", ")+"\n"))
			}
			return err
		}
		var password *string
		if person {
			typed, err := readPassword(cmd)
			if err != nil {
				return err
			}
			password = &typed
		}
		token, err := gateway.SetCaller(ctx, s, hostUser(), args[0], rights, password)
		if err != nil {
			return err
		}
		if person || remove {
			return tell(cmd.OutOrStdout(), folder.json, map[string]string{"caller": args[0]}, "Done\n")
		}
		return tell(cmd.OutOrStdout(), folder.json, map[string]string{"caller": args[0], "token": token}, token+"\n")
	})
}

func gatewaySumsCommand() *cobra.Command {
	var folder gatewayFolder
	var genesis, cash, face string
	cmd := &cobra.Command{
		Use:   "sums --cash AMOUNT --face AMOUNT",
		Short: "Set how much a gateway may send in a day without approval",
		Long: `Sums sets the cash, and the face value of bonds, that all callers together may instruct in
one day of UTC with nobody's approval. Both are 0 at first. Write each with all the
currency's decimal places, or as unlimited.`,
		Example: "  korvane gateway sums --cash 5000000.00 --face 5000000.00",
		Args:    cobra.NoArgs,
	}
	genesisFlag(cmd, &genesis)
	cmd.Flags().StringVar(&cash, "cash", "", "the daily `amount` of cash")
	cmd.Flags().StringVar(&face, "face", "", "the daily `amount` of face value")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("cash"), cmd.MarkFlagRequired("face")))
	return folder.bind(cmd, store.Open, func(ctx context.Context, s *store.Store, _ []string) error {
		network, err := readBy(config.ReadCharter, genesis)
		if err != nil {
			return err
		}
		cashSum, badCash := gateway.ParseMoney(network, "--cash", cash)
		faceSum, badFace := gateway.ParseMoney(network, "--face", face)
		if err := errors.Join(badCash, badFace); err != nil {
			return exitError{error: err, code: exitUsage}
		}
		words := fmt.Sprintf("cash %s and face value %s, in %s", cash, face, network.Currency.Code)
		_, err = store.Set(ctx, s, func(tx *store.Tx) bool {
			tx.SetDailySums(store.Sums{Cash: cashSum, Face: faceSum})
			tx.Log(hostUser(), "set-sums", "", words)
			return true
		})
		if err != nil {
			return err
		}
		return tell(cmd.OutOrStdout(), folder.json, map[string]string{"cash": cash, "face": face}, "The daily sums are "+words+"\n")
	})
}

func gatewayPartyCommand() *cobra.Command {
	var folder gatewayFolder
	var safekeeping []string
	cmd := &cobra.Command{
		Use:   "party MEMBER [ID...]",
		Short: "Say which BICs, LEIs and accounts stand for a member",
		Long: `Party lists all the ids by which your ISO 20022 messages name a member, in place of those
that it had. The gateway's messages use the first BIC. Write an id that a third party has
issued as ISSUER/ID. The clearing service itself is KORVANE.

A member's assets are one pool, so give each client account its own ids. If your firm or
one of its accounts has several ids that could be account numbers, a message may name as
its safekeeping account only those that you give as --safekeeping.`,
		Example: `  korvane gateway party M0002 BOBBFRP0 70020000
  korvane gateway party M0001-C1 --safekeeping CLIENT-1`,
		Args: cobra.MinimumNArgs(1),
	}
	cmd.Flags().StringArrayVar(&safekeeping, "safekeeping", nil, "the `id` of a safekeeping account that settles with this member's assets")
	return folder.bind(cmd, store.Open, func(ctx context.Context, s *store.Store, args []string) error {
		for _, id := range safekeeping {
			args = append(args, iso20022.Safekeeping(id))
		}
		if err := gateway.SetParty(ctx, s, hostUser(), args[0], args[1:]); err != nil {
			return err
		}
		return tell(cmd.OutOrStdout(), folder.json, map[string]any{"member": args[0], "ids": args[1:]}, "Done\n")
	})
}

func gatewayUnlockCommand() *cobra.Command {
	var folder gatewayFolder
	var latest bool
	cmd := &cobra.Command{
		Use:   "unlock [PERSON]",
		Short: "Let a gateway act again after its folder was restored",
		Long: `A gateway whose folder cannot catch up with the network only serves reads. If no later copy
is left, compare the firm's books with the network, and then have two persons who may
approve each run this command and give their password. With no name it says why the
folder is locked.

The second person's consent closes every open instruction, removes all other callers, and
counts today's sums as spent. Never repeat an instruction from before then. Give what
you still want under a new reference.

A recovery of the council also locks a folder, unless its gateway ran throughout and was the
only one. If no copy has decided more than this one, both persons add --latest.`,
		Example: "  korvane gateway unlock olive && korvane gateway unlock peter",
		Args:    cobra.MaximumNArgs(1),
	}
	cmd.Flags().BoolVar(&latest, "latest", false, "after a recovery, vouch that this is the latest copy, and close nothing")
	return folder.bind(cmd, store.Open, func(ctx context.Context, s *store.Store, args []string) error {
		why, err := gateway.DescribeLock(ctx, s)
		if err != nil {
			return err
		}
		if len(args) == 0 {
			return tell(cmd.OutOrStdout(), folder.json, map[string]any{"unlocked": false, "why": why}, why+"\n")
		}
		password, err := readPassword(cmd)
		if err != nil {
			return err
		}
		unlock := gateway.Unlock
		if latest {
			unlock = gateway.UnlockLatest
		}
		u, err := unlock(ctx, s, args[0], password, time.Now())
		if err != nil {
			return err
		}
		if !u.Done {
			return tell(cmd.OutOrStdout(), folder.json, map[string]any{"unlocked": false, "why": why}, why+"\nA second person must now agree to unlock it.\n")
		}
		words := fmt.Sprintf("The folder is unlocked. Open instructions closed: %d. Today's sums count as spent. Check the sums and the parties.\n", u.Closed)
		if latest {
			words = "The folder is unlocked, as the latest copy. Nothing is closed.\n"
		}
		removed := map[string][]string{}
		for _, c := range u.Removed {
			removed[c.Name] = c.Rights
			words += fmt.Sprintf("Removed %s, who could %s. Add it again once it will repeat nothing.\n", c.Name, strings.Join(c.Rights, ", "))
		}
		return tell(cmd.OutOrStdout(), folder.json, map[string]any{"unlocked": true, "closed": u.Closed, "removed": removed}, words)
	})
}

func gatewayLogCommand() *cobra.Command {
	var folder gatewayFolder
	var after uint64
	cmd := &cobra.Command{Use: "log", Short: "Print who did what at a gateway", Example: "  korvane gateway log --json --after 1000", Args: cobra.NoArgs}
	cmd.Flags().Uint64Var(&after, "after", 0, "begin after the line with this `number`")
	return folder.bind(cmd, store.Open, func(ctx context.Context, s *store.Store, _ []string) error {
		for {
			events, err := gateway.ReadLog(ctx, s, after)
			if err != nil || len(events) == 0 {
				return err
			}
			for _, e := range events {
				line := fmt.Sprintf("%d %s %s %s %q %q", e.Number, e.At, e.Caller, e.Action, e.Reference, e.Detail)
				if folder.json {
					line = protojson.MarshalOptions{}.Format(e)
				} else if e.Instruction != nil {
					line += " " + protojson.MarshalOptions{}.Format(e.Instruction)
				}
				if _, err := fmt.Fprintln(cmd.OutOrStdout(), line); err != nil {
					return err
				}
				after = e.Number
			}
		}
	})
}
