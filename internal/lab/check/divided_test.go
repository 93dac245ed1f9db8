package check

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/workload"
)

// A share is one share of a workload with its record.
type share struct {
	w   *workload.Workload
	rec *workload.Record
}

// divide deals a workload and its record into shares, however broken the record is. Opening balances are split between
// two shares, and the other lines that belong to no row go to whichever share is next.
func divide(w *workload.Workload, rec *workload.Record, count int) []share {
	shares := make([]share, count)
	for number := range shares {
		spec := w.Spec
		spec.Share = workload.Share{Number: number, Count: count}
		shares[number] = share{workload.New(spec), &workload.Record{Attempts: rec.Attempts, BoundCycles: rec.BoundCycles}}
	}
	type place struct {
		share int
		row   int32
	}
	places := map[int32]place{}
	for i, t := range w.Trades {
		number := workload.ShareOf([]byte(w.TradeID(t.ID)), count)
		own := shares[number].w
		own.Trades = append(own.Trades, copyTrade(w, own, t))
		places[int32(i+1)] = place{number, int32(len(own.Trades))}
	}
	// A row that trades.csv does not have is not in share 0 either.
	find := func(row *int32) *workload.Record {
		p, listed := places[*row]
		if listed {
			*row = p.row
		}
		return shares[p.share].rec
	}
	for _, o := range rec.Outcomes {
		own := find(&o.Row)
		own.Outcomes = append(own.Outcomes, o)
	}
	for _, p := range rec.Parts {
		own := find(&p.Row)
		own.Parts = append(own.Parts, p)
	}
	for i, b := range w.Balances {
		for j, amount := range []int64{b.Amount / 3, b.Amount - b.Amount/3} {
			own := shares[(i+j)%count].w
			own.Balances = append(own.Balances, workload.Balance{Member: b.Member, Asset: b.Asset, Amount: amount})
		}
	}
	for i, line := range rec.Balances {
		shares[i%count].rec.Balances = append(shares[i%count].rec.Balances, line)
	}
	// Each share gets a stretch of the events, so that they are joined in the order that they had.
	for i, e := range w.Events {
		own := shares[i*count/len(w.Events)].w
		own.Events = append(own.Events, e)
	}
	for i, line := range rec.Events {
		own := shares[i*count/len(rec.Events)].rec
		own.Events = append(own.Events, line)
	}
	shares[0].w.Faults, shares[0].rec.Reads = w.Faults, rec.Reads
	return shares
}

func copyTrade(from, to *workload.Workload, t workload.Trade) workload.Trade {
	t.ID, t.ISIN = to.InternTradeID(from.TradeID(t.ID)), to.InternAsset(from.AssetName(t.ISIN))
	t.Buyer, t.Seller = to.InternMember(from.MemberName(t.Buyer)), to.InternMember(from.MemberName(t.Seller))
	t.Quantity, t.Cash = to.InternAmount(from.AmountText(t.Quantity)), to.InternAmount(from.AmountText(t.Cash))
	return t
}

func joinShares(shares []share, o Options) (Report, error) {
	return Join(len(shares), func(i int) (*Summary, error) { return Summarize(shares[i].w, shares[i].rec, o), nil }, o)
}

// checkWholeAndDivided checks a record whole, and in three shares whose summaries go through files. Both ways must find
// as many violations of each promise, and give the same figures. It returns the report on the whole.
func checkWholeAndDivided(t *testing.T, w *workload.Workload, rec *workload.Record, o Options) Report {
	t.Helper()
	whole, shares, path := Record(w, rec, o), divide(w, rec, 3), filepath.Join(t.TempDir(), "summary")
	divided, err := Join(len(shares), func(i int) (*Summary, error) {
		if err := Summarize(shares[i].w, shares[i].rec, o).Save(path); err != nil {
			return nil, err
		}
		return LoadSummary(path)
	}, o)
	if err != nil {
		t.Fatal(err)
	}
	// Sums of cash are rounded, and so depend on their order.
	if math.Abs(divided.Figures.FirstCycleByValue-whole.Figures.FirstCycleByValue) < 1e-9 {
		divided.Figures.FirstCycleByValue = whole.Figures.FirstCycleByValue
	}
	asMany := func(a, b Finding) bool { return a.Violations == b.Violations }
	if divided.Passed != whole.Passed || !slices.EqualFunc(divided.Findings, whole.Findings, asMany) || divided.Figures != whole.Figures {
		t.Errorf("the whole record gets:\n%s\nbut divided it gets:\n%s", whole, divided)
	}
	return whole
}

func TestAJoinNeedsEveryShareOfOneRecord(t *testing.T) {
	w := smallWorkload(t, generate.Brief, workload.ExcludeObligation, 1)
	rec := play(w, 1, 20, 1)
	for says, spoil := range map[string]func(s []share) []share{
		"it was given 2":          func(s []share) []share { return s[:2] },
		"share 1 was given twice": func(s []share) []share { return []share{s[0], s[1], s[1]} },
		"of another workload":     func(s []share) []share { s[2].w.CarryCycles++; return s },
		"differ in attempts.csv": func(s []share) []share {
			s[1].rec.Attempts = slices.Clone(rec.Attempts)
			s[1].rec.Attempts[0].Reserve.Ms++
			return s
		},
		// The same identity in two shares could settle twice, and neither share would see a twin.
		"cannot be held against its retries": func(s []share) []share {
			s[1].w.Trades = append(s[1].w.Trades, copyTrade(s[0].w, s[1].w, s[0].w.Trades[0]))
			line := s[0].rec.Outcomes[0]
			line.Row = int32(len(s[1].w.Trades))
			s[1].rec.Outcomes = append(s[1].rec.Outcomes, line)
			return s
		},
	} {
		report, err := joinShares(spoil(divide(w, rec, 3)), Options{})
		got := report.String()
		if err != nil {
			got = err.Error()
		}
		if report.Passed || !strings.Contains(got, says) {
			t.Errorf("the check should say %q:\n%s", says, got)
		}
	}
}
