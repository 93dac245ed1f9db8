//go:build long

package faults

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

// A freezer runs a network with one cycle a day, and notes what it says.
type freezer struct {
	*story
	open        uint64 // the cycle
	history     string
	trades      []protocol.Obligation
	checkpoints map[string]map[uint64]protocol.Key // the hash of each file, by audit log and height
	proven      map[string]protocol.ProvenOutcome
}

var payer, deliverer = outsider(1), outsider(2)

// The nodes are the release's in all but their clocks, which must be moved for days to be archived.
func TestFreezeNetwork(t *testing.T) {
	g := protocol.DefaultGenesis("frozen")
	g.CycleMS, g.TradeDays, g.CarryCycles, g.Shards, g.DeadlineMS = day.Milliseconds(), 5, 1, 2, 3000
	g.Venues = []protocol.VenueInfo{{Name: "XAMS", Limit: 1000}}
	o := localnet.Options{Binary: harness.Build(t, clockshift.Program), WorkersAt: map[protocol.NodeID]int{0: 2, 1: 1, 6: 2}}
	tellQuietlyWith(t, g, o, 0, func(s *story) {
		f := &freezer{
			story: s, open: 1, history: filepath.Join(os.Getenv("FREEZE_INTO"), "histories", "network"),
			checkpoints: map[string]map[uint64]protocol.Key{}, proven: map[string]protocol.ProvenOutcome{},
		}
		s.must(os.MkdirAll(f.history, 0o700))
		f.live()
		f.export()
		f.crash(filepath.Join(os.Getenv("FREEZE_INTO"), "folders"))
	})
}

func (f *freezer) live() {
	f.post(protocol.Mint, protocol.CashName, payer, 100_000)
	f.post(protocol.Mint, "GILT", deliverer, 1000)
	f.post(protocol.Burn, protocol.CashName, payer, 5)
	transfer := protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Transfer, ID: "transfer", From: payer, Postings: []protocol.Posting{{Member: deliverer, Asset: protocol.CashName, Amount: 7}}}
	f.must(f.as(payer).SignTransaction(&transfer))
	_, err := f.as(payer).SubmitTransactions(f.ctx, transfer.Ledger, transfer)
	f.must(err)
	for _, member := range []string{payer, deliverer} {
		_, err := f.as(member).SetMandate(f.ctx, "XAMS", protocol.Limits{Cash: protocol.NoLimit, Face: protocol.NoLimit})
		f.must(err)
	}
	f.business("first")
	f.reserve(protocol.Margin, "drawn", "")
	f.reserve(protocol.Guarantee, "released", "")
	f.nextDay()
	f.reserve(protocol.Draw, "draw", "drawn")
	f.reserve(protocol.Release, "release", "released")
	f.nextDay()
	early := f.prove(f.trades[0], "before-handovers")
	f.handOver(authorities[6])
	renewed, err := f.as(payer).Renew(f.ctx, early)
	f.must(err)
	f.keep("renewed", renewed)
	f.handOver(titleNet[3])

	f.save("overdue", 10, nil)
	f.kill(reserve...)
	f.cutOff()
	f.await("an abort at the deadline", func() bool {
		cycle, err := f.as(payer).Cycle(f.ctx, f.open-1)
		f.must(err)
		return slices.ContainsFunc(cycle.Attempts, func(a client.Attempt) bool { return a.Cause == "deadline" })
	})
	f.start(reserve...)
	f.awaitSettled()
	f.enact(protocol.SetCarry{Cycles: 2}, protocol.List{ISIN: "DE0001102580", FaceValue: 100}, protocol.Suspend{Member: outsider(5)})
	f.nextDay()
	for f.open < 17 {
		f.nextDay()
	}
	f.await("history to move to every archive folder", func() bool {
		return !slices.ContainsFunc(everyone, func(id protocol.NodeID) bool { return len(f.files(id, "archive/segments/*")) == 0 })
	})

	for _, o := range f.business("last") {
		defer f.prove(o, o.TradeID)
	}
	f.nextDay()
	f.nextDay()
	f.save("carried", 1_000_000, nil)
	f.nextDay()
}

