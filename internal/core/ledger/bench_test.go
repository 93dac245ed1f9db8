package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// A market is TitleNet with many accounts, and a cycle's legs among them.
type market struct {
	*cast.Cast
	*ledger.Ledger
	legs     []protocol.Leg
	previous protocol.Hash
	minting  time.Duration
}

// newMarket mints each security to so many holders, of whom so many then trade it.
func newMarket(members, securities, holders, traders int) *market {
	m := &market{Cast: cast.Sized(members, securities)}
	m.Ledger = ledger.New(m.Net, titleNet, machine.Memory{})
	random := rand.New(rand.NewPCG(1, 2))
	var postings []protocol.Posting
	for asset := protocol.Asset(1); int(asset) <= securities; asset++ {
		// A few members hold nearly every security, and most hold few.
		chosen := map[protocol.Member]bool{}
		var holding []protocol.Member
		for len(holding) < holders {
			if member := protocol.Member(random.Float64() * random.Float64() * float64(members)); !chosen[member] {
				chosen[member], holding = true, append(holding, member)
				postings = append(postings, protocol.Posting{Member: m.Net.Members[member].Name, Asset: m.Net.AssetName(asset), Amount: 1 << 40})
			}
		}
		slices.Sort(holding[:traders])
		for i, member := range holding[:traders] {
			m.legs = append(m.legs, protocol.Leg{Account: protocol.AccountOf(member, asset), Amount: int64(i%2*2-1) * int64(1000+i/2*50_000)})
		}
		if len(postings)+holders > protocol.MaxPostings || int(asset) == securities {
			mint := m.Transaction(protocol.Transaction{Ledger: titleNet, Kind: protocol.Mint, ID: fmt.Sprint(asset), Postings: postings})
			m.Net.CheckTransactions(titleNet, []protocol.Transaction{mint}) // as the API has, by the time that it is ordered
			entry := machine.Entry{Items: [][]byte{mint.Append(nil)}}
			m.minting += timed(func() { m.Apply(m.Version()+1, []machine.Entry{entry}) })
			postings = postings[:0]
		}
	}
	return m
}

func timed(work func()) time.Duration {
	start := time.Now()
	work()
	return time.Since(start)
}

func (m *market) instruct(step protocol.Step) time.Duration {
	b := cast.Instruction(titleNet, m.Taken()+1, step)
	entry := machine.Entry{Attestation: protocol.Attestation{Claim: b.Claim}, Items: b.Items}
	return timed(func() { m.Apply(m.Version()+1, []machine.Entry{entry}) })
}

func (m *market) propose() protocol.Lock {
	part := protocol.Part{Legs: m.legs}
	return protocol.Lock{Proposal: protocol.Proposal{Cycle: m.Settled() + 1, Attempt: 1, Previous: m.previous, Bonds: part.Root()}, Part: part}
}

// settle locks and commits the legs once more. The journal is written after members have been told.
func (m *market) settle() (lock, commit time.Duration) {
	defer m.File()
	step := m.propose()
	m.previous = m.Net.ProposalDigest(&step.Proposal)
	return m.instruct(step), m.instruct(protocol.Certificate{Digest: m.previous, Verdict: protocol.Commit})
}

// BenchmarkStagedLock sends all the legs ahead, and then a lock that changes those of one security in 50.
func BenchmarkStagedLock(b *testing.B) {
	m := newMarket(6000, 100_000, 100, 30)
	draft := protocol.Part{Legs: m.legs}
	part := protocol.Part{Staged: draft.Root(), Legs: slices.DeleteFunc(slices.Clone(m.legs), func(l protocol.Leg) bool { return l.Account.Asset()%50 != 0 })}
	took := map[string]time.Duration{}
	for b.Loop() {
		p := protocol.Proposal{Cycle: m.Settled() + 1, Attempt: 1, Previous: m.previous, Bonds: part.Root()}
		m.previous = m.Net.ProposalDigest(&p)
		took["stage"] += m.instruct(protocol.Stage{Part: draft})
		took["lock"] += m.instruct(protocol.Lock{Proposal: p, Part: part})
		took["commit"] += m.instruct(protocol.Certificate{Digest: m.previous, Verdict: protocol.Commit})
		took["file"] += timed(m.File)
	}
	for name, sum := range took {
		b.ReportMetric(sum.Seconds()*1000/float64(b.N), name+"-ms")
	}
}

// BenchmarkLedger times all that a replica does under the lock that reads need, and its checkpoint.
func BenchmarkLedger(b *testing.B) {
	for _, size := range []struct {
		name                                  string
		members, securities, holders, traders int
	}{{"12000 legs", 600, 2000, 50, 6}, {"3 million legs", 6000, 100_000, 100, 30}} {
		b.Run(size.name, func(b *testing.B) {
			m := newMarket(size.members, size.securities, size.holders, size.traders)
			var first time.Duration
			for range (size.securities*size.holders-1)/protocol.PageAccounts + 1 {
				first += m.instruct(protocol.Inquiry{Changed: protocol.PageAccounts})
			}
			var lock, commit, read time.Duration
			for b.Loop() {
				before := m.Version()
				l, c := m.settle()
				lock, commit = lock+l, commit+c
				read += timed(func() { m.Positions(protocol.Member(size.members/2), before) })
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			var snapshot []byte
			n := time.Duration(b.N)
			for name, took := range map[string]time.Duration{
				"mint": m.minting, "receipt": first, "lock": lock / n, "commit": commit / n, "read": read / n,
				"snapshot": timed(func() { snapshot = m.Snapshot() }),
				"restore": timed(func() {
					if err := m.Restore(snapshot); err != nil || m.Settled() != uint64(b.N) {
						b.Fatal(err, m.Settled())
					}
				}),
			} {
				b.ReportMetric(took.Seconds()*1000, name+"-ms")
			}
			b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MB")
		})
	}
}

// BenchmarkLockAfterARush sends all the legs ahead, and then a lock that changes a third of them. It is prepared while it would be stored and ordered.
func BenchmarkLockAfterARush(b *testing.B) {
	m := newMarket(6000, 100_000, 100, 30)
	draft := protocol.Part{Legs: m.legs}
	part := protocol.Part{Staged: draft.Root(), Legs: slices.DeleteFunc(slices.Clone(m.legs), func(l protocol.Leg) bool { return l.Account.Asset()%3 != 0 })}
	var prepare, lock []time.Duration
	for b.Loop() {
		p := protocol.Proposal{Cycle: m.Settled() + 1, Attempt: 1, Previous: m.previous, Bonds: part.Root()}
		m.previous = m.Net.ProposalDigest(&p)
		m.instruct(protocol.Stage{Part: draft})
		instruction := cast.Instruction(titleNet, m.Taken()+1, protocol.Lock{Proposal: p, Part: part})
		entry := machine.Entry{Attestation: protocol.Attestation{Claim: instruction.Claim}, Items: instruction.Items}
		prepare = append(prepare, timed(func() { entry.Prepared = ledger.Prepare(m.Net, titleNet, entry.Items) }))
		lock = append(lock, timed(func() { m.Apply(m.Version()+1, []machine.Entry{entry}) }))
		m.instruct(protocol.Certificate{Digest: m.previous, Verdict: protocol.Commit})
		m.File()
	}
	for name, took := range map[string][]time.Duration{"prepare-ms": prepare, "lock-ms": lock} {
		slices.Sort(took)
		b.ReportMetric(took[len(took)/2].Seconds()*1000, name)
	}
}
