package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestTransfersOverTheQuotaWaitForTheNextCycle(t *testing.T) {
	for name, renew := range map[string]func(*story.World){
		"a commit": (*story.World).Settle,
		"a balance check in a halt": func(w *story.World) {
			w.Enact(protocol.Halt{})
			for range 2 {
				w.Run()
				w.CheckBalances()
				w.Cut()
			}
			w.Run()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := story.New(t)
			w.Deposit("ada", cash, 1)
			postings := slices.Repeat([]protocol.Posting{{Member: "ada", Asset: cash, Amount: 1}}, protocol.MaxPostings-protocol.TransactionWeight)
			for i := range protocol.TransferQuota / protocol.MaxPostings {
				refused := w.Transaction(protocol.Transaction{Ledger: reserve, Kind: protocol.Transfer, ID: fmt.Sprint(i), From: "eve", Postings: postings})
				story.Want(t, "an unfunded transfer", w.Place(refused), protocol.Shortfall)
			}
			story.Want(t, "another member's transfer", w.Place(w.NewTransaction(protocol.Transfer, "ada", "eve", cash, 1)), protocol.OK)

			records := w.Records[w.Ledgers[reserve]].(machine.Memory)
			before, over := len(records), w.NewTransaction(protocol.Transfer, "eve", "ada", cash, 1)
			w.Block(reserve, cast.FromMembers(over))
			story.Want(t, "records", len(records), before)
			w.Holds("eve", cash, 1, 0)

			renew(w)
			story.Want(t, "the same transfer in the next cycle", w.Place(over), protocol.OK)
		})
	}
}

func TestAnIssuerOverItsQuotaWaitsForTheNextCycle(t *testing.T) {
	w := story.New(t)
	w.Ledgers[reserve].SetIssuerQuota(2 * (protocol.TransactionWeight + 1))
	w.Deposit("ada", cash, 1)
	w.Deposit("ada", cash, 1)

	over := w.NewTransaction(protocol.Mint, "", "ada", cash, 1)
	w.Block(reserve, cast.FromMembers(over))
	w.Holds("ada", cash, 2, 0)
	story.Want(t, "a member's transfer", w.Place(w.NewTransaction(protocol.Transfer, "ada", "eve", cash, 1)), protocol.OK)

	w.Settle()
	story.Want(t, "the same mint in the next cycle", w.Place(over), protocol.OK)
}

// transferEach has the first member pay one unit of its one security to a range of members.
func transferEach(c *cast.Cast, l *ledger.Ledger, kind protocol.TransactionKind, first, end int) (ledger.Answer, bool) {
	o := protocol.Transaction{Ledger: titleNet, Kind: kind, ID: fmt.Sprint(l.Version())}
	amount := uint64(1 << 20)
	if kind == protocol.Transfer {
		o.From = c.Net.Members[0].Name
		amount = 1
	}
	for _, m := range c.Net.Members[first:end] {
		o.Postings = append(o.Postings, protocol.Posting{Member: m.Name, Asset: c.Net.Securities[0], Amount: amount})
	}
	o = c.Transaction(o)
	l.Apply(l.Version()+1, []machine.Entry{{Items: [][]byte{o.Append(nil)}}})
	return l.Answer(&o)
}

func TestAMemberOpensFewAccountsInOneCycle(t *testing.T) {
	c := cast.Sized(5001, 1)
	l := ledger.New(c.Net, titleNet, machine.Memory{})
	transferEach(c, l, protocol.Mint, 0, 1)
	for i := range 5 {
		_, answered := transferEach(c, l, protocol.Transfer, 1+1000*i, 1001+1000*i)
		story.Want(t, fmt.Sprint("whether the transfer to thousand ", i, " is answered"), answered, i < 4)
	}
}

func TestAPayerIsChargedOnlyOnceForAnAccount(t *testing.T) {
	c := cast.Sized(1001, 1)
	l := ledger.New(c.Net, titleNet, machine.Memory{})
	transferEach(c, l, protocol.Mint, 0, 1)
	answered := 0
	for ok := true; ok; answered++ {
		_, ok = transferEach(c, l, protocol.Transfer, 1, 1001)
	}
	story.Want(t, "the transfers answered", answered-1, 1+(protocol.TransferQuota-1000*protocol.OpeningWeight)/(1000+protocol.TransactionWeight))
}

type roomStep struct {
	kind       protocol.TransactionKind
	first, end int
	want       protocol.Reason
}

