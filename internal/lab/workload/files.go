package workload

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"korvane.example/korvane/internal/base/progress"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/storage/disk"
)

const (
	specFile     = "workload.json"
	badSignature = "bad_signature"
)

var (
	openingTable = table{file: "balances.csv", columns: []string{"member", "asset", "amount"}}
	tradesTable  = table{file: "trades.csv", columns: []string{"at_ms", "trade_id", "buyer", "seller", "isin", "quantity", "cash", "flaw"}, long: true}
	eventsTable  = table{file: "events.csv", columns: []string{"at_ms", "event_id", "kind", "member", "asset", "amount", "ref"}, optional: true}
	faultsTable  = table{file: "faults.csv", columns: []string{"at_ms", "action", "target"}, optional: true}
)

// Load reads a workload folder. Trades and events that are wrong in themselves are kept. A file that cannot
// be understood is an error that names its line and column.
func Load(dir string) (*Workload, error) {
	w, err := loadWithoutTrades(dir)
	if err == nil {
		err = w.loadTrades(dir)
	}
	if err != nil {
		return nil, err
	}
	return w, nil
}

func loadWithoutTrades(dir string) (*Workload, error) {
	if err := disk.FinishReplacing(dir); err != nil {
		return nil, err
	}
	spec, err := loadSpec(filepath.Join(dir, specFile))
	if err != nil {
		return nil, err
	}
	w := New(spec)
	supply := make([]int64, len(w.Securities)+1)
	w.Balances, err = readTable(dir, openingTable, func(r *row) Balance { return w.parseBalance(r, supply) })
	if err != nil {
		return nil, err
	}
	w.Events, err = readTable(dir, eventsTable, w.parseEvent)
	if err != nil {
		return nil, err
	}
	w.Faults, err = readTable(dir, faultsTable, parseFault)
	if err != nil {
		return nil, err
	}
	return w, nil
}

// Peek reads a workload's description, and bounds the number of its trades without reading them. For a divided
// workload it takes one share, or the folder of them all, and counts on the other shares being about as large.
func Peek(dir string) (spec Spec, mostTrades int64, err error) {
	const shortestLine = int64(len("0,t,b,s,i,1,1,"))
	if shares, _ := CountShares(dir); shares > 0 {
		dir = ShareFolder(dir, 0)
	}
	spec, err = loadSpec(filepath.Join(dir, specFile))
	if err != nil {
		return spec, 0, err
	}
	trades, err := os.Stat(filepath.Join(dir, tradesTable.file))
	if err != nil {
		return spec, 0, err
	}
	return spec, trades.Size() / shortestLine * int64(max(spec.Share.Count, 1)), nil
}

func loadSpec(path string) (Spec, error) {
	var spec Spec
	raw, err := textfile.Read(path)
	if err != nil {
		return spec, err
	}
	if err := json.Unmarshal(raw, &spec); err != nil {
		var offset int64
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			offset = syntax.Offset
		} else if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			offset = mistyped.Offset
		}
		before := raw[:min(int(offset), len(raw))]
		line, column := 1+bytes.Count(before, []byte("\n")), len(before)-1-bytes.LastIndexByte(before, '\n')
		return spec, fmt.Errorf("%s:%d:%d: %w", path, line, column, err)
	}
	distinct := func(names []string) bool {
		return len(slices.Compact(slices.Sorted(slices.Values(names)))) == len(names)
	}
	var problem string
	switch {
	case spec.CycleMs < 1:
		problem = "cycle_ms must be at least 1"
	case spec.CarryCycles < 0:
		problem = "carry_cycles must not be negative"
	case spec.Exclusion != "" && spec.Exclusion != ExcludeMember && spec.Exclusion != ExcludeObligation:
		problem = `exclusion must be "member" or "obligation"`
	case !distinct(spec.Members):
		problem = "members must all differ"
	case !distinct(append([]string{CashName}, spec.Securities...)):
		problem = "securities must differ from each other and from CASH"
	case spec.Days.Check() != nil:
		problem = spec.Days.Check().Error()
	case spec.Share.Check() != nil:
		problem = spec.Share.Check().Error()
	default:
		return spec, nil
	}
	return spec, fmt.Errorf("%s: %s", path, problem)
}

func (w *Workload) parseBalance(r *row, supply []int64) Balance {
	b := Balance{Member: w.InternMember(r.among(0, w.Members)), Asset: w.InternAsset(r.among(1, w.Securities)), Amount: r.number(2)}
	switch {
	case b.Member < 0:
		r.fail(0, "%q is not among the members in %s", r.text(0), specFile)
	case b.Asset < 0:
		r.fail(1, "%q is neither CASH nor among the securities in %s", r.text(1), specFile)
	case b.Amount < 0:
		r.fail(2, "%d is negative", b.Amount)
	case b.Amount > math.MaxInt64-supply[b.Asset]:
		r.fail(2, "the supply of %s passes 2^63-1", r.text(1))
	default:
		supply[b.Asset] += b.Amount
	}
	return b
}

// loadTrades reads trades.csv, and joins the trade ids that its parts kept.
func (w *Workload) loadTrades(dir string) error {
	parts, trades, err := readParts(dir, tradesTable, w.parseTrade)
	size := 0
	for _, p := range parts {
		size += len(p.kept)
	}
	w.text.Grow(size)
	for _, p := range parts {
		for i := range p.rows {
			p.rows[i].ID += newTradeID(w.text.Len(), "")
		}
		w.text.Write(p.kept)
	}
	w.Trades = trades
	return err
}

