package ledger_test

import (
	"bytes"
	"math"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/mutate"
)

// busy is a world whose cash ledger has a reservation, a lock, and news for the council.
func busy(t testing.TB) *story.World {
	w := funded(t)
	for _, id := range []string{"m", "n"} {
		margin := protocol.Request{Action: protocol.Margin, ID: id, Member: "ada", Beneficiary: "eve", Asset: cash, Amount: 5}
		tell(t, w, reserve, protocol.Locked, protocol.Reserve{Request: w.Request(margin)})
	}
	tell(t, w, reserve, protocol.Locked, payment(w, 1, 60))
	w.Deposit("cyd", cash, 7)
	return w
}

func TestRestoreRefusesBooksThatCannotBe(t *testing.T) {
	w := busy(t)
	l := w.Ledgers[reserve]
	snapshot := l.Snapshot()
	holdings := func(totals ...int64) []byte {
		return wire.AppendList(nil, totals, func(total int64, b []byte) []byte { return wire.AppendInt(append(b, byte(protocol.Cash)), total) })
	}
	for name, totals := range map[string][]int64{
		"one account twice": {50, 50}, "a debt": {-100}, "less than is locked": {69}, "a supply past 63 bits": {math.MaxInt64},
	} {
		if l.Restore(bytes.Replace(snapshot, holdings(100), holdings(totals...), 1)) == nil {
			t.Errorf("it took a snapshot with %s", name)
		}
	}
	story.Want(t, "the state after refusals", l.Snapshot(), snapshot)
}

func FuzzRestore(f *testing.F) {
	w := busy(f)
	w.Deposit("ada", "GILT", 1)
	w.Deposit("ada", "OAT", 2)
	for _, g := range protocol.Ledgers {
		f.Add(w.Ledgers[g].Snapshot())
		for damaged := range mutate.Each(w.Ledgers[g].Snapshot()) {
			_ = ledger.New(w.Net, g, machine.Memory{}).Restore(damaged)
		}
	}
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		for _, g := range protocol.Ledgers {
			if l := ledger.New(w.Net, g, machine.Memory{}); l.Restore(snapshot) == nil {
				story.Want(t, "the snapshot of what was restored", l.Snapshot(), snapshot)
			}
		}
	})
}

// FuzzApplyTransactions plays a member or the issuer, who can send any bytes and sign any terms.
func FuzzApplyTransactions(f *testing.F) {
	seeds := story.New(f)
	for _, amount := range []uint64{30, 31, math.MaxInt64} {
		f.Add(seeds.NewTransaction(protocol.Mint, "", "bob", cash, amount).Append(nil))
		f.Add(seeds.NewTransaction(protocol.Burn, "", "ada", cash, amount).Append(nil))
		f.Add(seeds.NewTransaction(protocol.Transfer, "ada", "bob", cash, amount).Append(nil))
	}
	f.Fuzz(func(t *testing.T, item []byte) {
		w := busy(t)
		w.Block(reserve, item, machine.Entry{Items: [][]byte{item}}.Encode())
		if o, err := wire.Parse(item, protocol.ReadTransaction); err == nil {
			story.Want(t, "the encoding", o.Append(nil), item)
			w.Block(reserve, cast.FromMembers(w.Transaction(o)))
		}
		story.Want(t, "Ada's locked cash", w.Holding("ada", cash).Locked, 70)
		tell(t, w, reserve, protocol.Committed, certify(w, payment(w, 1, 60), protocol.Commit))
	})
}
