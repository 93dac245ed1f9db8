package audit_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// small is one cycle that settles, after a change of roster.
func small(t *testing.T) *story.World {
	w := story.New(t, func(g *protocol.Genesis) { g.Shards, g.CarryCycles = 2, 1 })
	w.Deposit("ada", "CASH", 1000)
	w.Deposit("bob", "GILT", 100)
	w.Enact(w.Successor(protocol.Council.Node(6)))
	w.Run()
	w.HandOver()
	w.Trade("ada", "bob", "GILT", 10, 100)
	w.Settle()
	return w
}

// eventful goes on from small with some of everything.
func eventful(t *testing.T) *story.World {
	w := small(t)
	w.Withdraw("ada", "CASH", 50)
	w.Place(w.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 25))
	drawn, released := w.Reserve("ada", "cyd", "CASH", 75), w.Reserve("bob", "cyd", "GILT", 5)
	w.Run()
	w.End(protocol.Draw, drawn)
	w.End(protocol.Release, released)
	w.Run()

	retried := w.Trade("ada", "bob", "GILT", 1, 10)
	w.Trade("ada", "bob", "BUND", 5, 50) // settles late
	w.Trade("dee", "bob", "OAT", 5, 50)  // is rejected
	cancelled := w.Trade("ada", "bob", "GILT", 2, 20)
	w.Submit(w.Obligation(cancelled.Cancellation()))
	w.Settle()
	w.Submit(retried)
	w.Deposit("bob", "BUND", 5)
	w.Enact(protocol.Admit{Member: "fay", Key: cast.Key("fay")})
	w.Expire()
	w.Run()

	w.Deposit("fay", "CASH", 30)
	w.Trade("fay", "bob", "GILT", 3, 30)
	// What bob signed before must still be verified by the key that he had then.
	w.Enact(protocol.ReplaceKey{Member: "bob", Key: cast.Key("bob again")})
	w.Run()
	w.Trade("ada", "cyd", "GILT", 1, 1) // stays open
	return w
}

// file returns an audit log as far as it has come, with a head signed by these signers or else by a quorum.
func file(t testing.TB, w *story.World, name auditlog.Name, signers ...int) []byte {
	head := w.AuditLogs[name].Head()
	signedHead := w.AttestIn(0, head.SignedHead(w.Net, name.Group), signers...) // The last authority's key is then a retired one.
	signedHead.Epoch = w.Net.Epoch()
	data := bytes.NewBuffer(auditlog.Header(w.Net, signedHead))
	must(t, w.AuditLogs[name].Copy(data, head.AuditRecords, w.Blob))
	return data.Bytes()
}

// An export is a world's audit logs in a folder.
type export struct {
	t       testing.TB
	dir     string
	network *protocol.Network
	// undivided leaves out the divided audit, for a test that runs thousands.
	undivided bool
	// world is the one whose audit logs these were.
	world *story.World
}

func exportOf(t testing.TB, w *story.World) export {
	network, err := protocol.NewNetwork(w.Net.Genesis) // It has yet to learn any roster.
	must(t, err)
	e := export{t: t, dir: t.TempDir(), network: network, world: w}
	for name := range w.AuditLogs {
		e.put(name, file(t, w, name))
	}
	return e
}

func (e export) put(name auditlog.Name, data []byte) {
	must(e.t, os.WriteFile(filepath.Join(e.dir, name.File()), data, 0o600))
}

// audit runs the audit on one host, and again with each shard on a host of its own. Both must report the same.
// So must the audits of a sound history that go on from one another's results.
func (e export) audit() *audit.Report {
	e.t.Helper()
	var divided *audit.Report
	if !e.undivided {
		divided = e.auditDivided()
	}
	a, err := audit.New(e.network, e.dir)
	must(e.t, err)
	report, err := a.Run(e.t.Context())
	must(e.t, err)
	if divided == nil {
		return report
	}
	if divided.Passed {
		story.Want(e.t, "shards that were audited elsewhere", len(divided.Figures.Elsewhere), e.network.Shards)
		divided.Figures.Elsewhere = nil
	}
	story.Want(e.t, "the report of the divided audit", divided, report)
	if report.Passed && e.isAsTold() {
		e.auditInSteps(report, 2)
	}
	return report
}

