// Package statement writes a member's statements for a run of cycles, as CSV and as
// ISO 20022 messages. It streams what the SDK has had confirmed, and holds no more in
// memory than a sum for each asset and two times for each cycle. docs/members/ISO20022.md describes the files.
package statement

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A Source is a member's view of the service, such as a [client.Handle].
type Source interface {
	Name() string
	Balances(ctx context.Context, ledger protocol.Group, cycle uint64) ([]client.Balance, error)
	Movements(ctx context.Context, ledger protocol.Group, first, last uint64) iter.Seq2[client.Movement, error]
	Finality(ctx context.Context, ledger protocol.Group, first, last uint64) ([]time.Time, error)
	Feed(ctx context.Context, selection client.Selection) iter.Seq2[client.Page, error]
}

// A Period is the cycles that a statement covers.
type Period struct {
	First, Last uint64
	// Day is zero unless these are the cycles of one day.
	Day protocol.Date
	// Interim says that the day has more cycles, which have not settled yet.
	Interim bool
}

// Day returns the cycles that close on a day in UTC, as far as they have settled. It reports false if there are none.
func Day(net *protocol.Network, day protocol.Date, settled uint64) (Period, bool) {
	start := midnight(day)
	last := net.Booked(start.AddDate(0, 0, 1).Add(-time.Millisecond))
	p := Period{First: net.Booked(start.Add(-time.Millisecond)) + 1, Last: min(last, settled), Day: day, Interim: settled < last}
	return p, p.First <= p.Last
}

// clockTolerance is how far the reader's clock, or a ledger's, may be behind the authorities'.
const clockTolerance = 10 * time.Second

// cutEarly reports whether a settled cycle was cut ahead of the schedule, by the reader's clock or by a ledger's.
// No statement of its day or a later one can be relied on then, because a repair of the schedule will move cycles from one day to another.
func cutEarly(ctx context.Context, source Source, net *protocol.Network, settled uint64, now time.Time) (bool, error) {
	if settled == 0 {
		return false, nil
	}
	applied, err := source.Finality(ctx, protocol.ReserveLedger, settled, settled)
	if err != nil {
		return false, err
	}
	for _, t := range append(applied, now) {
		if !t.IsZero() && net.Booked(t.Add(clockTolerance)) < settled {
			return true, nil
		}
	}
	return false, nil
}

// MayMove reports whether a repair of the schedule could still change which cycles a day has.
// It cannot once the latest cycle has been cut on time, or the first after that day.
func (p Period) MayMove(ctx context.Context, source Source, net *protocol.Network, settled uint64, now time.Time) (bool, error) {
	early, err := cutEarly(ctx, source, net, settled, now)
	if !early || p.Last >= settled {
		return early, err
	}
	return cutEarly(ctx, source, net, p.Last+1, now)
}

func midnight(d protocol.Date) time.Time {
	return time.Date(int(d/10000), time.Month(d/100%100), int(d%100), 0, 0, 0, 0, time.UTC)
}

// A Statement says what to write.
type Statement struct {
	Source  Source
	Network *protocol.Network
	Period
	// ExceptionsOnly leaves the obligations that wait for their dates, or settled in the first cycle that tried them, out of outcomes.csv and sese.025.
	ExceptionsOnly bool
	// Dir is the folder to write in.
	Dir string
	// Sink, unless it is nil, takes each file in place of that folder. It calls write once.
	Sink func(name string, write func(io.Writer) error) error
	// From, unless it is zero, is where in the period outcomes begin.
	From client.Cursor
	// BICs has those by which messages are to name members, or the service. It may be nil.
	BICs map[string]string
	// Safekeeping has the ids by which messages are to name members' safekeeping accounts. It may be nil.
	Safekeeping map[string]string
	// Name, unless it is nil, gives outcomes the member's own references before their messages are written.
	Name func(context.Context, []client.Outcome) error
	// AsOf is the last committed cycle, for an advice of how a trade stands now. It is zero in a statement.
	AsOf uint64
	// Header, unless it is nil, goes before a sese.024 or a sese.025.
	Header *Header
	// Reached is told each cycle that reading has come to, again and again. It may be nil.
	Reached func(cycle uint64)

	// Files counts those that have been written.
	Files int

	// applied has, by ledger, when it applied each cycle from the one before the first.
	applied [len(protocol.Groups)][]time.Time
}

// Formats lists what can be written.
var Formats = []string{"csv", "sese.024", "sese.025", "secl.010", "semt.002", "camt.053"}

// Write writes the files of one format, or the one of the format csv that is named. After an error, some of them may be incomplete.
func (s *Statement) Write(ctx context.Context, format string) error {
	if err := s.loadTimes(ctx); err != nil {
		return err
	}
	switch format {
	case "csv":
		if err := s.Write(ctx, "accounts.csv"); err != nil {
			return err
		}
		return s.Write(ctx, "outcomes.csv")
	case "accounts.csv":
		return s.file(format, func(w io.Writer) error { return s.accountsCSV(ctx, w) })
	case "outcomes.csv":
		return s.file(format, func(w io.Writer) error { return s.outcomesCSV(ctx, w) })
	case "sese.024":
		return s.eachMessage(ctx, format, client.Selection{ExceptionsOnly: true}, func(o *client.Outcome) bool { return o.State != client.Settled }, s.statusAdvice)
	case "sese.025":
		return s.eachMessage(ctx, format, s.selection(), func(o *client.Outcome) bool { return o.State == client.Settled },
			func(w io.Writer, o *client.Outcome) error { return s.confirmation(w, o, s.finalAt(o.Cycle)) })
	case "secl.010":
		return s.obligationReports(ctx)
	case "semt.002":
		return s.file("semt.002.xml", func(w io.Writer) error { return s.custodyReport(ctx, w) })
	case "camt.053":
		return s.file("camt.053.xml", func(w io.Writer) error { return s.cashStatement(ctx, w) })
	}
	return fmt.Errorf("there is no format %q", format)
}

