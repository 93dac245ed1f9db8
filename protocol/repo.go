package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"korvane.example/korvane/internal/base/wire"
)

// A repo is saved as two obligations at consecutive positions, as the parts of a shaped trade are. Part 1, the open,
// is a sale. In part 2, the close, the seller buys the same quantity back.

// MaxRepoDays is the most days from a repo's open to its close. It is a year, and the holidays on which that may end.
const MaxRepoDays = 370

// A TimeOfDay is a minute in UTC, written as the number HHMM.
type TimeOfDay uint16

// Valid reports whether there is such a minute.
func (t TimeOfDay) Valid() bool { return t < 2400 && t%100 < 60 }

// TimeOfDayOf returns the minute in which t falls.
func TimeOfDayOf(t time.Time) TimeOfDay {
	hour, minute, _ := t.UTC().Clock()
	return TimeOfDay(hour*100 + minute)
}

// At returns the time at which a minute of the date begins.
func (d Date) At(t TimeOfDay) time.Time {
	return d.Midnight().Add(time.Duration(t/100*60+t%100) * time.Minute)
}

// A Moment is a minute of a day.
type Moment struct {
	Day  Date
	Time TimeOfDay
}

// After reports whether a moment is later than another.
func (m Moment) After(other Moment) bool {
	return m.Day > other.Day || m.Day == other.Day && m.Time > other.Time
}

// Due returns the moment before which no cycle tries an obligation. For a repo, ask each [Timing.Leg].
func (t Timing) Due() Moment { return Moment{Day: t.SettlementDate, Time: t.CloseTime} }

// MomentOf returns that of the cut-off of a cycle of this configuration version. A repair of the
// schedule can change it only by changing the cycle's day, and the time is then midnight.
func (n *Network) MomentOf(cycle uint64) Moment {
	m := Moment{Day: n.Day(cycle)}
	if unrepaired := n.Cutoff(cycle - 1).Add(time.Duration(n.CycleMS) * time.Millisecond); DateOf(unrepaired) == m.Day {
		m.Time = TimeOfDayOf(unrepaired)
	}
	return m
}

// Leg returns the timing of a trade's obligation with this index. Only a repo's differ from the trade's.
func (t Timing) Leg(index int) Timing {
	switch {
	case t.Kind != Repo:
		return t
	case index == 0:
		return Timing{SettlementDate: t.SettlementDate, LastDay: t.LastDay, AcceptByMS: t.AcceptByMS, MayHold: t.MayHold, Kind: RepoOpen}
	}
	return Timing{SettlementDate: t.CloseDate, LastDay: t.CloseLastDay, CloseTime: t.CloseTime, Kind: RepoClose}
}

func (t Terms) legs() []Terms {
	return []Terms{{ISIN: t.ISIN, Quantity: t.Quantity, Cash: t.Cash, Timing: t.Leg(0)}, {ISIN: t.ISIN, Quantity: t.Quantity, Cash: t.CloseCash, Timing: t.Leg(1)}}
}

// ForLeg exchanges the buyer and the seller if the kind is RepoClose. Feeds and proofs name as the buyer whoever pays,
// so that a reader who knows nothing of repos still adds up right. This turns a trade's identity into that, and back.
func (id Identity) ForLeg(kind TradeKind) Identity {
	if kind == RepoClose {
		id.Buyer, id.Seller = id.Seller, id.Buyer
	}
	return id
}

// CloseCancellationRequest is [Identity.CancellationRequest] for all that is left of a repo. Any other cancellation comes too late
// once the open has settled. Otherwise one party could keep the other's consent until it had the bonds or the cash.
func (id *Identity) CloseCancellationRequest(from Party, firstCycle uint64) Obligation {
	request := id.CancellationRequest(from, firstCycle)
	request.Kind = RepoClose
	return request
}

// CancelsClose reports whether the row is an [Identity.CloseCancellationRequest].
func (o *Obligation) CancelsClose() bool {
	return o.Cancel && o.OneSided() && o.Terms == Terms{Timing: Timing{Kind: RepoClose}}
}

