package servicing

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A Redemption is an agent's offer to buy the free bonds of all the holders in a list. Each offer is a side, so bonds move only with
// their holder's signature and against its cash. A later list brings the offers up to date, as when pledged bonds have been released.
type Redemption struct {
	*List
	Price Rate
}

func redemptionID(isin string, cycle uint64) string {
	return fmt.Sprintf("redemption:%s:%d", isin, cycle)
}

// RedemptionOf reports whether a trade is a redemption, which is a sale with such an id and no optional term. It returns the cycle of its list.
func RedemptionOf(id protocol.Identity, t protocol.Terms) (cycle uint64, ok bool) {
	if !strings.HasPrefix(id.TradeID, "redemption:") || id.Venue != "" || t != (protocol.Terms{ISIN: t.ISIN, Quantity: t.Quantity, Cash: t.Cash}) {
		return 0, false
	}
	cycle, _ = strconv.ParseUint(id.TradeID[strings.LastIndexByte(id.TradeID, ':')+1:], 10, 64) // The whole id is compared below.
	return cycle, id.TradeID == redemptionID(t.ISIN, cycle)
}

// offerOf is RedemptionOf for a side, which must be a buyer's for one security.
func offerOf(s client.SideStatus, isin string) (cycle uint64, ok bool) {
	cycle, ok = RedemptionOf(s.Identity, s.Terms)
	return cycle, ok && s.From == protocol.BuyerParty && s.Terms.ISIN == isin
}

type redemptionRun struct {
	Redemption
	client *client.Client
	net    *protocol.Network
	agent  *client.Handle
	all    []Entitlement
	// outdated has the open offers from earlier lists that this one does not bear out.
	outdated []protocol.SideID
}

// Begin finds who still needs an offer. It fails with a [Refusal] if the agent lacks the cash for all that is offered and not yet accepted.
func (d Redemption) Begin(ctx context.Context, c *client.Client, agent *client.Handle) (Run, error) {
	net := c.Network()
	r := &redemptionRun{Redemption: d, client: c, net: net, agent: agent, all: make([]Entitlement, len(d.Holders))}
	if asset, _ := net.Asset(d.ISIN); net.Delisted(asset) {
		return nil, refuse(protocol.SecurityDelisted, "No trade in %s can settle any more. Its holders can still transfer it, and TitleNet's issuer can burn it.", d.ISIN)
	}
	for i, h := range d.Holders {
		var err error
		r.all[i], err = d.Price.entitle(net, d.ISIN, agent.Name(), h, h.Quantity-h.Pledged)
		if err != nil {
			return nil, err
		}
		if r.all[i].State == Nothing && h.Pledged > 0 {
			r.all[i].State = Pledged
		}
	}
	cash, err := cashOf(ctx, net, agent)
	if err != nil {
		return nil, err
	}
	// An offer that is accepted during these reads is seen by a later one.
	for _, find := range []func(context.Context) error{r.findOffers, r.findOutcomes, r.findEarlierOffers, r.findEarlierTrades} {
		if err := find(ctx); err != nil {
			return nil, err
		}
	}
	if inState(r.all, Due) == nil {
		return r, nil
	}
	return r, requireCash(net, cash, r.all, Due, Offered)
}

func (r *redemptionRun) Entitlements() []Entitlement { return r.all }

// offer returns the agent's side for one holder. Its trade date is that of the list, so it is the same side on any day.
func (r *redemptionRun) offer(e *Entitlement) protocol.Obligation {
	id := redemptionID(r.ISIN, r.Cycle)
	return protocol.Obligation{
		Identity: protocol.Identity{TradeDate: r.net.Day(r.Cycle), Buyer: r.agent.Name(), Seller: e.Member, TradeID: id},
		Terms:    protocol.Terms{ISIN: r.ISIN, Quantity: e.Quantity - e.Pledged, Cash: e.Cash},
		Side:     protocol.Side{From: protocol.BuyerParty, Reference: id},
	}
}

// findOffers reads what has become of this list's own offers.
func (r *redemptionRun) findOffers(ctx context.Context) error {
	due := inState(r.all, Due)
	ids := make([]protocol.SideID, len(due))
	for n, i := range due {
		ids[n] = new(r.offer(&r.all[i])).SideID()
		r.all[i].ID = ids[n].TradeID
	}
	statuses, err := r.agent.SideStatus(ctx, ids...)
	if err != nil {
		return err
	}
	for n, i := range due {
		switch e, s := &r.all[i], statuses[n]; {
		case s.State == client.Unknown:
		case s.State == "":
			return check(s.Reason)
		case s.State == client.Forgotten:
			return refuse(OldList, "The network no longer remembers the day of cycle %d. Get a new list.", r.Cycle)
		case s.State != client.Unmatched && s.State != client.Matched:
			e.State = Ended
		case s.Terms != r.offer(e).Terms:
			return refuse(protocol.SideChanged, "You have offered %s %d for %d units with the list of cycle %d. Nothing was sent. To change the price, use the list of a later cycle.",
				e.Member, s.Terms.Cash, s.Terms.Quantity, r.Cycle)
		case s.State == client.Matched:
			e.State = Accepted
		default:
			e.State = Offered
		}
	}
	return nil
}

