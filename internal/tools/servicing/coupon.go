package servicing

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A Coupon is a payment to all the holders in a list, for pledged bonds too. Its security and its date name it, so a payer has one for each.
type Coupon struct {
	*List
	Date protocol.Date
	Rate Rate
}

// A Payer is a member's view of ReserveLedger, such as a [client.Handle].
type Payer interface {
	Account
	Transactions(ctx context.Context, ledger protocol.Group, ids ...string) ([]client.TransactionStatus, error)
	SignTransaction(o *protocol.Transaction) error
	SubmitTransactions(ctx context.Context, ledger protocol.Group, transactions ...protocol.Transaction) ([]client.Result, error)
}

func (c *Coupon) id(end string) string { return fmt.Sprintf("coupon:%s:%d:%s", c.ISIN, c.Date, end) }

// paymentID returns the id of one of the tries at paying a holder. A refusal uses an id up, and only then is the next one sent.
func (c *Coupon) paymentID(holder string, try int) string {
	hash := sha256.Sum256([]byte(holder))
	return c.id(fmt.Sprintf("%s:%d", base32.StdEncoding.EncodeToString(hash[:10]), try))
}

var couponID = regexp.MustCompile(`^coupon:(.+):([0-9]{8}):[A-Z2-7]{16}:[0-9]+$`)

// CouponOf returns the coupon that a transfer's id names, if any. That is only its payer's word.
func CouponOf(id string) (isin string, due protocol.Date, ok bool) {
	parts := couponID.FindStringSubmatch(id)
	if parts == nil {
		return "", 0, false
	}
	date, _ := strconv.ParseUint(parts[2], 10, 32)
	return parts[1], protocol.Date(date), protocol.Date(date).Valid()
}

type couponRun struct {
	Coupon
	net   *protocol.Network
	payer Payer
	all   []Entitlement
	tries []int
	// fixed says that the ledger has this run's terms as the coupon's.
	fixed bool
}

// Begin finds who is still to be paid. It fails with a [Refusal] if the payer lacks that total, or has begun this coupon on other terms.
func (c Coupon) Begin(ctx context.Context, net *protocol.Network, payer Payer) (Run, error) {
	r := &couponRun{Coupon: c, net: net, payer: payer, all: make([]Entitlement, len(c.Holders)), tries: make([]int, len(c.Holders))}
	if !c.Date.Valid() {
		return nil, refuse(protocol.BadSettlementDate, "Give the coupon's date as a real day in the form YYYYMMDD.")
	}
	for i, h := range c.Holders {
		var err error
		r.all[i], err = c.Rate.entitle(net, c.ISIN, payer.Name(), h, h.Quantity)
		if err != nil {
			return nil, err
		}
	}
	if inState(r.all, Due) == nil {
		return r, nil
	}
	cash, err := cashOf(ctx, net, payer)
	if err != nil {
		return nil, err
	}
	terms := r.termsRow()
	statuses, err := payer.Transactions(ctx, protocol.ReserveLedger, terms.ID)
	if err != nil {
		return nil, err
	}
	r.fixed = statuses[0].State == client.Decided
	if r.fixed && statuses[0].Digest != net.TransactionDigest(&terms) {
		return nil, r.differs()
	}
	if err := r.findPaid(ctx); err != nil {
		return nil, err
	}
	return r, requireCash(net, cash, r.all, Due)
}

func (r *couponRun) Entitlements() []Entitlement { return r.all }

func (r *couponRun) differs() error {
	return refuse(CouponDiffers, "You have begun the coupon of %s due %d with another rate, or with the holders of another cycle. Nothing was paid now. Give that list and rate again.", r.ISIN, r.Date)
}

// termsRow returns a transfer that can only be refused, whose amounts follow from the record cycle and the rate. It uses up an id of
// the coupon's before any holder is paid. A run with a later list would otherwise also pay those who have bought the bonds since.
func (r *couponRun) termsRow() protocol.Transaction {
	other := r.net.Members[0].Name
	if other == r.payer.Name() {
		other = r.net.Members[1].Name
	}
	row := r.transfer(r.id("terms"), other, 1).Void()
	hash := sha256.Sum256(fmt.Appendf(nil, "%d %s", r.Cycle, r.Rate.share))
	row.Postings[1].Amount -= 1 + binary.BigEndian.Uint64(hash[:])>>2
	return row
}

