package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
)

func keygenCommand() *cobra.Command {
	var d deploy.Description
	var dir string
	var addresses []string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "keygen --dir DIR (--as OPERATOR | --node NODE | --member NAME | --venue NAME | --issuer LEDGER | --recovery-key LEDGER) [--address PEER,API]...",
		Short: "Make your own keys, and the public description of them",
		Long: `Keygen makes the keys of one party in a folder, and writes public.json there. That file
is all that you give to anyone. It never replaces a key.

An authority gets operator.key, with which its people approve motions, and a folder with
its node's keys. A ledger gets issuer.key, recovery.key, and a folder for each of its four
replicas. Keep the first key off the nodes' hosts, and recovery.key offline and elsewhere.
A member gets member.key, and a venue venue.key.
With --node it makes only the keys of one node, which is to take over a seat.

Give an --address for each node: where other nodes reach it, and where members do.`,
		Example: `  korvane keygen --dir ours --as authority/3 --address a3.example:7000,a3.example:7001
  korvane keygen --dir ours --member "Northern Bank"`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&dir, "dir", "", "your `folder`")
	flags.StringVar(&d.Operator, "as", "", "authority/0-6, titlenet or reserve")
	flags.StringVar(&d.Node, "node", "", "authority/0-6, titlenet/0-3 or reserve/0-3")
	flags.StringArrayVar(&addresses, "address", nil, "`host:port,host:port` of a node, for peers and for members")
	flags.StringVar(&d.Member, "member", "", "the member's name")
	flags.StringVar(&d.Venue, "venue", "", "the trading venue's name")
	flags.StringVar(&d.Issuer, "issuer", "", "make only a new issuer.key for this `ledger`: titlenet or reserve")
	flags.StringVar(&d.RecoveryKey, "recovery-key", "", "make only a recovery.key for the issuer on this `ledger`")
	flags.BoolVar(&asJSON, "json", false, "print the description")
	cmd.MarkFlagsOneRequired("as", "node", "member", "venue", "issuer", "recovery-key")
	cmd.MarkFlagsMutuallyExclusive("as", "node", "member", "venue", "issuer", "recovery-key")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for _, pair := range addresses {
			peer, api, _ := strings.Cut(pair, ",")
			d.Nodes = append(d.Nodes, protocol.NodeInfo{PeerAddress: peer, APIAddress: api})
		}
		if err := d.Generate(dir); err != nil {
			return err
		}
		text := fmt.Sprintf("Made the keys of %s in %s. Publish %s, and nothing else.\n", d.Name(), dir, filepath.Join(dir, deploy.DescriptionFile))
		if d.Spare != (protocol.Key{}) {
			text += fmt.Sprintf("Move %s offline. Only it can replace a lost issuer.key.\n", filepath.Join(dir, deploy.RecoveryKeyFile))
		}
		return tell(cmd.OutOrStdout(), asJSON, d, text)
	}
	return cmd
}