func (r *redemptionRun) dueByHolder() map[string]*Entitlement {
	due := map[string]*Entitlement{}
	for _, i := range inState(r.all, Due) {
		due[r.all[i].Member] = &r.all[i]
	}
	return due
}

// findEarlierOffers lets an open offer from an earlier list stand if it is still right, since its holder may be about to accept it.
func (r *redemptionRun) findEarlierOffers(ctx context.Context) error {
	due := r.dueByHolder()
	for s, err := range r.agent.UnmatchedSides(ctx, client.SideQuery{}) {
		if err != nil {
			return err
		}
		cycle, ok := offerOf(s, r.ISIN)
		switch e := due[s.Seller]; {
		case !ok || cycle == r.Cycle:
		case cycle > r.Cycle:
			return refuse(OldList, "You have made offers with the list of cycle %d, and this one is of cycle %d. Nothing was sent.", cycle, r.Cycle)
		case e != nil && e.State == Due && s.Terms == r.offer(e).Terms:
			e.State = Offered
			e.ID = s.TradeID
		default:
			r.outdated = append(r.outdated, s.SideID)
		}
	}
	return nil
}

// findEarlierTrades makes no offer to a holder that has accepted another list's, if that had not settled by this list's cycle.
// This list still shows those bonds as the holder's.
func (r *redemptionRun) findEarlierTrades(ctx context.Context) error {
	due := r.dueByHolder()
	if len(due) == 0 {
		return nil
	}
	note := func(o *client.Outcome, state State) {
		if _, ok := RedemptionOf(o.Identity, o.Terms); ok && o.ISIN == r.ISIN && due[o.Seller] != nil {
			*due[o.Seller] = Entitlement{Holder: due[o.Seller].Holder, Cash: o.Cash, State: state, ID: o.TradeID}
		}
	}
	for o, err := range r.agent.OpenTrades(ctx, client.OpenQuery{}) {
		if err != nil {
			return err
		}
		note(&o, Accepted)
	}
	last, err := r.client.LastCommitted(ctx)
	if err != nil || last <= r.Cycle {
		return err
	}
	for page, err := range r.agent.Outcomes(ctx, client.Cursor{Cycle: r.Cycle + 1}, last) {
		if err != nil {
			return err
		}
		for i := range page.Outcomes {
			if o := &page.Outcomes[i]; o.State == client.Settled {
				note(o, Redeemed)
			}
		}
	}
	return nil
}

// findOutcomes says which of the accepted offers have ended.
func (r *redemptionRun) findOutcomes(ctx context.Context) error {
	accepted := inState(r.all, Accepted)
	trades := make([]protocol.Identity, len(accepted))
	for n, i := range accepted {
		trades[n] = r.offer(&r.all[i]).Identity
	}
	statuses, err := r.agent.Status(ctx, trades...)
	if err != nil {
		return err
	}
	for n, i := range accepted {
		if s := statuses[n]; s.State == client.Settled {
			r.all[i].State = Redeemed
		} else if s.State == client.Rejected {
			r.all[i].State = Ended
			r.all[i].Reason = s.Reason
		}
	}
	return nil
}

// withdraw ends some outdated offers. A holder that has accepted one meanwhile gets no other from this run.
func (r *redemptionRun) withdraw(ctx context.Context, offers []protocol.SideID) error {
	answers, err := r.agent.WithdrawSides(ctx, offers...)
	if err != nil {
		return err
	}
	for n, a := range answers {
		if a.Reason != protocol.AlreadyMatched {
			if !a.Saved() && !a.Forgotten() {
				return check(a.Reason)
			}
		} else if i := slices.IndexFunc(r.all, func(e Entitlement) bool { return e.Member == offers[n].Seller && e.State == Due }); i >= 0 {
			r.all[i].State = Accepted
			r.all[i].ID = offers[n].TradeID
			r.all[i].Cash = a.Match.Cash
		}
	}
	return nil
}

func (r *redemptionRun) Step(ctx context.Context) (more bool, _ error) {
	if some := r.outdated[:min(len(r.outdated), api.MaxRows)]; len(some) > 0 {
		r.outdated = r.outdated[len(some):]
		return true, r.withdraw(ctx, some)
	}
	due := inState(r.all, Due)
	due = due[:min(len(due), api.MaxRows)]
	if len(due) == 0 {
		return false, nil
	}
	sides := make([]protocol.Obligation, len(due))
	for n, i := range due {
		sides[n] = r.offer(&r.all[i])
	}
	answers, err := r.agent.SendSides(ctx, sides...)
	for n, i := range due {
		switch e, a := &r.all[i], answers[n]; {
		case a.Saved():
			e.State = Accepted
		case a.Kept():
			e.State = Offered
		case a.Answered:
			e.State = Refused
			e.Reason = a.Reason
		}
	}
	return true, err
}
