package replay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// SetRules gives a genesis the rules, members and securities of a workload that has up to so many rows.
func SetRules(g *protocol.Genesis, spec workload.Spec, rows int64) {
	describe(g, spec)
	// A workload names no limits, so it gets some that it cannot reach, however its rows fall among the shards.
	g.RaiseLimits(max(2*rows, 1_000_000))
}

// describe is SetRules, but leaves the limits as they are.
func describe(g *protocol.Genesis, spec workload.Spec) {
	g.CycleMS = spec.CycleMs
	g.CarryCycles = spec.CarryCycles
	g.Exclusion = spec.Exclusion
	g.Securities = spec.Securities
	g.Members = nil
	for _, name := range spec.Members {
		g.Members = append(g.Members, protocol.MemberInfo{Name: name})
	}
}

// createCluster lays out a local cluster for the workload, and calls crashed if a node ever does.
func (r *replay) createCluster(dir string, crashed func(localnet.Exit)) (err error) {
	g := protocol.DefaultGenesis("replay")
	if r.DefaultLimits {
		describe(&g, r.w.Spec)
	} else {
		SetRules(&g, r.w.Spec, int64(len(r.w.Trades)))
	}
	if r.Venues > 0 {
		AdmitVenues(&g)
	}
	g.Effort = cmp.Or(r.Effort, g.Effort)
	g.Shards = cmp.Or(r.Shards, r.Workers, g.Shards)
	options := localnet.Options{
		RTT:     r.RTT,
		Sites:   r.Sites,
		Slow:    r.Slow,
		Workers: r.Workers,
		Relays:  slices.ContainsFunc(r.w.Faults, func(f workload.Fault) bool { return f.Action == workload.Partition }),
		OnExit: func(e localnet.Exit) {
			if e.Crashed() {
				crashed(e)
			}
		},
	}
	if r.Adjust != nil {
		r.Adjust(&g, &options)
	}
	r.Local, err = localnet.Create(dir, g, options)
	if err == nil {
		r.Network = r.Local.Network()
	}
	return err
}

// amended returns the configuration version that a running cluster has reached. If it cannot be asked, a later step says why.
func amended(ctx context.Context, genesis *protocol.Network) *protocol.Network {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	c := client.New(genesis, client.FailFast())
	defer c.Close()
	_ = c.Refresh(ctx)
	return c.Network()
}

// fits says why the workload cannot be played on the network, if it cannot.
func fits(w *workload.Workload, n *protocol.Network) error {
	var problems []error
	differ := func(rule string, cluster, wanted any) {
		if cluster != wanted {
			problems = append(problems, fmt.Errorf("its %s is %v, and the workload's is %v", rule, cluster, wanted))
		}
	}
	differ("cycle_ms", n.CycleMS, w.CycleMs)
	differ("carry_cycles", n.CarryCycles, w.CarryCycles)
	differ("exclusion", n.Exclusion, w.Exclusion)
	if i := slices.IndexFunc(w.Members, func(name string) bool { _, ok := n.Member(name); return !ok }); i >= 0 {
		problems = append(problems, fmt.Errorf("it has no member %q", w.Members[i]))
	}
	if i := slices.IndexFunc(w.Securities, func(isin string) bool { _, ok := n.Asset(isin); return !ok }); i >= 0 {
		problems = append(problems, fmt.Errorf("it has no security %q", w.Securities[i]))
	}
	if i := slices.IndexFunc(w.Trades, func(t workload.Trade) bool {
		if t.ISIN >= 0 {
			return false
		}
		_, listed := n.Asset(w.AssetName(t.ISIN))
		return listed
	}); i >= 0 {
		problems = append(problems, fmt.Errorf("it lists %q, which row %d of trades.csv takes to be unknown", w.AssetName(w.Trades[i].ISIN), i+1))
	}
	return errors.Join(problems...)
}

// A keyReader reads the key with this name from a folder beside the genesis file, and makes sure that it is the one listed.
type keyReader func(folder, name string, public protocol.Key) (edsig.Signer, error)

