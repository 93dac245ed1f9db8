package protocol

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

const (
	// PageAccounts is the most changed accounts that the council asks for in one receipt.
	PageAccounts = 1 << 19
	// MaxAccounts is the most accounts with a balance that the council follows on one ledger.
	MaxAccounts = 1 << 26
)

// An Inquiry is the last step of every instruction. It says which balances the receipt is
// to list, and so the council knows how long the receipt can be before it fetches any of it.
//
// Whatever the inquiry says, a receipt also lists each account that has less than a lock
// in the same instruction asked of it, as a debit or as cover.
type Inquiry struct {
	// Changed is the page size: the most accounts to list because they have changed.
	Changed uint32
	// Accounts are listed whether or not they have changed. They are sorted.
	Accounts []Account
	// Every account with a balance of the members from FirstMember, up to but not
	// including EndMember, is listed too. This is how all balances are reconciled in turn.
	FirstMember, EndMember Member
	// Salt is that of the lock beside it, if any. A certificate's proof may show the inquiry's leaf, and Accounts are those that were short.
	Salt Salt
}

// Append implements Step.
func (q Inquiry) Append(b []byte) []byte {
	b = AppendAccounts(wire.AppendUint(append(b, tagInquiry), q.Changed), q.Accounts)
	return append(wire.AppendUint(wire.AppendUint(b, q.FirstMember), q.EndMember), q.Salt[:]...)
}

func readInquiry(r *wire.Reader) Inquiry {
	return Inquiry{
		Changed:     r.Uint32(),
		Accounts:    ReadAccounts(r),
		FirstMember: Member(r.Uint32()),
		EndMember:   Member(r.Uint32()),
		Salt:        readSalt(r),
	}
}

// AppendAccounts appends accounts that are sorted and distinct.
func AppendAccounts(b []byte, accounts []Account) []byte {
	b = wire.AppendUint(b, len(accounts))
	var last Account
	for _, a := range accounts {
		b = wire.AppendUint(b, a-last)
		last = a
	}
	return b
}

// ReadAccounts undoes AppendAccounts.
func ReadAccounts(r *wire.Reader) []Account {
	var last Account
	first := true
	return wire.List(r, 1, func(r *wire.Reader) Account {
		a := last + Account(r.Uint())
		r.Require(first || a > last)
		first = false
		last = a
		return a
	})
}

// An Outcome is what a ledger did with a step.
type Outcome uint8

// Locked and Refused answer a Lock or a Reserve, and Committed and Aborted answer a Certificate. Blocked answers
// a Reserve that only a cycle's lock or cover stands in the way of. The council asks again after that cycle's verdict.
const (
	Locked Outcome = iota + 1
	Refused
	Committed
	Aborted
	Blocked
)

// A Result is a ledger's reply to one step.
type Result struct {
	Digest  Hash
	Outcome Outcome
}

// A Report is the content of a receipt. Its two lists of balances are sorted, and have no
// account in common. A balance is an account's total less its reservations, as the
// instruction left it. It is an absolute figure, and may be zero.
type Report struct {
	Results []Result // one for each Lock, Reserve and Certificate, in order
	// Changed has accounts that a ledger transaction or a reservation has touched since a page last listed them.
	Changed []Leg
	// Unchanged has the other accounts that were asked about. The council should know these figures already.
	Unchanged []Leg
	// More says that the page was too short for the changed accounts that the ledger has queued.
	More bool
	// Trace has what has been added to that since the last receipt.
	Trace Trace
}

// Items returns the items of the receipt: the results, and then the balances.
func (r Report) Items() [][]byte {
	items := make([][]byte, 0, len(r.Results)+1)
	for _, result := range r.Results {
		items = append(items, append(append([]byte{tagResult}, result.Digest[:]...), byte(result.Outcome)))
	}
	balances := AppendLegs(AppendLegs([]byte{tagBalances}, r.Changed), r.Unchanged)
	return append(items, r.Trace.appendLast(wire.AppendBool(balances, r.More)))
}

// A ReceiptLimit is the most that a receipt may hold, given its instruction.
type ReceiptLimit struct {
	Results, Balances int
	// Traced says that it may have a trace.
	Traced bool
}

// Items returns the most items that the receipt may have.
func (l ReceiptLimit) Items() int { return l.Results + 1 }

// Bytes returns the most bytes that the receipt's items may have in all.
func (l ReceiptLimit) Bytes() int {
	const resultBytes, balanceBytes, framingBytes = 34, 20, 22
	bytes := resultBytes*l.Results + balanceBytes*l.Balances + framingBytes
	if l.Traced {
		bytes += maxTraceBytes
	}
	return bytes
}

// Allows reports whether a receipt of so many items and bytes is within the limit.
func (l ReceiptLimit) Allows(items, bytes int) bool { return items <= l.Items() && bytes <= l.Bytes() }

// ParseReport undoes Items.
func ParseReport(items [][]byte) (Report, error) {
	return ReceiptLimit{Balances: math.MaxInt, Traced: true}.Parse(items)
}

// Parse is ParseReport for a receipt with this limit.
// It refuses a longer list of balances before it allocates anything for it.
func (l ReceiptLimit) Parse(items [][]byte) (report Report, err error) {
	if len(items) == 0 {
		return Report{}, ErrMalformed
	}
	for i, item := range items {
		r := wire.NewReader(item)
		if i < len(items)-1 {
			r.Require(r.Byte() == tagResult)
			result := Result{
				Digest:  r.Hash(),
				Outcome: Outcome(r.Byte()),
			}
			r.Require(Locked <= result.Outcome && result.Outcome <= Blocked)
			report.Results = append(report.Results, result)
		} else {
			r.Require(r.Byte() == tagBalances)
			report.Changed = readBalances(r, l.Balances)
			report.Unchanged = readBalances(r, l.Balances-len(report.Changed))
			report.More = r.Bool()
			if l.Traced {
				report.Trace = readLastTrace(r)
			}
		}
		if err := r.Done(); err != nil {
			return Report{}, err
		}
	}
	return report, nil
}

// readBalances is ReadLegs for amounts that may be zero, and may not be negative.
func readBalances(r *wire.Reader, limit int) []Leg {
	count := r.Count(2)
	r.Require(count <= limit)
	if count == 0 || count > limit {
		return nil
	}
	balances := make([]Leg, count)
	var last Account
	for i := range balances {
		balance := Leg{
			Account: last + Account(r.Uint()),
			Amount:  r.Int(),
		}
		if i > 0 && balance.Account <= last || balance.Amount < 0 {
			r.Require(false)
			return nil
		}
		balances[i] = balance
		last = balance.Account
	}
	return balances
}

// ResultsOf returns a hash of the results among a receipt's items, which leaves out its balances.
func ResultsOf(items [][]byte) Hash { return Leaf(slices.Concat(items[:max(len(items), 1)-1]...)) }