func TestAFullLedgerDoesNotTellWhatThePayeeHolds(t *testing.T) {
	takeRoomSteps(t, protocol.Version, 20, []roomStep{
		{kind: protocol.Mint, first: 0, end: 1},
		{kind: protocol.Transfer, first: 1, end: 11, want: protocol.TooManyAccounts},
		{kind: protocol.Transfer, first: 1, end: 5},
		{kind: protocol.Mint, first: 0, end: 10},
		{kind: protocol.Transfer, first: 9, end: 10, want: protocol.TooManyAccounts},
		{kind: protocol.Transfer, first: 10, end: 11, want: protocol.TooManyAccounts},
		{kind: protocol.Transfer, first: 1, end: 5},
		{kind: protocol.Mint, first: 0, end: 21, want: protocol.TooManyAccounts},
		{kind: protocol.Mint, first: 0, end: 15},
		{kind: protocol.Transfer, first: 1, end: 2, want: protocol.TooManyAccounts},
		{kind: protocol.Mint, first: 0, end: 20},
	})
}

func TestTransactionsOpenNoAccountsPastTheLimit(t *testing.T) {
	takeRoomSteps(t, protocol.FirstVersion, 10, []roomStep{
		{kind: protocol.Mint, first: 0, end: 1},
		{kind: protocol.Transfer, first: 1, end: 6, want: protocol.TooManyAccounts},
		{kind: protocol.Transfer, first: 1, end: 5},
		{kind: protocol.Mint, first: 0, end: 11, want: protocol.TooManyAccounts},
		{kind: protocol.Mint, first: 0, end: 10},
		{kind: protocol.Transfer, first: 1, end: 10},
	})
}

func takeRoomSteps(t *testing.T, version, limit int, steps []roomStep) {
	c := cast.New(cast.WithSize(30, 1), func(g *protocol.Genesis) { g.Version = version })
	l := ledger.New(c.Net, titleNet, machine.Memory{})
	l.SetMaxAccounts(limit)
	for _, step := range steps {
		answer, _ := transferEach(c, l, step.kind, step.first, step.end)
		story.Want(t, fmt.Sprintf("%+v", step), answer.Reason, step.want)
	}
}

// refusedFrom sends the same transfers at each count of accounts, after a lock with some salt. It returns the count from which each is refused.
func refusedFrom(t *testing.T, salt protocol.Salt, probes int) []int {
	c, records := cast.Sized(1601, 1), machine.Memory{}
	open := func(r machine.Memory) *ledger.Ledger {
		l := ledger.New(c.Net, titleNet, r)
		l.SetMaxAccounts(2048)
		return l
	}
	l := open(records)
	transferEach(c, l, protocol.Mint, 0, 1000)
	transferEach(c, l, protocol.Transfer, 1, 2)
	transferEach(c, l, protocol.Mint, 1000, 1534)
	l.Lock(protocol.Lock{Proposal: protocol.Proposal{Cycle: 1, Attempt: 1}, Part: protocol.Part{Salt: salt}})
	transfers, from := make([]protocol.Transaction, probes), make([]int, probes)
	for i := range transfers {
		to := protocol.Posting{Member: c.Net.Members[1].Name, Asset: c.Net.Securities[0], Amount: 1}
		transfers[i] = c.Transaction(protocol.Transaction{Ledger: titleNet, Kind: protocol.Transfer, ID: fmt.Sprint("probe-", i), From: c.Net.Members[0].Name, Postings: []protocol.Posting{to}})
	}
	for count := 1535; count <= 1600; count++ {
		transferEach(c, l, protocol.Mint, count-1, count)
		snapshot := l.Snapshot()
		twin := open(maps.Clone(records))
		story.Want(t, "the error", twin.Restore(snapshot), nil)
		for i := range transfers {
			twin.Apply(twin.Version()+1, []machine.Entry{{Items: [][]byte{transfers[i].Append(nil)}}})
			answer, _ := twin.Answer(&transfers[i])
			if refused := answer.Reason == protocol.TooManyAccounts; refused && from[i] == 0 {
				from[i] = count
			} else if !refused && from[i] != 0 {
				t.Fatalf("transfer %d is refused at %d accounts, and not at %d", i, from[i], count)
			}
		}
	}
	return from
}

// Transfers stop at one of the 65 counts from 1,536 on. At the real limit there are two million.
func TestALedgerAtItsLimitDoesNotTellWhetherAnAccountWasEmptied(t *testing.T) {
	const probes = 65 * 20
	from, told := refusedFrom(t, protocol.Salt{1}, probes), map[int]int{}
	story.Want(t, "the counts from which transfers are refused", [2]int{slices.Min(from), slices.Max(from)}, [2]int{1536, 1600})
	for _, count := range from {
		if told[count]++; told[count] > 2*probes/65 {
			t.Fatalf("account %d changes over twice its share of the answers", count)
		}
	}
	foreseen := 0
	for i, count := range refusedFrom(t, protocol.Salt{2}, probes) {
		if count == from[i] {
			foreseen++
		}
	}
	if foreseen > 2*probes/65 {
		t.Errorf("without the salt, a payer knows that count for %d of %d transfers", foreseen, probes)
	}
}