// readKeys reads the keys that lie beside a genesis file, where package localnet puts them.
func (r *replay) readKeys(genesisPath string) (err error) {
	read := func(folder, name string, public protocol.Key) (edsig.Signer, error) {
		path := filepath.Join(filepath.Dir(genesisPath), folder, url.PathEscape(name)+".key")
		key, err := config.ReadKey(path)
		if err != nil {
			return nil, fmt.Errorf("a replay needs the members', issuers' and venues' keys beside the genesis file: %w", err)
		}
		if key.Public() != public {
			return nil, fmt.Errorf("%s is not the key that %s lists", path, genesisPath)
		}
		return key, nil
	}
	r.memberKeys = make([]edsig.Signer, len(r.w.Members))
	for i, name := range r.w.Members {
		m, _ := r.Network.Member(name)
		r.memberKeys[i], err = read("members", name, r.Network.Members[m].Key)
		if err != nil {
			return err
		}
	}
	for ledger, public := range map[protocol.Group]protocol.Key{
		protocol.TitleNet: r.Network.TitleNet.Issuer, protocol.ReserveLedger: r.Network.Reserve.Issuer,
	} {
		r.issuerKeys[ledger], err = read("issuers", ledger.String(), public)
		if err != nil {
			return err
		}
	}
	return r.readVenueKeys(read)
}

// setOrigin completes a local cluster's genesis, which every signature covers. It puts the origin
// far enough ahead to sign the first rows, start the nodes and open the accounts before it.
func (r *replay) setOrigin() error {
	signing, err := r.estimateSigning()
	if err != nil {
		return err
	}
	cycle := time.Duration(r.w.CycleMs) * time.Millisecond
	// A guess that is too short costs a cycle, so long cycles get a wider margin.
	lead := signing + signing/2 + 1500*time.Millisecond + 8*time.Second/time.Duration(runtime.GOMAXPROCS(0)) + 20*r.RTT +
		time.Duration(len(r.w.Balances))*10*time.Microsecond + time.Duration(len(r.w.Members)*len(r.venueKeys))*500*time.Microsecond + min(cycle/10, 10*time.Second)
	for _, s := range r.Slow {
		lead += 5*time.Second + 20*(s.Stutter+s.Sync) + 5*s.Far
	}
	if err := r.Local.SetOrigin(r.placeMidnight(time.Now().Add(lead))); err != nil {
		return err
	}
	r.Network = r.Local.Network()
	return nil
}

// startCluster starts the local nodes.
func (r *replay) startCluster(ctx context.Context) error {
	s := r.step("Starting nodes", protocol.Nodes)
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		if err := r.Local.Start(ctx, r.Network.Cutoff(0)); err != nil {
			return err
		}
		s.done.Store(protocol.Nodes)
		return nil
	})
}

func (r *replay) connect() {
	r.client = r.newClient(r.Network)
	for i, name := range r.w.Members {
		r.members = append(r.members, r.client.As(name, r.memberKeys[i]))
	}
	for _, ledger := range protocol.Ledgers {
		r.issuers[ledger] = r.client.As("", r.issuerKeys[ledger])
	}
	r.connectSenders()
	r.connectVenues()
}

// checkUnused makes sure that somebody else's cluster is up, and that the workload's members hold nothing there.
func (r *replay) checkUnused(ctx context.Context) error {
	s := r.step("Checking the cluster", len(r.members))
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		for _, g := range protocol.Groups {
			var up int
			var last error
			for i := range g.Size() {
				info, err := r.info(ctx, g.Node(i))
				if err != nil {
					last = err
					continue
				}
				up++
				if info.GenesisHash != r.Network.ID {
					return fmt.Errorf("%s runs another genesis than %s", g.Node(i), r.Cluster)
				}
			}
			if up < g.Quorum() {
				return fmt.Errorf("only %d of the %d %s nodes answer; is the cluster running? (%w)", up, g.Size(), g, last)
			}
		}
		return inParallel(ctx, len(r.members), 1, askers, func(ctx context.Context, i, _ int) error {
			held, err := r.members[i].Positions(ctx, client.Query{})
			if err != nil {
				return err
			}
			if all := slices.Concat(held.Cash.Positions, held.Bonds.Positions); len(all) > 0 {
				return fmt.Errorf("%s already holds %s; a workload starts from empty accounts, so use a fresh cluster", r.members[i].Name(), all[0].Asset)
			}
			s.done.Add(1)
			return nil
		})
	})
}