func genesisCommand() *cobra.Command {
	g := protocol.DefaultGenesis("")
	var origin, currency, securities, out string
	var cycle, deadline time.Duration
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "genesis --name NAME --origin TIME --currency CODE --securities FILE DESCRIPTION...",
		Short: "Assemble a network's genesis from public descriptions",
		Long: `Genesis takes the descriptions of the nine operators and of the members, as files or as
folders of .json files, and the rules that they have agreed. It needs no key. Whoever
runs it on the same gets the same, in any order. Every operator should, and all should
then compare the hash, by some other way than the one by which the files came.

The authorities add random seeds to it when they first start. Every signature covers
those, so nothing can be signed before then, and nothing of a rehearsal counts later.`,
		Example: "  korvane genesis --name bonds --origin 2027-03-01T00:00:00Z --currency EUR --securities isins.txt published/",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&g.Name, "name", "", "the network's name")
	flags.StringVar(&origin, "origin", "", "when the first cycle opens, as in 2027-03-01T00:00:00Z")
	flags.StringVar(&securities, "securities", "", "`file` with a line for each security: its ISIN, and the face value of a unit if that is not --face-value")
	flags.StringVar(&currency, "currency", "", "the ISO 4217 `code` of the cash, which can never be changed")
	flags.Uint64Var(&g.DefaultFaceValue, "face-value", 0, "face value of a unit, in minor units such as cents; it can never be changed (default one major unit)")
	flags.DurationVar(&cycle, "cycle", time.Duration(g.CycleMS)*time.Millisecond, "time between cut-offs")
	flags.DurationVar(&deadline, "deadline", time.Duration(g.DeadlineMS)*time.Millisecond, "how long the authorities first wait for the ledgers")
	flags.IntVar(&g.CarryCycles, "carry", g.CarryCycles, "how many more cycles try what was excluded")
	flags.StringVar(&g.Effort, "effort", g.Effort, effortHelp)
	flags.StringVar(&g.Exclusion, "exclusion", g.Exclusion, `what a shortfall leaves out: "obligation" or "member"`)
	flags.IntVar(&g.TradeDays, "trade-days", g.TradeDays, "how many open days old a new obligation's trade date may be")
	flags.Int64Var(&g.ObligationLimit, "obligation-limit", g.ObligationLimit, "how many new obligations in one cycle a member can be a party to")
	flags.IntVar(&g.FailDays, "fail-days", g.FailDays, "for how many open days after its settlement date an obligation is tried")
	flags.Int64Var(&g.DatedLimit, "dated-limit", g.DatedLimit, "how many obligations with dates a member can have open")
	flags.Int64Var(&g.ObligationTotal, "obligation-total", g.ObligationTotal, "how many new obligations all members can save in one cycle; see docs/operators/CAPACITY.md")
	flags.Int64Var(&g.DatedTotal, "dated-total", g.DatedTotal, "how many obligations with dates all members can have open")
	flags.Int64Var(&g.SideTotal, "side-total", g.SideTotal, "how many unmatched sides all members can have")
	flags.Int64Var(&g.BookTotal, "book-total", 0, "how many obligations a cycle tries before an excess takes turns (default 13000000)")
	flags.StringToInt64Var(&g.Weights, "weights", nil, "members' parts of what stays open, by their size, as in `M1=500,M2=40`; the others have 1")
	flags.IntVar(&g.Shards, "shards", 0, "number of intake shards, which can never be changed (default as many as --obligation-total needs)")
	flags.StringVar(&out, "out", deploy.GenesisFile, "`file` to write")
	flags.BoolVar(&asJSON, "json", false, "print the hash as JSON")
	annotate(cmd, aboveZero, "face-value")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("name"), cmd.MarkFlagRequired("origin"), cmd.MarkFlagRequired("currency"), cmd.MarkFlagRequired("securities")))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		start, err := time.Parse(time.RFC3339, origin)
		if err != nil {
			return exitError{error: fmt.Errorf("--origin: write a time such as 2027-03-01T00:00:00Z, not %q", origin), code: exitUsage}
		}
		g.Currency, err = protocol.CurrencyOf(currency)
		if err != nil {
			return exitError{error: fmt.Errorf("--currency: %w", err), code: exitUsage}
		}
		g.DefaultFaceValue = cmp.Or(g.DefaultFaceValue, g.Currency.MajorUnit())
		errList := readSecurities(securities, &g)
		parties, errParties := readDescriptions(args)
		if err := errors.Join(errList, errParties); err != nil {
			return err
		}
		g.Origin = start.UnixMilli()
		g.CycleMS = cycle.Milliseconds()
		g.DeadlineMS = deadline.Milliseconds()
		if !flags.Changed("shards") {
			g.Shards = deploy.ShardsFor(g.ObligationTotal, cycle)
		}
		network, err := deploy.Assemble(g, parties)
		if err != nil {
			return err
		}
		if err := deploy.SaveGenesis(network, out); err != nil {
			return err
		}
		return tell(cmd.OutOrStdout(), asJSON, map[string]protocol.Key{"genesis_hash": network.ID},
			fmt.Sprintf("Wrote %s, with %d members and %d securities. Its hash is\n%x\n", out, len(network.Members), len(network.Securities), network.ID))
	}
	return cmd
}

// readSecurities adds to a genesis the securities of a file, with their face values.
func readSecurities(path string, g *protocol.Genesis) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	g.FaceValues = map[string]uint64{}
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(strings.NewReplacer(",", " ", ";", " ", `"`, " ").Replace(line))
		if names := textfile.Fold(strings.Join(fields, "")); len(fields) == 0 || names == "isin" || names == "isinfacevalue" {
			continue
		}
		if !protocol.IsISIN(fields[0]) {
			return fmt.Errorf("%s, line %d: %+q is not an ISIN: check its check digit", path, i+1, fields[0])
		}
		g.Securities = append(g.Securities, fields[0])
		if len(fields) > 1 {
			g.FaceValues[fields[0]], err = parseFaceValue(strings.Join(fields[1:], " "))
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
	}
	return nil
}

func readDescriptions(paths []string) (parties []*deploy.Description, _ error) {
	for _, path := range paths {
		files := []string{path}
		if entries, err := os.ReadDir(path); err == nil {
			files = nil
			for _, e := range entries {
				if strings.EqualFold(filepath.Ext(e.Name()), ".json") {
					files = append(files, filepath.Join(path, e.Name()))
				}
			}
		}
		for _, file := range files {
			d, err := deploy.Read(file)
			if err != nil {
				return nil, err
			}
			parties = append(parties, d)
		}
	}
	return parties, nil
}