func (s *Statement) loadTimes(ctx context.Context) error {
	for _, ledger := range protocol.Ledgers {
		if s.applied[ledger] != nil {
			continue
		}
		times, err := s.Source.Finality(ctx, ledger, max(s.First-1, 1), s.Last)
		if err != nil {
			return err
		}
		if s.First == 1 {
			times = slices.Insert(times, 0, time.UnixMilli(s.Network.Origin))
		}
		s.applied[ledger] = times
	}
	return nil
}

// appliedAt returns when a ledger applied a cycle of the period, or the one before it.
func (s *Statement) appliedAt(ledger protocol.Group, cycle uint64) time.Time {
	return s.applied[ledger][cycle-(s.First-1)]
}

// finalAt returns when a cycle of the period became final, which is when both ledgers had applied it.
func (s *Statement) finalAt(cycle uint64) time.Time {
	return Final(s.appliedAt(protocol.TitleNet, cycle), s.appliedAt(protocol.ReserveLedger, cycle))
}

// Final returns the later of the ledgers' times for a cycle. It is zero, which stands for unknown, if either is.
func Final(bonds, cash time.Time) time.Time {
	if bonds.IsZero() || !cash.IsZero() && bonds.After(cash) {
		return bonds
	}
	return cash
}

func (s *Statement) file(name string, write func(io.Writer) error) error {
	if s.Sink != nil {
		s.Files++
		return s.Sink(name, write)
	}
	path := filepath.Join(s.Dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	if err = write(w); err == nil {
		err = w.Flush()
	}
	s.Files++
	return errors.Join(err, file.Close())
}

func (s *Statement) reached(cycle uint64) {
	if s.Reached != nil {
		s.Reached(cycle)
	}
}

func (s *Statement) selection() client.Selection {
	return client.Selection{ExceptionsOnly: s.ExceptionsOnly, OmitOnTime: true}
}

// eachPage visits the period's outcomes. A cycle ends with an empty page.
func (s *Statement) eachPage(ctx context.Context, selection client.Selection, visit func(client.Page) error) error {
	selection.From = cmp.Or(s.From, client.Cursor{Cycle: s.First})
	selection.Last = s.Last
	for page, err := range s.Source.Feed(ctx, selection) {
		if err == nil {
			s.reached(page.Next.Cycle)
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// books are a member's balances on one ledger at both ends of the period.
type books struct {
	ledger           protocol.Group
	opening, closing []client.Balance
}

func (s *Statement) open(ctx context.Context, ledger protocol.Group) (b books, err error) {
	b.ledger = ledger
	b.opening, err = s.Source.Balances(ctx, ledger, s.First-1)
	if err == nil {
		b.closing, err = s.Source.Balances(ctx, ledger, s.Last)
	}
	return b, err
}

// eachMovement visits the period's movements, each with the balance that it leaves. It fails unless they
// lead from the opening balances to the closing ones without an overdraft on the way.
func (s *Statement) eachMovement(ctx context.Context, b books, visit func(m client.Movement, after client.Balance) error) error {
	running := map[string]client.Balance{}
	for _, balance := range b.opening {
		running[balance.Asset] = balance
	}
	for m, err := range s.Source.Movements(ctx, b.ledger, s.First, s.Last) {
		if err != nil {
			return err
		}
		s.reached(m.Cycle)
		before := running[m.Asset]
		after := client.Balance{Asset: m.Asset, Amount: before.Amount + uint64(m.Amount), Pledged: before.Pledged + uint64(m.Pledged)}
		if int64(after.Amount) < 0 || after.Pledged > after.Amount {
			return fmt.Errorf("what %s says of %s is overdrawn by a %s in cycle %d: tell its operators", b.ledger, m.Asset, m.Kind, m.Cycle)
		}
		running[m.Asset] = after
		if err := visit(m, after); err != nil {
			return err
		}
	}
	closing := map[string]client.Balance{}
	for _, balance := range b.closing {
		closing[balance.Asset] = balance
	}
	for _, asset := range slices.Concat(slices.Collect(maps.Keys(running)), slices.Collect(maps.Keys(closing))) {
		if got, want := running[asset], closing[asset]; got.Amount != want.Amount || got.Pledged != want.Pledged {
			return fmt.Errorf("what %s says of %s does not add up: the movements lead to %d with %d pledged, and it closes with %d and %d; tell its operators",
				b.ledger, asset, got.Amount, got.Pledged, want.Amount, want.Pledged)
		}
	}
	return nil
}

// periodID returns the id of a message about the whole period. The same cycles can be a day so far, a whole day, or just one cycle.
func (s *Statement) periodID(format string) string {
	switch {
	case s.Interim:
		return s.id(format, s.First, s.Last, "interim")
	case s.Day != 0 && s.First == s.Last && format == "semt.002": // Its frequency differs. The two camt.053 are one message.
		return s.id(format, s.First, s.Last, "day")
	}
	return s.id(format, s.First, s.Last)
}