// host returns a folder with only some of the export's files, and a network that knows only what the export's does so far.
func (e export) host(names ...auditlog.Name) (*protocol.Network, string) {
	network, err := protocol.NewNetwork(e.network.Genesis)
	must(e.t, err)
	must(e.t, network.Learn(e.network.HandoversAfter(0)...))
	dir, err := os.MkdirTemp(e.dir, "host")
	must(e.t, err)
	for _, name := range names {
		if err := os.Link(filepath.Join(e.dir, name.File()), filepath.Join(dir, name.File())); !errors.Is(err, fs.ErrNotExist) {
			must(e.t, err)
		}
	}
	return network, dir
}

func (e export) reportOnShards(reports string) {
	for shard := range e.network.Shards {
		network, dir := e.host(auditlog.Shard(shard))
		a, err := audit.NewOfShards(network, dir, []int{shard})
		must(e.t, err)
		_, err = a.RunShards(e.t.Context(), reports, auditor)
		must(e.t, errors.Join(err, os.RemoveAll(dir)))
	}
}

func (e export) auditWith(network *protocol.Network, dir, reports string) (*audit.Report, error) {
	a, err := audit.New(network, dir)
	must(e.t, err)
	must(e.t, a.UseReports(reports, auditor))
	return a.Run(e.t.Context())
}

func (e export) auditDivided() *audit.Report {
	network, dir := e.host(auditlog.Council, auditlog.Ledger(protocol.TitleNet), auditlog.Ledger(protocol.ReserveLedger))
	e.reportOnShards(dir)
	report, err := e.auditWith(network, dir, dir)
	must(e.t, errors.Join(err, os.RemoveAll(dir)))
	return report
}

func (e export) fails(name auditlog.Name, words string) {
	e.t.Helper()
	if r := e.audit(); r.Passed || r.Finding.File != name.File() || !strings.Contains(r.String(), words) {
		e.t.Fatalf("want %q in %s, and got: %s", words, name.File(), r)
	}
}

// A mint is sent twice. Then a reservation is released and an attempt is aborted, and no later receipt has the accounts of either.
func TestAHistoryThatEndsWithAbortsPasses(t *testing.T) {
	w := story.New(t)
	mint := w.NewTransaction(protocol.Mint, "", "ada", "CASH", 1000)
	w.Place(mint)
	w.Place(mint)
	w.Deposit("bob", "GILT", 100)
	reserved := w.Reserve("ada", "cyd", "CASH", 75)
	w.Run()
	w.Trade("ada", "bob", "GILT", 10, 100)
	w.Cut()
	w.Expire()
	w.End(protocol.Release, reserved)
	w.Exchange()
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatal(report)
	}
	f := report.Figures
	story.Want(t, "commits, aborts and cash", []uint64{f.Commits, f.Aborts, uint64(f.Cash)}, []uint64{0, 1, 1000})
}

func TestASoundHistoryPasses(t *testing.T) {
	report := exportOf(t, eventful(t)).audit()
	if !report.Passed {
		t.Fatal(report)
	}
	got := *report.Figures
	got.LastCommit, got.Attestations, got.Aborts = protocol.Key{}, 0, min(got.Aborts, 1)
	story.Want(t, "figures", got, audit.Figures{
		Cycles: 5, Commits: 5, Aborts: 1, Legs: 16, Saved: 7, Settled: 4, Rejected: 2, Open: 1,
		Transactions: 6, Reservations: 2, Cash: 980, Amendments: 3, Handovers: 1, Signatures: 18,
	})
}

func TestEachPartOfAShapedTradeIsAudited(t *testing.T) {
	w := small(t)
	shaped := w.Reshape(w.NewTrade("ada", "bob", "GILT", 50, 1500), 3) // Ada has 900, which is enough for the first part alone.
	w.Submit(shaped, w.Reshape(shaped, 0))
	w.Settle()
	w.Submit(w.Obligation(shaped.Cancellation()))
	w.Settle()
	report := exportOf(t, w).audit()
	if !report.Passed {
		t.Fatal(report)
	}
	f := report.Figures
	if f.Saved != 4 || f.Open != 0 || f.Settled < 2 || f.Rejected < 1 {
		t.Errorf("the figures are %+v", f)
	}
}