func joinCommand() *cobra.Command {
	var j deploy.Joining
	var genesis, hash, address string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "join --dir DIR --genesis FILE --hash HASH",
		Short: "Check your entry in a genesis, and configure your nodes",
		Long: `Join makes sure that the genesis has the hash on which all have agreed, and that it lists
your own keys and addresses. It then puts a copy in your folder, and writes a commented
node.toml for each of your nodes. One that is there already is only checked.

The first join also leaves each node the file data/founding, by which its first start,
and no other, may begin the network. The node moves that file to its data folder. If it
cannot write beside node.toml, you must move it there.

A --newcomer is not in the genesis. Its node waits until the authorities give it the seat.

With --worker it configures one of your authority's workers instead, in a folder that has
a copy of the node's keys, so that it can go to another host. You can do that at any time.`,
		Example: `  korvane join --dir ours --genesis genesis.json --hash $AGREED --data /var/lib/korvane
  korvane join --dir ours --hash $AGREED --worker 1 --shards 0-3 --address w1.example:7000,w1.example:7001`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&j.Dir, "dir", "", "the `folder` that korvane keygen made")
	flags.StringVar(&genesis, "genesis", deploy.GenesisFile, "the network's genesis `file`")
	flags.StringVar(&hash, "hash", "", "the hash that the parties have compared")
	flags.StringVar(&j.DataDir, "data", "", "`folder` for the nodes' data folders (default beside their keys)")
	flags.BoolVar(&j.Newcomer, "newcomer", false, "you are to take over a seat in a network that is running")
	flags.IntVar(&j.Worker.Number, "worker", 0, "the `number` of the worker to configure, from 1")
	flags.StringVar(&j.Worker.Shards, "shards", "", `the shards that the worker offers to run: "all", or a list such as "0-3,7"`)
	flags.StringVar(&address, "address", "", "`host:port,host:port` of the worker, for peers and for members")
	cmd.MarkFlagsRequiredTogether("worker", "shards", "address")
	flags.BoolVar(&asJSON, "json", false, "print the list of configurations as JSON")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("hash")))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if (*protocol.Key)(&j.Hash).UnmarshalText([]byte(hash)) != nil {
			return exitError{error: errors.New("--hash must be all 64 hexadecimal digits"), code: exitUsage}
		}
		j.Worker.PeerAddress, j.Worker.APIAddress, _ = strings.Cut(address, ",")
		network, err := config.ReadCharter(genesis)
		if err != nil {
			return err
		}
		configs, err := deploy.Join(network, j)
		if err != nil {
			return err
		}
		text := "The genesis is in order.\n"
		for _, path := range configs {
			text += "Start with: korvane node --config " + path + "\n"
		}
		return tell(cmd.OutOrStdout(), asJSON, map[string][]string{"configs": configs}, text)
	}
	return cmd
}

func consentCommand() *cobra.Command {
	var genesis, keyFile string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "consent --key FILE DESCRIPTION",
		Short: "As a ledger's issuer, ask for a new replica or key",
		Long: `Consent adds the issuer's signature to the description of a new replica, which korvane
keygen --node has made. The authorities cannot give it a ledger's seat without that.

It does the same for a key from keygen --issuer or --recovery-key, and then needs the authorities.
A new issuer's key takes the outgoing key or the recovery key. The first recovery key takes the
issuer's key, and each later one the recovery key before it.`,
		Example: "  korvane consent --genesis genesis.json --key issuer.key new/public.json",
		Args:    cobra.ExactArgs(1),
	}
	genesisFlag(cmd, &genesis)
	cmd.Flags().StringVar(&keyFile, "key", "", "the issuer's private key `file`")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the description")
	cobra.CheckErr(cmd.MarkFlagRequired("key"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, errGenesis := readGenesis(genesis)
		key, errKey := config.ReadKey(keyFile)
		d, errDescription := deploy.Read(args[0])
		if err := errors.Join(errGenesis, errKey, errDescription); err != nil {
			return err
		}
		change, err := d.Agree(network, key)
		if _, ofAKey := change.(protocol.SetIssuerKey); ofAKey || err != nil {
			// The issuer's keys may have changed since the genesis.
			latest := caller{connections: client.New(network, client.FailFast()), timeout: 15 * time.Second}
			defer latest.connections.Close()
			if unasked := latest.refresh(cmd.Context()); unasked != nil {
				return cmp.Or(err, withExitCode(unasked))
			}
			change, err = d.Agree(latest.network, key)
		}
		if err != nil {
			return err
		}
		if err := config.WritePublic(args[0], d); err != nil {
			return err
		}
		return tell(cmd.OutOrStdout(), asJSON, d, fmt.Sprintf("You have asked the authorities for this:\n  %s\nGive them %s.\n", change, args[0]))
	}
	return cmd
}