// openAccounts mints the opening balances.
func (r *replay) openAccounts(ctx context.Context) error {
	var postings [len(protocol.Groups)][]protocol.Posting
	total := 0
	for _, b := range r.w.Balances {
		if ledger := ledgerOf(b.Asset); b.Amount > 0 {
			p := protocol.Posting{Member: r.w.MemberName(b.Member), Asset: r.w.AssetName(b.Asset), Amount: uint64(b.Amount)}
			postings[ledger] = append(postings[ledger], p)
			total++
		}
	}
	// The workload's deposits share the issuers' ids, and cannot have guessed this.
	prefix := rand.Text()
	var transactions []protocol.Transaction
	for _, ledger := range protocol.Ledgers {
		for part := range slices.Chunk(postings[ledger], protocol.MaxPostings) {
			transactions = append(transactions, protocol.Transaction{Ledger: ledger, Kind: protocol.Mint, ID: fmt.Sprint(prefix, "/", len(transactions)), Postings: part})
		}
	}
	s := r.step("Opening accounts", total)
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		return inParallel(ctx, len(transactions), 1, askers, func(ctx context.Context, i, _ int) error {
			o := &transactions[i]
			if err := r.issuers[o.Ledger].SignTransaction(o); err != nil {
				return err
			}
			results, err := r.issuers[o.Ledger].SubmitTransactions(ctx, o.Ledger, *o)
			if err != nil {
				return err
			}
			if reason := results[0].Reason; reason != protocol.OK {
				return fmt.Errorf("%s refused opening balances: %s: %s", o.Ledger, reason, reason.Advice())
			}
			r.mu.Lock()
			r.opened[o.Ledger] = max(r.opened[o.Ledger], results[0].Version)
			r.mu.Unlock()
			s.done.Add(int64(len(o.Postings)))
			return nil
		})
	})
}

// warmUp opens a connection to every node and has the submitters' auth tokens signed, so that the first rows do not pay for that.
func (r *replay) warmUp(ctx context.Context) error {
	s := r.step("Connecting", protocol.Nodes+submitters)
	return s.run(ctx, nil, func(ctx context.Context) error {
		return inParallel(ctx, s.total, 1, askers, func(ctx context.Context, i, _ int) error {
			if i < protocol.Nodes {
				_, _ = r.info(ctx, protocol.NodeID(i)) // A running cluster may have some nodes down.
				return nil
			}
			_, err := r.submitter(i).Cycle(ctx, 1)
			return err
		})
	})
}

// setClock puts time 0 on the origin, or failing that on the first cut-off that is still a margin ahead.
func (r *replay) setClock(margin time.Duration) {
	if soon := time.Now().Add(margin); soon.After(r.cutoff(0)) {
		r.CyclesBefore = r.Network.Due(soon.Add(r.shift)) + 1
	}
	r.clock = clockFrom(r.cutoff(r.CyclesBefore))
}

// awaitZero waits for time 0. If that is a real cut-off it also waits until the council has made the
// cut, or the first rows could slip into a cycle before the record's first. Their wait still counts.
func (r *replay) awaitZero(ctx context.Context) error {
	if err := r.clock.waitFor(ctx, 0); err != nil || r.CyclesBefore == 0 {
		return err
	}
	for {
		cycle, err := r.members[0].Cycle(ctx, r.CyclesBefore)
		if err != nil || cycle.State != client.Open {
			return err
		}
		if err := idle.For(ctx, 2*time.Millisecond); err != nil {
			return err
		}
	}
}
