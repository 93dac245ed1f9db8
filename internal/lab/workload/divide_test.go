package workload

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
)

func TestDividingKeepsEveryRowAsItWasWritten(t *testing.T) {
	spell := func(w *Workload, keep func(id string) bool) (rows []string) {
		for _, r := range w.Trades {
			if id := w.TradeID(r.ID); keep(id) {
				rows = append(rows, fmt.Sprintln(r.AtMs, id, w.MemberName(r.Buyer), w.MemberName(r.Seller), w.AssetName(r.ISIN), w.AmountText(r.Quantity), w.AmountText(r.Cash), r.BadSignature))
			}
		}
		return rows
	}
	for _, files := range []map[string]string{foreign, longTrades(30_000, func(row int) int { return row })} {
		from, to := folder(t, files), t.TempDir()
		whole := load(t, from)
		if trades, err := Divide(from, to, 3, []int{0, 1, 2}); err != nil || trades != len(whole.Trades) {
			t.Fatalf("divided %d trades: %v", trades, err)
		}
		if count, err := CountShares(to); count != 3 {
			t.Errorf("there are %d shares: %v", count, err)
		}
		for number := range 3 {
			w := load(t, ShareFolder(to, number))
			want := spell(whole, func(id string) bool { return ShareOf([]byte(id), 3) == number })
			if got := spell(w, func(string) bool { return true }); !slices.Equal(got, want) || w.Share != (Share{number, 3}) {
				t.Errorf("share %d is %v, and has %d rows where it should have %d", number, w.Share, len(got), len(want))
			}
			if has := reflect.DeepEqual(w.Balances, whole.Balances) && reflect.DeepEqual(w.Events, whole.Events); has != (number == 0) {
				t.Errorf("share %d has the balances %v and the events %v", number, w.Balances, w.Events)
			}
		}
	}
}
