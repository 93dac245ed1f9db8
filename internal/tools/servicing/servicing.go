// Package servicing pays a bond's coupons and redeems it, for a paying agent and for the bond's holders.
//
// No node knows of either. A coupon is one transfer to each holder, and a redemption is one purchase from each. Their ids follow
// from what they are for, so a run keeps nothing on its own disk, and any computer can finish it. README.md has those ids.
package servicing

import (
	"context"
	"fmt"
	"math/big"
	"regexp"
	"slices"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// The reasons that this package gives, beside the network's.
const (
	BadList       protocol.Reason = "BAD_LIST"
	BadRate       protocol.Reason = "BAD_RATE"
	CouponDiffers protocol.Reason = "COUPON_DIFFERS"
	OldList       protocol.Reason = "OLD_LIST"
	NoOffer       protocol.Reason = "NO_OFFER"
	LowPrice      protocol.Reason = "LOW_PRICE"
)

// A Refusal says why nothing was paid, offered or accepted.
type Refusal struct {
	Reason protocol.Reason
	Advice string
}

func (r *Refusal) Error() string { return string(r.Reason) + ": " + r.Advice }

func refuse(reason protocol.Reason, format string, args ...any) error {
	return &Refusal{Reason: reason, Advice: fmt.Sprintf(format, args...)}
}

// check returns the refusal for one of the network's reasons, or nil for OK.
func check(reason protocol.Reason) error {
	if reason == protocol.OK {
		return nil
	}
	return &Refusal{Reason: reason, Advice: reason.Advice()}
}

// A State says how far a coupon or a redemption has come for one holder.
type State string

// The states.
const (
	Due     State = "due"     // to be paid or offered, as far as this run knows
	Own     State = "own"     // the holder is the agent itself
	Nothing State = "nothing" // it comes to less than a minor unit
	Refused State = "refused"

	Paid       State = "paid"
	PaidBefore State = "paid before"

	Pledged  State = "pledged"  // none of the holder's bonds is free
	Offered  State = "offered"  // the holder has yet to answer
	Accepted State = "accepted" // the trade has yet to settle
	Redeemed State = "redeemed"
	Ended    State = "ended" // the offer was withdrawn or has expired, or its trade was rejected
)

// An Entitlement is what one holder is to get, and what has become of that.
type Entitlement struct {
	client.Holder
	Cash  uint64
	State State
	// Reason says why it is Refused or has Ended.
	Reason protocol.Reason
	// ID is that of its transfer or its trade, if it has one.
	ID string
}

// A Run is one go at a coupon or a redemption. It has read what earlier runs have done, and has so far sent nothing.
type Run interface {
	// Entitlements has one for each holder in the list, in order.
	Entitlements() []Entitlement
	// Step sends the next part, and reports whether there is more. After an error, begin a new run.
	Step(ctx context.Context) (more bool, _ error)
}

// A Rate is an exact share of a face amount.
type Rate struct{ share *big.Rat }

var (
	percentForm = regexp.MustCompile(`^[0-9]{1,3}(\.[0-9]{1,18})?$`)
	periodForm  = regexp.MustCompile(`^[1-9][0-9]{0,5}(/[1-9][0-9]{0,5})?$`)
)

// ParseRate reads a percentage such as 4.25, and the fraction of it that is meant, such as 1 or 182/365.
func ParseRate(percent, period string) (Rate, error) {
	share := new(big.Rat)
	if percentForm.MatchString(percent) {
		share.SetString(percent)
	}
	if share.Sign() == 0 {
		return Rate{}, refuse(BadRate, "%.40q is no percentage of the face amount. Write one above 0 and below 1000, in digits with a point, such as 4.25.", percent)
	}
	if !periodForm.MatchString(period) {
		return Rate{}, refuse(BadRate, "%.40q is no part of a year. Write a fraction, such as 1/2 or 182/365.", period)
	}
	part, _ := new(big.Rat).SetString(period)
	return Rate{share: share.Mul(share, part).Quo(share, big.NewRat(100, 1))}, nil
}

// of returns the rate's share of some units of a security, in minor units. It is rounded down, once, so that
// holders together never get more than the rate's share of the whole issue, however that is divided.
func (r Rate) of(net *protocol.Network, isin string, units uint64) *big.Int {
	cash := new(big.Int).SetUint64(units)
	cash.Mul(cash, new(big.Int).SetUint64(net.FaceValue(isin)))
	cash.Mul(cash, r.share.Num())
	return cash.Quo(cash, r.share.Denom())
}

// entitle works out what a holder gets from an agent for some of its units.
func (r Rate) entitle(net *protocol.Network, isin, agent string, holder client.Holder, units uint64) (Entitlement, error) {
	switch cash := r.of(net, isin, units); {
	case holder.Member == agent:
		return Entitlement{Holder: holder, State: Own}, nil
	case cash.Sign() == 0:
		return Entitlement{Holder: holder, State: Nothing}, nil
	case !cash.IsInt64():
		return Entitlement{}, refuse(protocol.BadAmount, "%s would get %d, which is more than an account can hold.", holder.Member, cash)
	default:
		return Entitlement{Holder: holder, State: Due, Cash: cash.Uint64()}, nil
	}
}

// An Account is a member's view of its cash, such as a [client.Handle].
type Account interface {
	Name() string
	CatchUp(ctx context.Context) error
	LedgerPositions(ctx context.Context, ledger protocol.Group, q client.Query) (client.Holdings, error)
}

// cashOf returns what an agent can pay with. Read it before what has been paid: a payment by another run in between then
// counts as made, but not as spent. The other way round, it would look like a shortfall.
func cashOf(ctx context.Context, net *protocol.Network, agent Account) (uint64, error) {
	if m, ok := net.Member(agent.Name()); !ok {
		return 0, check(protocol.UnknownMember)
	} else if net.Suspended(m) {
		return 0, check(protocol.MemberSuspended)
	}
	if err := agent.CatchUp(ctx); err != nil {
		return 0, err
	}
	held, err := agent.LedgerPositions(ctx, protocol.ReserveLedger, client.Query{})
	return unreserved(held.Of(protocol.CashName)), err
}

// unreserved counts what a cycle has locked too, since a payment waits for that.
func unreserved(p client.Position) uint64 { return p.Available + p.Locked - p.Reserved }

// Total adds up the cash of the entitlements that are in some states, and counts them.
func Total(all []Entitlement, states ...State) (cash *big.Int, holders int) {
	cash = new(big.Int)
	for i := range all {
		if slices.Contains(states, all[i].State) {
			cash.Add(cash, new(big.Int).SetUint64(all[i].Cash))
			holders++
		}
	}
	return cash, holders
}

// requireCash fails unless the agent has the total of the entitlements that are in some states.
func requireCash(net *protocol.Network, has uint64, all []Entitlement, states ...State) error {
	total, holders := Total(all, states...)
	lack := new(big.Int).Sub(total, new(big.Int).SetUint64(has))
	if lack.Sign() <= 0 {
		return nil
	}
	return refuse(protocol.Shortfall, "%d holders are still to get %s %s, and you have %s. Nothing was sent. Deposit %d minor units, and try again.",
		holders, net.Currency.Decimal(total), net.Currency.Code, net.Currency.Format(has), lack)
}

// inState returns the places of the entitlements that are in a state.
func inState(all []Entitlement, state State) (places []int) {
	for i := range all {
		if all[i].State == state {
			places = append(places, i)
		}
	}
	return places
}