func TestWhatWaitedForALockIsAudited(t *testing.T) {
	w := small(t)
	w.Trade("ada", "bob", "GILT", 10, 800)
	w.Trade("bob", "ada", "GILT", 10, 800)
	w.Trade("ada", "bob", "GILT", 1, 850)
	w.Withdraw("ada", "CASH", 100)
	w.Cut()
	w.Exchange()
	w.Instruct(protocol.ReserveLedger) // All of Ada's 800 is cover.
	story.Want(t, "a withdrawal", w.Withdraw("ada", "CASH", 30), protocol.WaitingForLock)
	w.Reserve("ada", "cyd", "CASH", 5)
	w.Run()

	w.Trade("ada", "bob", "GILT", 1, 700)
	w.Cut()
	w.Instruct(protocol.ReserveLedger)
	for w.Withdraw("ada", "CASH", 10) != protocol.WaitingForLock {
		w.Exchange()
		w.Instruct(protocol.ReserveLedger)
	}
	w.Expire() // This abort travels alone, and lets that withdrawal through.
	w.Run()
	if report := exportOf(t, w).audit(); !report.Passed || report.Figures.Reservations != 1 {
		t.Fatal(report)
	}
}

func TestACancellationIsAuditedWhenCyclesOverlap(t *testing.T) {
	w := small(t)
	cancelled := w.Trade("ada", "bob", "GILT", 2, 20)
	w.Submit(w.Obligation(cancelled.Cancellation()))
	w.Cut()
	w.Settle()
	if report := exportOf(t, w).audit(); !report.Passed {
		t.Fatal(report)
	}
}

func TestAnEmptyHistoryPasses(t *testing.T) {
	if report := exportOf(t, story.New(t)).audit(); !report.Passed {
		t.Fatal(report)
	}
}

func TestEveryChangedByteAndEveryTruncationFails(t *testing.T) {
	w := small(t)
	for name := range w.AuditLogs {
		whole := file(t, w, name)
		e := exportOf(t, w)
		t.Run(name.File(), func(t *testing.T) {
			t.Parallel()
			e.t, e.undivided = t, true
			for at := range whole {
				changed := slices.Clone(whole)
				changed[at] ^= 1 // This turns an epoch or a signer into its neighbour, which is the hardest to notice.
				for _, data := range [][]byte{changed, whole[:at]} {
					e.put(name, data)
					e.fails(name, "")
				}
			}
			e.undivided = false
			e.put(name, append(whole, 0))
			e.fails(name, "more after the last audit record")
			if e.put(name, whole); !e.audit().Passed {
				t.Error("the history does not pass when it is whole")
			}
		})
	}
}

func TestAnExportMustBeWholeAndHaveSignedHeads(t *testing.T) {
	reserve := auditlog.Ledger(protocol.ReserveLedger)
	for name, spoil := range map[string]func(*testing.T, *story.World){
		"four signatures": func(t *testing.T, w *story.World) {
			e := exportOf(t, w)
			e.put(auditlog.Council, file(t, w, auditlog.Council, 0, 1, 2, 3))
			e.fails(auditlog.Council, "too few")
		},
		"a retired key": func(t *testing.T, w *story.World) {
			e := exportOf(t, w)
			e.put(auditlog.Council, file(t, w, auditlog.Council, 0, 1, 2, 3, 6))
			e.fails(auditlog.Council, "signed head does not hold")
		},
		"a retired roster": func(t *testing.T, w *story.World) {
			e, head := exportOf(t, w), w.AuditLogs[auditlog.Council].Head()
			data := bytes.NewBuffer(auditlog.Header(w.Net, w.AttestIn(0, head.SignedHead(w.Net, protocol.Council), 0, 1, 2, 3, 6)))
			must(t, w.AuditLogs[auditlog.Council].Copy(data, head.AuditRecords, w.Blob))
			e.put(auditlog.Council, data.Bytes())
			e.fails(auditlog.Council, "had retired")
		},
		"a missing shard": func(t *testing.T, w *story.World) {
			e := exportOf(t, w)
			must(t, os.Remove(filepath.Join(e.dir, auditlog.Shard(1).File())))
			e.fails(auditlog.Shard(1), "missing")
		},
		"one shard for another": func(t *testing.T, w *story.World) {
			e := exportOf(t, w)
			e.put(auditlog.Shard(1), file(t, w, auditlog.Shard(0)))
			e.fails(auditlog.Shard(1), "audit record 1")
		},
		"an older export of a shard": func(t *testing.T, w *story.World) {
			older := file(t, w, auditlog.Shard(0))
			w.Settle()
			e := exportOf(t, w)
			e.put(auditlog.Shard(0), older)
			e.fails(auditlog.Council, "cycle 3: shard-0.tape ends before")
		},
		"an older export of a ledger": func(t *testing.T, w *story.World) {
			older := file(t, w, reserve)
			w.Settle()
			e := exportOf(t, w)
			e.put(reserve, older)
			e.fails(auditlog.Council, "cycle 3: reserve.tape ends before")
		},
		"another genesis": func(t *testing.T, w *story.World) {
			e := exportOf(t, w)
			e.network = cast.New(func(g *protocol.Genesis) { g.Shards = 2 }).Net
			e.fails(auditlog.Shard(0), "it is of genesis")
		},
	} {
		t.Run(name, func(t *testing.T) { spoil(t, small(t)) })
	}
}