func (w *Workload) parseTrade(r *row) Trade {
	return Trade{
		AtMs: r.sortedMs(0), ID: r.keep(1),
		Buyer: w.InternMember(r.text(2)), Seller: w.InternMember(r.text(3)), ISIN: w.InternAsset(r.text(4)),
		Quantity: w.InternAmount(r.amount(5)), Cash: w.InternAmount(r.amount(6)),
		BadSignature: r.word(7) != "" && oneOf(r, 7, "", badSignature) == badSignature,
	}
}

func (w *Workload) parseEvent(r *row) Event {
	return Event{
		AtMs: r.sortedMs(0), ID: strings.Clone(r.text(1)), Kind: oneOf(r, 2, Deposit, Withdraw, Reserve, Release, Draw),
		Member: w.InternMember(r.text(3)), Asset: w.InternAsset(r.text(4)), Amount: w.InternAmount(r.amount(5)),
		Ref: strings.Clone(r.text(6)),
	}
}

func parseFault(r *row) Fault {
	f := Fault{AtMs: r.sortedMs(0), Action: oneOf(r, 1, Kill, Start, Pause, Resume, Wipe, Backup, Rollback, Partition, Heal)}
	if f.Action == Heal {
		return f
	}
	for _, field := range strings.Fields(r.text(2)) {
		group, node, _ := strings.Cut(field, "/")
		node, worker, single := strings.Cut(node, "/")
		n, err := strconv.ParseUint(node, 10, 16)
		target := Target{Group: group, Node: int(n)}
		target.Worker, _ = strconv.Atoi(worker)
		if single && (target.Worker < 1 || group != Authority || node == "leader") {
			r.fail(2, "%q is no worker: write one as authority/2/1, counting workers from 1", field)
		}
		if node == "leader" {
			target.Node = Leader
			err = nil
		}
		if err != nil || group != Authority && group != TitleNet && group != ReserveLedger {
			r.fail(2, "%q is not authority, titlenet or reserve, then a slash, then a number or leader", field)
		}
		f.Targets = append(f.Targets, target)
	}
	if len(f.Targets) == 0 {
		r.fail(2, "%s needs a target", f.Action)
	}
	return f
}

// Save writes the workload into dir, which it creates if need be.
func (w *Workload) Save(dir string) error { return w.SaveWithProgress(dir, nil) }

// SaveWithProgress is Save, and shows on out how many of the trades are written.
func (w *Workload) SaveWithProgress(dir string, out io.Writer) error {
	var lines lineCounter
	defer progress.Show(out, "Writing trades", func() (int64, int64) { return max(lines.Load()-1, 0), int64(len(w.Trades)) })()
	return w.saveWrapping(dir, func(f io.Writer, writeTrades func(io.Writer) error) error {
		if out == nil {
			return writeTrades(f)
		}
		return writeTrades(io.MultiWriter(f, &lines))
	})
}

// saveWrapping is Save, but leaves the writing of trades.csv to wrap.
func (w *Workload) saveWrapping(dir string, wrap func(f io.Writer, writeTrades func(io.Writer) error) error) error {
	return saveFolder(dir, func(folder sink) error {
		return w.write(func(file string, write func(io.Writer) error) error {
			if file != tradesTable.file {
				return folder(file, write)
			}
			return folder(file, func(f io.Writer) error { return wrap(f, write) })
		})
	})
}

type lineCounter struct{ atomic.Int64 }

func (c *lineCounter) Write(text []byte) (int, error) {
	c.Add(int64(bytes.Count(text, []byte{'\n'})))
	return len(text), nil
}

// Digest returns a hash of the files that Save would write.
func (w *Workload) Digest() (digest [sha256.Size]byte, err error) {
	hash := sha256.New()
	err = w.write(func(file string, write func(io.Writer) error) error {
		fmt.Fprintf(hash, "\x00%s\x00", file)
		if write == nil {
			return nil
		}
		return write(hash)
	})
	return [sha256.Size]byte(hash.Sum(nil)), err
}

func (w *Workload) write(to sink) error {
	spec, err := json.Marshal(w.Spec)
	if err != nil {
		return err
	}
	return errors.Join(
		to(specFile, func(out io.Writer) error {
			_, err := out.Write(append(spec, '\n'))
			return err
		}),
		writeTable(to, openingTable, w.Balances, func(l *line, b *Balance) {
			l.text(w.MemberName(b.Member)).text(w.AssetName(b.Asset)).number(b.Amount)
		}),
		writeTable(to, tradesTable, w.Trades, func(l *line, t *Trade) {
			flaw := ""
			if t.BadSignature {
				flaw = badSignature
			}
			l.ms(t.AtMs).text(w.TradeID(t.ID)).text(w.MemberName(t.Buyer)).text(w.MemberName(t.Seller))
			l.text(w.AssetName(t.ISIN)).text(w.AmountText(t.Quantity)).text(w.AmountText(t.Cash)).text(flaw)
		}),
		writeTable(to, eventsTable, w.Events, func(l *line, e *Event) {
			l.ms(e.AtMs).text(e.ID).text(string(e.Kind)).text(w.MemberName(e.Member))
			l.text(w.AssetName(e.Asset)).text(w.AmountText(e.Amount)).text(e.Ref)
		}),
		writeTable(to, faultsTable, w.Faults, func(l *line, f *Fault) {
			targets := make([]string, len(f.Targets))
			for i, t := range f.Targets {
				targets[i] = t.String()
			}
			l.ms(f.AtMs).text(string(f.Action)).text(strings.Join(targets, " "))
		}),
	)
}
