package council_test

import (
	"bytes"
	"math"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/mutate"
)

func TestRestoreRefusesWhatItCouldNotHaveWritten(t *testing.T) {
	w := story.New(t)
	a, b := w.Reserve("ada", "eve", cash, 1), w.Reserve("ada", "eve", cash, 2)
	open := func(q protocol.Request) []byte {
		digest := w.Net.ReservationDigest(&q)
		return append(q.Append(nil), digest[:]...)
	}
	snapshot := w.Council.Snapshot()
	twice := bytes.Replace(snapshot, open(a), open(b), 1)
	if w.Council.Restore(twice) == nil {
		t.Error("it took a snapshot with one request twice")
	}
	for size := range snapshot {
		if w.Council.Restore(snapshot[:size]) == nil {
			t.Errorf("it took the first %d bytes of a snapshot", size)
		}
	}
	story.Want(t, "the state after refusals", w.Council.Snapshot(), snapshot)
}

func FuzzRestore(f *testing.F) {
	w := story.New(f)
	w.Deposit("ada", cash, 100)
	w.Trade("ada", "bob", "GILT", 10, 100)
	w.Trade("cyd", "ada", "BUND", 1, 5)
	for range 2 {
		for w.Cut(); !w.Quiet(); w.Exchange() {
			if w.Council.Settled() < w.Council.Closed() {
				w.Reserve("ada", "eve", cash, 1)
				w.Reserve("bob", "eve", "GILT", 1)
			}
			f.Add(w.Council.Snapshot())
			for damaged := range mutate.Each(w.Council.Snapshot()) {
				_ = council.New(w.Net, machine.Memory{}).Restore(damaged)
			}
		}
	}
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		c := council.New(w.Net, machine.Memory{})
		if c.Restore(snapshot) == nil {
			story.Want(t, "the snapshot of what was restored", c.Snapshot(), snapshot)
		}
	})
}

// FuzzApplyRequests plays a member, who can send any bytes and sign any terms.
func FuzzApplyRequests(f *testing.F) {
	made := protocol.Request{Action: protocol.Margin, ID: "a", Member: "ada", Beneficiary: "eve", Asset: cash, Amount: 60}
	end := made
	end.Action, end.ID, end.Reservation = protocol.Draw, "b", "a"
	f.Add(made.Append(nil), end.Append(nil))
	made.Beneficiary, made.Amount = "ada", math.MaxInt64
	f.Add(made.Append(nil), made.Append(nil))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		w := story.New(t)
		w.Deposit("ada", cash, 100)
		for _, item := range [][]byte{first, second} {
			wantIgnored(t, w, machine.Entry{Items: [][]byte{item}}.Encode())
			if q, err := wire.Parse(item, protocol.ReadRequest); err == nil {
				story.Want(t, "the encoding", q.Append(nil), item)
				w.Block(protocol.Council, cast.FromMembers(w.Request(q)))
				w.Run()
			}
		}
		var supply int64
		for _, member := range cast.Members {
			supply += w.Holding(member, cash).Available + w.Holding(member, cash).Locked
		}
		story.Want(t, "supply", supply, 100)
	})
}

// FuzzApplyReceipts plays a wholly corrupt cash ledger, which must not hurt TitleNet.
func FuzzApplyReceipts(f *testing.F) {
	huge := []protocol.Leg{{Account: 0, Amount: math.MaxInt64}, {Account: 2, Amount: math.MaxInt64}}
	f.Add(protocol.Report{Changed: huge}.Items()[0], uint8(0b0110))
	f.Add([]byte("junk"), uint8(0xff))
	f.Fuzz(func(t *testing.T, changes []byte, locks uint8) {
		w := story.New(t)
		w.Deposit("bob", "GILT", 2)
		w.Trade("ada", "bob", "GILT", 1, math.MaxInt64)
		w.Trade("cyd", "bob", "GILT", 1, math.MaxInt64)
		w.Cut()
		for trip := range 8 {
			var report protocol.Report
			if digest, _, ok := w.Council.Undecided(); ok && locks>>trip&1 == 1 {
				report.Results = []protocol.Result{{Digest: digest, Outcome: protocol.Locked}}
			}
			falsehood := cast.Receipt(reserve, w.Council.Received(reserve)+1, report)
			falsehood.Items[len(falsehood.Items)-1] = changes
			falsehood.Claim = protocol.TreeOf(falsehood.Items).Claim(falsehood.Claim.Slot)
			w.Block(protocol.Council, w.Entry(falsehood))
			w.Instruct(titleNet)
			w.Report(titleNet)
		}
		// A receipt that is too long, or that always has more pages, is no answer, and only the deadline ends that wait.
		// By spec/, the balances of the two accounts that the lock debits may always take 62 bytes.
		tooLong := len(changes) > 62 && w.Council.Received(reserve) == 0
		if _, _, waiting := w.Council.Undecided(); waiting && (tooLong || bytes.HasSuffix(changes, []byte{1})) {
			w.Expire()
			w.Instruct(titleNet)
		}
		story.Want(t, "gilts still locked", w.Holding("bob", "GILT").Locked, 0)
	})
}