func TestLedgersMayRunOnPastTheCouncilsEnd(t *testing.T) {
	w := small(t)
	older := file(t, w, auditlog.Council)
	w.Trade("ada", "bob", "GILT", 1, 10)
	w.Settle()
	e := exportOf(t, w)
	e.put(auditlog.Council, older)
	if r := e.audit(); !r.Passed || r.Figures.Cycles != 2 || r.Figures.Beyond != 4 || r.Figures.Open != 1 {
		t.Fatal(r)
	}
}

// In each of these a whole quorum has lied, so every hash and every signed head is in order.
func TestWhatAQuorumShouldNotHaveSignedIsNamed(t *testing.T) {
	cash, reserve := protocol.ReserveLedger, auditlog.Ledger(protocol.ReserveLedger)
	t.Run("an obligation that its buyer never signed", func(t *testing.T) {
		w := small(t)
		o := w.NewTrade("ada", "bob", "GILT", 1, 500)
		o.BuyerSignature = o.SellerSignature
		w.Block(protocol.Council, w.BatchOf(1, o))
		w.Settle()
		exportOf(t, w).fails(auditlog.Shard(w.Net.Shard(&o.Identity)), `cycle 3: five authorities vouched for trade "`+o.TradeID)
	})
	t.Run("a receipt for money that is not there", func(t *testing.T) {
		w := small(t)
		w.CheckBalances()
		w.Instruct(cash)
		made := protocol.Report{Changed: []protocol.Leg{{Account: w.Account("eve", "CASH"), Amount: 1e6}}}
		w.Block(protocol.Council, w.Entry(cast.Receipt(cash, w.Ledgers[cash].Taken(), made)))
		exportOf(t, w).fails(auditlog.Council, "is not what follows from reserve.tape")
	})
	t.Run("legs that are not the netting of the obligations", func(t *testing.T) {
		w := small(t)
		w.Trade("ada", "bob", "GILT", 1, 10)
		w.Cut()
		part := protocol.Part{Legs: []protocol.Leg{{Account: w.Account("ada", "CASH"), Amount: -10}, {Account: w.Account("eve", "CASH"), Amount: 10}}}
		lock := protocol.Lock{Proposal: w.Council.Cycle(3).Attempts[0].Proposal, Part: part}
		lock.Proposal.Cash = part.Root()
		commit := protocol.Certificate{Digest: w.Net.ProposalDigest(&lock.Proposal), Verdict: protocol.Commit}
		w.Block(cash, w.Entry(cast.Instruction(cash, w.Ledgers[cash].Taken()+1, lock, commit)))
		w.Holds("eve", "CASH", 10, 0)
		exportOf(t, w).fails(reserve, "is not what follows from council.tape")
	})
	t.Run("a commit of what was never locked", func(t *testing.T) {
		w := small(t)
		commit := cast.Instruction(cash, w.Ledgers[cash].Taken()+1, protocol.Certificate{Verdict: protocol.Commit})
		w.AuditLogs[reserve].Record(1000, 1, []machine.Entry{{Attestation: w.Attest(commit.Claim), Items: commit.Items}}, nil)
		exportOf(t, w).fails(reserve, "has not locked")
	})
	t.Run("a cut with four signatures", func(t *testing.T) {
		w := small(t)
		w.AuditLogs[auditlog.Council].Record(1000, 1, []machine.Entry{{Attestation: w.Attest(w.Net.ClockVote(protocol.Cut, 3, 0), 0, 1, 2, 3)}}, nil)
		exportOf(t, w).fails(auditlog.Council, "lacks a quorum")
	})
}