func (t *Timing) hasClose() bool {
	return uint64(t.CloseTime)|uint64(t.CloseDate|t.CloseLastDay)|t.CloseCash != 0
}

// checkClose is given terms whose other dates are good.
func (t *Timing) checkClose(tradeDate Date) Reason {
	if t.Kind != Repo && !t.hasClose() {
		return OK
	}
	switch opens := cmp.Or(t.SettlementDate, tradeDate); {
	case t.Kind != Repo, !validAmount(t.CloseCash), !t.CloseTime.Valid():
	case !t.CloseDate.Valid(), t.CloseDate < opens, t.CloseDate > opens.AddDays(MaxRepoDays):
	case t.CloseLastDay != 0 && (!t.CloseLastDay.soonAfter(t.CloseDate) || t.CloseLastDay < t.LastDay):
	default:
		return OK
	}
	return BadClose
}

// EndRepos rejects what is left of some repos, which a suspension or a delisting would only defer. A field that is zero stands for any.
type EndRepos struct {
	Member, Counterparty, ISIN string
	Quantity                   uint64
	// FromCycle and ToCycle bound the cycle for which a repo was saved.
	FromCycle, ToCycle uint64
}

// Names reports whether the change is about a repo. Both legs get the same answer.
func (c EndRepos) Names(buyer, seller, isin string, quantity, firstCycle uint64) bool {
	party := func(name string) bool { return name == "" || name == buyer || name == seller }
	return party(c.Member) && party(c.Counterparty) && cmp.Or(c.ISIN, isin) == isin && cmp.Or(c.Quantity, quantity) == quantity &&
		c.FromCycle <= firstCycle && firstCycle <= cmp.Or(c.ToCycle, firstCycle)
}

// Append implements Change.
func (c EndRepos) Append(b []byte) []byte {
	body := wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(nil, c.Member), c.Counterparty), c.ISIN)
	return appendFramed(b, tagEndRepos, wire.AppendUint(wire.AppendUint(wire.AppendUint(body, c.Quantity), c.FromCycle), c.ToCycle))
}

func readEndRepos(r *wire.Reader) EndRepos {
	return EndRepos{
		Member:       r.Text(),
		Counterparty: r.Text(),
		ISIN:         r.Text(),
		Quantity:     r.Uint(),
		FromCycle:    r.Uint(),
		ToCycle:      r.Uint(),
	}
}

// String implements Change.
func (c EndRepos) String() string {
	which := clause(" of the member %+q", c.Member) + clause(" with %+q", c.Counterparty) + clause(" in %+q", c.ISIN) + clause(" of %d units", c.Quantity) +
		clause(", saved no earlier than for cycle %d", c.FromCycle) + clause(", saved no later than for cycle %d", c.ToCycle)
	return "End every repo" + which + ". Its close is rejected even if its open has settled, so each party keeps what it received."
}

// clause is empty for a value that is zero.
func clause[T comparable](format string, value T) string {
	var zero T
	if value == zero {
		return ""
	}
	return fmt.Sprintf(format, value)
}

func (c EndRepos) check() error {
	for _, name := range []string{c.Member, c.Counterparty, c.ISIN} {
		if name != "" && !validName(name) {
			return checkName(name)
		}
	}
	if c.Counterparty != "" && c.Counterparty == c.Member || c.ToCycle != 0 && c.ToCycle < c.FromCycle {
		return errors.New("no repo can have those parties and cycles")
	}
	return nil
}

// apply changes nothing in the configuration version. The council rejects the legs.
func (c EndRepos) apply(n *Network) error {
	asset, listed := n.Asset(c.ISIN)
	if c.ISIN != "" && (!listed || asset == Cash) {
		return fmt.Errorf("%+q is no security of this network", c.ISIN)
	}
	barred := listed && n.Delisted(asset)
	for _, name := range []string{c.Member, c.Counterparty} {
		member, known := n.Member(name)
		if name != "" && !known {
			return fmt.Errorf("%+q is no member", name)
		}
		barred = barred || known && n.Suspended(member)
	}
	if !barred {
		return errors.New("only the repos of a suspended member or a delisted security can be ended")
	}
	return nil
}