// business sends every kind of row, and returns the trades that end within three cycles.
func (f *freezer) business(name string) []protocol.Obligation {
	ending := []protocol.Obligation{
		f.save(name+"-plain", 10, nil),
		f.save(name+"-short", 1_000_000, nil),
		f.save(name+"-shaped", 40, func(o *protocol.Obligation) { o.Quantity, o.Shape = 8, 4 }),
		f.save(name+"-venue", 10, func(o *protocol.Obligation) { o.Venue = "XAMS" }),
		f.save(name+"-cancelled", 10, nil),
		f.save(name+"-requested", 10, nil),
		f.save(name+"-urgent", 10, nil),
		f.terms(name+"-matched", 10),
		f.save(name+"-free", 0, func(o *protocol.Obligation) { o.Kind = protocol.FreeDelivery }),
	}
	cancellation := ending[4].Cancellation()
	f.sign(&cancellation)
	_, err := f.as(payer).Cancel(f.ctx, cancellation)
	f.must(err)
	for _, member := range []string{payer, deliverer} {
		_, err = f.as(member).RequestCancellation(f.ctx, ending[5].Identity)
		f.must(err)
		_, err = f.as(member).SendSides(f.ctx, ending[7].AsSide(0, "ours"))
		f.must(err)
	}
	f.sign(&ending[7])
	f.trades = append(f.trades, ending[7])
	_, err = f.as(payer).SetUrgent(f.ctx, true, ending[6].Identity)
	f.must(err)

	today := f.Network.Day(f.open)
	f.save(name+"-due", 10, func(o *protocol.Obligation) { o.SettlementDate = today.AddDays(3) })
	f.save(name+"-waiting", 10, func(o *protocol.Obligation) { o.SettlementDate = today.AddDays(6) })
	f.save(name+"-repo", 10, func(o *protocol.Obligation) {
		o.CloseMS, o.CloseCash = uint64(today.AddDays(6).Midnight().UnixMilli()), 10
	})
	held := f.save(name+"-held", 10, func(o *protocol.Obligation) { o.MayHold, o.LastDay = true, today.AddDays(6) })
	_, err = f.as(deliverer).Hold(f.ctx, held.Identity)
	f.must(err)
	for _, id := range []string{"-unmatched", "-withdrawn"} {
		o := f.terms(name+id, 10)
		o.SettlementDate = today.AddDays(6)
		side := o.AsSide(protocol.BuyerParty, "ours")
		_, err = f.as(payer).SendSides(f.ctx, side)
		f.must(err)
		if id == "-withdrawn" {
			_, err = f.as(payer).WithdrawSides(f.ctx, side.SideID())
			f.must(err)
		}
	}
	f.reserve(protocol.Margin, name+"-margin", "")
	return ending
}

func (f *freezer) terms(id string, cash uint64) protocol.Obligation {
	return protocol.Obligation{
		Identity: protocol.Identity{TradeDate: f.Network.Day(f.open), Buyer: payer, Seller: deliverer, TradeID: id},
		Terms:    protocol.Terms{ISIN: "GILT", Quantity: 1, Cash: cash},
	}
}

func (f *freezer) sign(o *protocol.Obligation) {
	f.must(f.as(payer).SignObligation(o))
	f.must(f.as(deliverer).SignObligation(o))
}

func (f *freezer) save(id string, cash uint64, edit func(*protocol.Obligation)) protocol.Obligation {
	o, sender := f.terms(id, cash), f.as(payer)
	if edit != nil {
		edit(&o)
	}
	if o.FromVenue() {
		key, err := config.ReadKey(f.Local.VenueKeyPath(o.Venue))
		f.must(err)
		sender = f.client.As(o.Venue, key)
	} else {
		f.sign(&o)
	}
	answers, err := sender.Submit(f.ctx, o)
	if f.must(err); !answers[0].Saved() {
		f.failf("%s is answered %+v", id, answers[0])
	}
	f.trades = append(f.trades, o)
	return o
}

func (f *freezer) post(kind protocol.TransactionKind, asset, member string, amount uint64) {
	number, _ := f.Network.Asset(asset)
	if r := f.issue(protocol.Transaction{Ledger: number.Ledger(), Kind: kind, ID: fmt.Sprint(amount), Postings: []protocol.Posting{{Member: member, Asset: asset, Amount: amount}}}); !r.Applied() {
		f.failf("a posting is answered %+v", r)
	}
}

func (f *freezer) reserve(action protocol.Action, id, ends string) {
	q := protocol.Request{Action: action, ID: id, Member: payer, Beneficiary: deliverer, Asset: protocol.CashName, Amount: 100, Reservation: ends}
	signer := f.as(q.Signer())
	f.must(signer.SignRequest(&q))
	results, err := signer.Reserve(f.ctx, q)
	if f.must(err); !results[0].Applied() {
		f.failf("%s is answered %+v", id, results[0])
	}
}

func (f *freezer) offset() time.Duration { return time.Duration(f.open-1) * day }

func (f *freezer) enact(changes ...protocol.Change) {
	m := protocol.Motion{Lapses: time.Now().Add(f.offset() + 3*day).UnixMilli(), Changes: changes}
	f.must(f.Local.Approve(f.ctx, f.client, m, 0, 1, 2, 3, 4))
}

func (f *freezer) handOver(id protocol.NodeID) {
	successor, err := f.Local.Nominate(id)
	f.must(err)
	f.must(successor.Start())
	f.enact(successor.Change)
	f.cutOff()
	f.must(successor.Seat(f.ctx, f.client))
	f.awaitReady(everyone...)
	f.awaitSettled()
}