// A rehearsal may have the same name and keys, but its signatures are for another network id.
func TestAnAuditLogCannotBeRelabelledForAnotherGenesis(t *testing.T) {
	w := story.New(t)
	w.Deposit("ada", "CASH", 1000)
	w.Deposit("bob", "GILT", 100)
	w.Trade("ada", "bob", "GILT", 10, 100)
	w.Settle()
	e, other := exportOf(t, w), w.Net.Genesis
	other.TradeDays++
	var err error
	e.network, err = protocol.NewNetwork(other)
	must(t, err)
	for name := range w.AuditLogs {
		e.put(name, bytes.Replace(file(t, w, name), w.Net.ID[:], e.network.ID[:], 1))
	}
	e.fails(auditlog.Shard(0), "its signed head does not hold")
}

// Both histories are valid, and have as many audit records. Only the signed head's chain tells which of them took place.
func TestAnAnchorDoesNotVouchForAnotherHistory(t *testing.T) {
	history := func(quantity uint64) *story.World {
		w := story.New(t)
		w.Deposit("ada", "CASH", 1000)
		w.Deposit("bob", "GILT", 100)
		w.Trade("ada", "bob", "GILT", quantity, 100)
		w.Settle()
		return w
	}
	// auditRecordsAt returns where the audit records of a file begin, which is after its title, the network's id and the signed head.
	auditRecordsAt := func(data []byte) int {
		const signedHeadAt = len("korvane tape 1\n") + len(protocol.Hash{})
		return signedHeadAt + 4 + int(binary.BigEndian.Uint32(data[signedHeadAt:]))
	}
	genuine, forged := history(10), history(11)
	e := exportOf(t, forged)
	for name := range forged.AuditLogs {
		withSignedHead, auditRecords := file(t, genuine, name), file(t, forged, name)
		e.put(name, slices.Concat(withSignedHead[:auditRecordsAt(withSignedHead)], auditRecords[auditRecordsAt(auditRecords):]))
	}
	e.fails(auditlog.Shard(0), "not those that the signed head vouches for")
}

// Three retired keys and two Byzantine authorities could sign the signed head of any history at all.
func TestASignedHeadByRetiredKeysFails(t *testing.T) {
	w := story.New(t)
	w.Settle()
	old := exportOf(t, w)
	for seat := range protocol.NodeID(3) {
		w.Enact(w.Successor(seat))
		w.Run()
		w.HandOver()
	}
	must(t, old.network.Learn(w.Net.HandoversAfter(0)...))
	old.fails(auditlog.Shard(0), "retired keys could have forged it")
}

func TestAnExportOutlastsItsSignersIfTheNetworkHasIt(t *testing.T) {
	w := story.New(t)
	w.Settle()
	old := exportOf(t, w)
	for seat := range protocol.NodeID(3) {
		w.Enact(w.Successor(seat))
		w.Run()
		w.HandOver()
	}
	must(t, old.network.Learn(w.Net.HandoversAfter(0)...))
	for _, forged := range []auditlog.Name{{}, auditlog.Council, auditlog.Shard(w.Net.Shards - 1)} {
		a, err := audit.New(old.network, old.dir)
		must(t, err)
		a.Confirm = func(_ context.Context, end protocol.Claim, shard *uint32) error {
			name := auditlog.Council
			if shard != nil {
				name = auditlog.Shard(int(*shard))
			}
			if head, _ := w.AuditLogs[name].HeadAt(end.Number); name == forged || head.SignedHead(w.Net, protocol.Council) != end {
				return errors.New("they do not have it")
			}
			return nil
		}
		report, err := a.Run(t.Context())
		must(t, err)
		story.Want(t, fmt.Sprint("it passes if they lack ", forged), report.Passed, forged == auditlog.Name{})
	}
}
