package credit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// The ways in which a loan ends, beside the store's states.
const (
	// ended says that it is repaid, or that its open was rejected.
	ended = "ended"
	// lapsed says that its cycle has not saved it, and that no other can.
	lapsed = "lapsed"
	// failed says that its close was rejected, so that the lender keeps the collateral.
	failed = "failed"
)

// stateOf is given a trade as of a commit of the loan's cycle, or later.
func stateOf(t client.Trade) string {
	if !t.IsRepo() {
		return lapsed
	}
	switch opening, closing := t.Parts[0].State, t.Parts[1].State; {
	case opening == client.Rejected, closing == client.Settled:
		return ended
	case opening != client.Settled:
		return store.Agreed
	case closing == client.Rejected:
		return failed
	case closing == client.Carried:
		return store.Overdue
	}
	return store.Lent
}

// counted reports whether the folder is known to have every loan that the network has.
func counted(tx *store.Tx, net *protocol.Network) bool {
	recoveries, ever := tx.LoansCounted()
	return ever && recoveries == uint64(len(net.Recoveries()))
}

var errUncounted = errors.New("the loans must first be compared with the network")

// commit changes the loans, unless a recovery has put them in doubt, or what was read under this configuration version.
func (d *desk) commit(ctx context.Context, net *protocol.Network, write func(*store.Tx)) error {
	var good bool
	err := d.Gateway.Commit(ctx, func(tx *store.Tx) {
		good = counted(tx, net) && counted(tx, d.Firm.Network())
		if good {
			write(tx)
		}
	})
	if err == nil && !good {
		return errUncounted
	}
	return err
}

// count adds the open loans that the folder lacks. A new folder may follow a lost one, an unlocked one may have forgotten
// some, and a recovery may have undone a repayment. It reads all the firm's open trades, so it has no time limit.
func (d *desk) count(ctx context.Context) error {
	done, err := store.View(ctx, d.Store, func(tx *store.Tx) bool { return counted(tx, d.Firm.Network()) })
	if done || err != nil {
		return err
	}
	d.followed = 0
	var ids []protocol.Identity
	for o, err := range d.Firm.OpenTrades(ctx, client.OpenQuery{}) {
		if err != nil {
			return err
		}
		if o.Leg() == protocol.CloseLeg && strings.HasPrefix(o.TradeID, IDPrefix) && o.Kind == protocol.Sale {
			ids = append(ids, o.Trade())
		}
	}
	recoveries := len(d.Firm.Network().Recoveries())
	trades, err := d.Firm.Trades(ctx, ids...)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(trades, func(t client.Trade) bool { return !t.IsRepo() }) {
		return errUncounted
	}
	return d.Gateway.Commit(ctx, func(tx *store.Tx) {
		for i, id := range ids {
			t, role := trades[i].Terms, store.Borrower
			if id.Buyer == d.Firm.Name() {
				role = store.Lender
			}
			tx.AddLoan(role, store.Loan{
				Party: id.Name(id.PartyOf(d.Firm.Name()).Other()), Date: id.TradeDate, ID: id.TradeID, Cutoff: time.UnixMilli(int64(t.AcceptByMS)), Closes: t.CloseTime(),
				ISIN: t.ISIN, Quantity: t.Quantity, Cash: t.Cash, Repay: t.CloseCash, State: store.Agreed,
			})
		}
		tx.SetLoansCounted(uint64(recoveries))
	})
}