func (f *freezer) cutOff() {
	f.open++
	f.passTime(f.offset())
}

func (f *freezer) nextDay() {
	f.cutOff()
	f.awaitSettled()
}

func (f *freezer) awaitSettled() {
	f.await("the cycle to settle", func() bool {
		return !slices.ContainsFunc(f.infos(everyone), func(info client.Info) bool { return info.SettledCycle < f.open-1 })
	})
	f.must(f.client.Refresh(f.ctx))
	f.sleep(1500 * time.Millisecond) // Checkpoints are saved at leisure.
	f.noteCheckpoints()
}

// noteCheckpoints reads every node's, since each keeps only its last few.
func (f *freezer) noteCheckpoints() {
	for _, id := range everyone {
		for _, name := range auditlog.Names(f.Network, id.Group()) {
			if f.checkpoints[name.File()] == nil {
				f.checkpoints[name.File()] = map[uint64]protocol.Key{}
			}
			for _, path := range f.files(id, name.StateMachine+"/checkpoints/*[0-9]") {
				height, err := strconv.ParseUint(filepath.Base(path), 10, 64)
				f.must(err)
				if data, err := os.ReadFile(path); err == nil {
					f.checkpoints[name.File()][height] = sha256.Sum256(data)
				}
			}
		}
	}
}

func (f *freezer) prove(o protocol.Obligation, name string) *protocol.OutcomeProof {
	proof, err := f.as(payer).ProvePart(f.ctx, o.Identity, o.Shape)
	f.must(err)
	f.keep(name, proof)
	return proof
}

func (f *freezer) keep(name string, proof *protocol.OutcomeProof) {
	outcome, err := f.Network.VerifyOutcome(proof)
	f.must(err)
	f.proven[name+".proof"] = outcome
	f.must(os.WriteFile(filepath.Join(f.history, name+".proof"), proof.Encode(), 0o600))
}

func (f *freezer) write(dir, file string, value any) {
	text, err := json.MarshalIndent(value, "", " ")
	f.must(err)
	f.must(os.WriteFile(filepath.Join(dir, file), text, 0o600))
}

func (f *freezer) export() {
	f.must(audit.Export(f.ctx, f.client, f.history, audit.AllParts(f.Local.GenesisPath()), hung, nil))
	genesis, err := os.ReadFile(f.Local.GenesisPath())
	f.must(err)
	f.must(os.WriteFile(filepath.Join(f.history, "genesis.json"), genesis, 0o600))
	a, err := audit.New(f.genesis(), f.history)
	f.must(err)
	report, err := a.Run(f.ctx)
	if f.must(err); !report.Passed || report.Figures.Amendments != 3 {
		f.failf("%v", report)
	}
	f.write(f.history, "report.json", report)
	f.write(f.history, "checkpoints.json", f.checkpoints)
	f.write(f.history, "proofs.json", f.proven)
}

// crash kills everything while TitleNet holds a lock that has no verdict, and copies the folders. The release then goes
// on from there, and what it answers is what later ones must.
func (f *freezer) crash(dir string) {
	f.save("locked", 10, nil)
	f.kill(reserve...)
	f.cutOff()
	f.await("TitleNet to lock", func() bool {
		held, err := f.as(deliverer).LedgerPositions(f.ctx, protocol.TitleNet, client.Query{})
		f.must(err)
		return held.Of("GILT").Locked > 0
	})
	f.kill(everyone...)
	stopped := time.Now().Add(f.offset())
	f.must(os.CopyFS(dir, os.DirFS(filepath.Dir(f.Local.GenesisPath()))))
	for _, pattern := range []string{"*/node.log", "*/node.toml"} { // They name this host's paths and ports.
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, path := range paths {
			f.must(os.Remove(path))
		}
	}

	f.start(everyone...)
	f.awaitSettled()
	var identities []protocol.Identity
	for _, o := range f.trades {
		identities = append(identities, o.Identity)
	}
	statuses, err := f.as(payer).Status(f.ctx, identities...)
	f.must(err)
	positions := map[string][]client.Position{}
	for _, member := range []string{payer, deliverer} {
		held, err := f.as(member).Positions(f.ctx, client.Query{})
		f.must(err)
		positions[member] = slices.Concat(held.Cash.Positions, held.Bonds.Positions)
	}
	var unmatched []protocol.SideID
	for side, err := range f.as(payer).UnmatchedSides(f.ctx, client.SideQuery{}) {
		f.must(err)
		unmatched = append(unmatched, side.SideID)
	}
	f.write(dir, "afterwards.json", map[string]any{
		"Stopped": stopped, "Cycle": f.open - 1, "Trades": identities, "Statuses": statuses, "Positions": positions, "Unmatched": unmatched,
	})
}