func (r *couponRun) transfer(id, to string, cash uint64) protocol.Transaction {
	return protocol.Transaction{
		Ledger: protocol.ReserveLedger, Kind: protocol.Transfer, ID: id, From: r.payer.Name(),
		Postings: []protocol.Posting{{Member: to, Asset: protocol.CashName, Amount: cash}},
	}
}

// statuses names the present tries of some entitlements, and reads what has become of those ids.
func (r *couponRun) statuses(ctx context.Context, places []int) ([]client.TransactionStatus, error) {
	ids := make([]string, len(places))
	for n, i := range places {
		ids[n] = r.paymentID(r.all[i].Member, r.tries[i])
		r.all[i].ID = ids[n]
	}
	return r.payer.Transactions(ctx, protocol.ReserveLedger, ids...)
}

// findPaid takes each holder to its first try that has not been refused.
func (r *couponRun) findPaid(ctx context.Context) error {
	for asked := inState(r.all, Due); len(asked) > 0; {
		statuses, err := r.statuses(ctx, asked)
		if err != nil {
			return err
		}
		var spent []int
		for n, i := range asked {
			switch e, s := &r.all[i], statuses[n]; {
			case s.State != client.Decided:
			case !s.Result.Applied():
				r.tries[i]++
				spent = append(spent, i)
			case s.Digest == r.net.TransactionDigest(new(r.transfer(e.ID, e.Member, e.Cash))):
				e.State = PaidBefore
			default:
				return refuse(CouponDiffers, "%s has been paid another amount for this coupon, under the id %s. Nothing was paid now. Give the list that you began with.", e.Member, e.ID)
			}
		}
		asked = spent
	}
	return nil
}

func (r *couponRun) send(ctx context.Context, rows ...protocol.Transaction) ([]client.Result, error) {
	for i := range rows {
		if err := r.payer.SignTransaction(&rows[i]); err != nil {
			return make([]client.Result, len(rows)), err
		}
	}
	return r.payer.SubmitTransactions(ctx, protocol.ReserveLedger, rows...)
}

// recorded has the refusals with which a ledger uses up an id. After any other, the same row may yet be carried out.
var recorded = []protocol.Reason{protocol.Shortfall, protocol.TakenBack, protocol.MemberSuspended, protocol.TooManyAccounts}

func (r *couponRun) fixTerms(ctx context.Context) error {
	results, err := r.send(ctx, r.termsRow())
	switch reason := results[0].Reason; {
	case err != nil:
		return err
	case reason == protocol.IDReused:
		return r.differs()
	case !slices.Contains(recorded, reason):
		return check(reason)
	}
	r.fixed = true
	return nil
}

func (r *couponRun) Step(ctx context.Context) (more bool, _ error) {
	due := inState(r.all, Due)
	if len(due) == 0 {
		return false, nil
	} else if !r.fixed {
		return true, r.fixTerms(ctx)
	}
	due = due[:min(len(due), api.MaxRequests)]
	rows := make([]protocol.Transaction, len(due))
	for n, i := range due {
		e := &r.all[i]
		e.ID = r.paymentID(e.Member, r.tries[i])
		rows[n] = r.transfer(e.ID, e.Member, e.Cash)
	}
	results, err := r.send(ctx, rows...)
	var spent []int
	for n, i := range due {
		if result := results[n]; result.Applied() {
			r.all[i].State = Paid
		} else if result.Answered {
			r.all[i].State = Refused
			r.all[i].Reason = result.Reason
		}
		if slices.Contains(recorded, results[n].Reason) {
			spent = append(spent, i)
		}
	}
	if err != nil || spent == nil {
		return true, err
	}
	return true, r.skipLostRefusals(ctx, spent)
}

// skipLostRefusals moves on from the refusals that a recovered ledger has repeated for its lost replicas. It shows their ids as unused.
func (r *couponRun) skipLostRefusals(ctx context.Context, refused []int) error {
	statuses, err := r.statuses(ctx, refused)
	if err != nil {
		return client.AfterSending(protocol.ReserveLedger, err)
	}
	for n, i := range refused {
		if statuses[n].State == client.Unknown {
			r.tries[i]++
			r.all[i].State = Due
			r.all[i].Reason = protocol.OK
		}
	}
	return nil
}