// follow brings the loans up to the last committed cycle, and reports whether that is a new one. It leaves the network alone just after a cut-off.
func (d *desk) follow(ctx context.Context) (news bool, _ error) {
	net, now := d.Firm.Network(), d.Now()
	due := net.Due(now.Add(-min(longestPause, lengthAt(net, now)/10)))
	if d.followed == due {
		return false, nil
	}
	loans, err := store.View(ctx, d.Store, func(tx *store.Tx) []store.Loan { return tx.Loans(d.role) })
	if err != nil {
		return false, err
	}
	committed := due
	if loans != nil {
		committed, err = d.Firm.LastCommitted(ctx)
	}
	if err != nil || committed == d.followed {
		return false, err
	}
	if loans != nil { // By the timetable of an earlier configuration version, the open cycle's loans could seem to have lapsed.
		if err := d.Firm.Refresh(ctx); err != nil {
			return false, err
		}
		net = d.Firm.Network()
	}
	loans = slices.DeleteFunc(loans, func(l store.Loan) bool { return !l.Cutoff.Before(net.Cutoff(committed + 1)) })
	if len(loans) > 0 {
		if err := d.update(ctx, net, committed, loans); err != nil {
			return false, err
		}
	}
	d.followed = committed
	return true, nil
}

func lengthAt(net *protocol.Network, now time.Time) time.Duration {
	cycle := net.Due(now) + 1
	return net.Cutoff(cycle).Sub(net.Opened(cycle))
}

// update is for loans that no cycle after a committed one can save.
func (d *desk) update(ctx context.Context, net *protocol.Network, committed uint64, loans []store.Loan) error {
	trades, err := d.trades(client.AtLeast(ctx, api.PointOf(map[api.Mark]uint64{api.CycleMark: committed})), loans)
	if err != nil {
		return err
	}
	var changed []store.Loan
	for i, l := range loans {
		state := stateOf(trades[i])
		if trades[i].State == client.Forgotten {
			state = ended
		}
		if state != l.State {
			l.State = state
			changed = append(changed, l)
		}
	}
	if changed == nil {
		return nil
	}
	if err := d.cancelLapsed(ctx, changed); err != nil {
		return err
	}
	return d.commit(ctx, net, func(tx *store.Tx) {
		for _, l := range changed {
			switch l.State {
			case ended, lapsed, failed:
				if tx.RemoveLoan(d.role, l) {
					d.noteEnd(tx, net, l)
				}
			default:
				tx.SaveLoanState(d.role, l)
			}
		}
	})
}

// cancelLapsed takes off the staff's lists the sides that still await approval or a lasting answer, and can no longer match.
func (d *desk) cancelLapsed(ctx context.Context, loans []store.Loan) error {
	references, err := store.View(ctx, d.Store, func(tx *store.Tx) (references []string) {
		for _, l := range loans {
			if l.State != lapsed {
				continue
			}
			if e := tx.Entry(referenceOf(d.role, l)); e != nil && (e.Unsent() || e.Outcome == store.Unknown || e.Outcome == "provisional") {
				references = append(references, e.Reference)
			}
		}
		return references
	})
	if err != nil {
		return err
	}
	return d.Gateway.Cancel(ctx, references)
}

// noteEnd stops the line of a loan that has failed, until somebody gives it a limit again.
func (d *desk) noteEnd(tx *store.Tx, net *protocol.Network, l store.Loan) {
	switch l.State {
	case lapsed:
		setNote(tx, d.role, l.Party, note(notMatched, net.Due(l.Cutoff), "a repo was not matched by the cut-off: see that both gateways run, agree on the terms, and have room in their daily sums"))
	case failed:
		why := fmt.Sprintf("%s: The repo %q of %d was never repaid, so the lender keeps its collateral, and the limit is now 0.", protocol.CloseFailed, l.ID, l.Date)
		tx.SetLine(d.role, store.Line{Party: l.Party, Note: why})
		tx.Log("the gateway", "stopped-credit", referenceOf(d.role, l), why)
	}
}

// trades reads what is saved under some loans' identities.
func (d *desk) trades(ctx context.Context, loans []store.Loan) ([]client.Trade, error) {
	ids := make([]protocol.Identity, len(loans))
	for i, l := range loans {
		ids[i] = d.side(l).Identity
	}
	trades, err := d.Firm.Trades(ctx, ids...)
	if i := slices.IndexFunc(trades, func(t client.Trade) bool { return t.State == "" && !t.Reason.Dated() }); err == nil && i >= 0 {
		err = &client.RefusedError{Reason: trades[i].Reason}
	}
	return trades, err
}
