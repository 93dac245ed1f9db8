package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// SendSides signs and sends the member's own sides of some trades. Each needs a reference in its Side, which
// must be new for its trade date, parties and trade id. A side may lack a trade id.
//
// An answer is [Answer.Saved] if the side is matched, and is then the acknowledgement of the obligation that
// [protocol.Obligation.Trade] names. It is [Answer.Kept] if the side waits for the counterparty's. Use
// [Handle.SideStatus] to learn what becomes of it, or send it again to have the acknowledgement with its proof.
//
//	side := protocol.Obligation{Identity: id, Terms: terms, Side: protocol.Side{Reference: "OUR-1"}}
//	answers, err := buyer.SendSides(ctx, side)
func (h *Handle) SendSides(ctx context.Context, sides ...protocol.Obligation) ([]Answer, error) {
	sides = slices.Clone(sides)
	for i := range sides {
		sides[i].Side.From = cmp.Or(sides[i].Side.From, sides[i].PartyOf(h.name))
	}
	return h.signAndSubmit(ctx, sides)
}

// WithdrawSides withdraws some of the member's sides for good, also ones that have not arrived. An answer is [Answer.Saved] if
// the side can never be matched. It has the reason [protocol.AlreadyMatched], and the match, if the withdrawal came too late.
func (h *Handle) WithdrawSides(ctx context.Context, ids ...protocol.SideID) ([]Answer, error) {
	withdrawals := make([]protocol.Obligation, len(ids))
	for i, id := range ids {
		id.From = cmp.Or(id.From, id.PartyOf(h.name))
		withdrawals[i] = id.Withdrawal()
	}
	return h.signAndSubmit(ctx, withdrawals)
}

// RequestCancellation asks, for this member alone, to cancel some saved trades. A request cannot be taken back. Its answer
// is [Answer.Kept] until the counterparty has asked too, and the trade stays due meanwhile. The second request is a
// cancellation like any other, and is decided as in [Handle.Cancel]. So is a first request, if the trade is seen to have ended.
//
// It reads each trade's status first, and signs nothing for a trade that is not saved. The answer
// then has no proof, and its reason is [protocol.NotSaved], [protocol.Forgotten], or why the question was refused.
func (h *Handle) RequestCancellation(ctx context.Context, identities ...protocol.Identity) ([]Cancellation, error) {
	return h.requestCancellation(ctx, identities, false)
}

// GiveUpCloses is [Handle.RequestCancellation] for the closes of repos, which nothing else can cancel. Once both parties have asked, and
// neither is suspended, each keeps what the open gave it. An open that has yet to settle is cancelled too. Won speaks of the close.
// A trade that is no repo gets [protocol.NotSaved].
func (h *Handle) GiveUpCloses(ctx context.Context, identities ...protocol.Identity) ([]Cancellation, error) {
	if !h.client.Network().TakesCloses() {
		if err := h.client.Refresh(ctx); err != nil {
			return make([]Cancellation, len(identities)), err
		}
	}
	return h.requestCancellation(ctx, identities, true)
}

func (h *Handle) requestCancellation(ctx context.Context, identities []protocol.Identity, ofCloses bool) ([]Cancellation, error) {
	results := make([]Cancellation, len(identities))
	for _, id := range identities {
		if id.PartyOf(h.name) == 0 {
			return results, fmt.Errorf("%q is no party to trade %q", h.name, id.TradeID)
		}
	}
	statuses, err := h.Status(ctx, identities...)
	if err != nil {
		return results, err
	}
	var sent []int
	var requests []protocol.Obligation
	for i, status := range statuses {
		if status.FirstCycle == 0 || ofCloses && !status.IsRepo() {
			results[i] = Cancellation{Answer: Answer{Answer: protocol.Answer{Reason: whyNotSaved(status)}, Answered: true}, Status: status}
			continue
		}
		request := identities[i].CancellationRequest(identities[i].PartyOf(h.name), status.FirstCycle)
		if ofCloses {
			request = identities[i].RequestToGiveUp(request.Side.From, status.FirstCycle)
		}
		if err := h.SignObligation(&request); err != nil {
			return results, err
		}
		sent = append(sent, i)
		requests = append(requests, request)
	}
	answers, err := h.Cancel(ctx, requests...)
	var kept []int
	for i, row := range sent {
		results[row] = answers[i]
		if answers[i].Kept() {
			kept = append(kept, row)
		}
	}
	// A shard keeps a request for any saved trade, since it does not know which have ended. One may have since the first read.
	latest := pick(statuses, kept)
	if err == nil {
		latest, err = h.Status(ctx, pick(identities, kept)...)
		err = AfterSending(protocol.Council, err)
	}
	for i, row := range kept {
		for _, status := range []Status{statuses[row], latest[i]} {
			if status.Final() || !ofCloses && status.PastChange() {
				results[row].decide(status, true)
			}
		}
	}
	return results, err
}

// whyNotSaved returns the reason that a request would get, given the status of a trade without a first cycle.
func whyNotSaved(s Status) protocol.Reason {
	if s.State == Forgotten {
		return protocol.Forgotten
	}
	return cmp.Or(s.Reason, protocol.NotSaved)
}

func (h *Handle) signAndSubmit(ctx context.Context, rows []protocol.Obligation) ([]Answer, error) {
	for i := range rows {
		if err := h.SignObligation(&rows[i]); err != nil {
			return make([]Answer, len(rows)), err
		}
	}
	return h.Submit(ctx, rows...)
}

// The states of a side, besides Unknown and Forgotten.
const (
	Unmatched State = "unmatched" // kept, and shown to the counterparty
	Matched   State = "matched"   // part of a saved trade
	Withdrawn State = "withdrawn"
	Expired   State = "expired"
	// Conflict says that both parties signed other terms under the side's trade id while it waited.
	Conflict State = "conflict"
)

// A SideStatus says what became of a side.
type SideStatus struct {
	protocol.SideID
	// State is empty if the question was refused, for this Reason, or beside an error if it went unanswered.
	State  State
	Reason protocol.Reason
	// Terms are as the sender signed them. Only the sender is told its Tolerance.
	Terms     protocol.Terms
	Tolerance uint64
	// Hold says that it was sent on hold. HoldTold is false for the counterparty, and if authorities of an earlier release have answered.
	Hold, HoldTold bool
	// Differs names the terms in which an unmatched side differs from the opposite one with its trade id. In a
	// Conflict it names those in which it differs from the saved trade.
	Differs protocol.TermSet
	// CounterpartWithdrawn says that the opposite side with its trade id was withdrawn, and that none has taken its place.
	CounterpartWithdrawn bool
	// ExpiresMS is the latest cut-off of a cycle for which an unmatched side can be matched, in Unix milliseconds.
	ExpiresMS int64
	// Trade is the identity of a matched side's trade, for [Handle.Status]. Match has the cash that settles.
	Trade      protocol.Identity
	Match      protocol.Match
	FirstCycle uint64

	number uint64 // gives the age of an unmatched side
}

// Code returns the code by which ISO 20022's sese.024 says why a side is unmatched, or nothing if it is not.
func (s SideStatus) Code() string {
	switch {
	case s.State != Unmatched:
		return ""
	case s.Differs&protocol.TermISIN != 0:
		return "DSEC"
	case s.Differs&protocol.TermQuantity != 0:
		return "DQUA"
	case s.Differs&(protocol.TermCash|protocol.TermCloseCash) != 0:
		return "DMON"
	case s.Differs&protocol.TermSettlementDate != 0:
		return "DDAT"
	case s.Differs != 0:
		return "OTHR"
	case s.CounterpartWithdrawn:
		return "CPCA"
	}
	return "CMIS"
}

// SideStatus says what became of any number of sides, which are the member's own or name it as the counterparty. An id
// without From stands for the member's own. Three authorities agree on each, and five on Unknown. An answer may lag.
func (h *Handle) SideStatus(ctx context.Context, ids ...protocol.SideID) ([]SideStatus, error) {
	ids = slices.Clone(ids)
	statuses := make([]SideStatus, len(ids))
	var sendable []int
	for i := range ids {
		id := &ids[i]
		id.From = cmp.Or(id.From, id.PartyOf(h.name))
		statuses[i].SideID = *id
		if id.Venue == "" && carriable(id.Buyer, id.Seller, id.TradeID, id.Reference) {
			sendable = append(sendable, i)
		} else {
			statuses[i].Reason = h.client.Network().CheckSideID(id)
		}
	}
	identity := func(row int) *protocol.Identity { return &ids[row].Identity }
	return statuses, h.client.byShard(h.seen.floorOf(ctx), sendable, identity, func(ctx context.Context, shard int, part []int) error {
		p := poll[SideStatus]{
			client: h.client, group: protocol.Council, shard: &shard, pace: &h.client.readPace, rows: len(part),
			need: believed(protocol.Council), same: equal[SideStatus],
			ask: func(ctx context.Context, n *node, rows []int) ([]ballot[SideStatus], error) {
				return h.sidesAt(ctx, n, shard, pick(ids, pick(part, rows)))
			},
		}
		got, err := p.run(ctx)
		for i, row := range part {
			statuses[row] = got[i]
			statuses[row].SideID = ids[row]
		}
		return err
	})
}

func (h *Handle) sidesAt(ctx context.Context, n *node, shard int, ids []protocol.SideID) ([]ballot[SideStatus], error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return nil, err
	}
	request := &pb.GetSidesRequest{Pass: authToken, Shard: uint32(shard)}
	for _, id := range ids {
		request.Sides = append(request.Sides, api.FromSideID(id))
	}
	response, err := n.matching.GetSides(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Statuses) != len(ids) {
		return nil, falsify("it has the wrong number of rows")
	}
	ballots := make([]ballot[SideStatus], len(ids))
	for i, m := range response.Statuses {
		s := SideStatus{
			State: stateOf(pb.SideStatus_State_name, int32(m.GetState())), Reason: reasonOf(m.GetRefusal()),
			Terms: api.ToTerms(m.GetTerms()), Tolerance: m.GetTerms().GetTolerance(), Hold: m.GetHold(), HoldTold: m.Hold != nil,
			Differs: protocol.TermSet(m.GetDiffers()), CounterpartWithdrawn: m.GetCounterpartWithdrawn(), ExpiresMS: m.GetExpiresMs(),
			Match: api.ToMatch(m.GetMatch()), FirstCycle: m.GetFirstCycle(), number: m.GetNumber(),
		}
		if s.State == Matched {
			s.Trade = ids[i].Identity
			s.Trade.TradeID = protocol.Side{From: ids[i].From, Reference: ids[i].Reference}.SettledID(ids[i].TradeID, s.Match.Reference)
		}
		if !passing(s.Reason) {
			ballots[i] = ballot[SideStatus]{value: s, need: needFor(s.State), dated: s.Reason.Dated()}
		}
	}
	return ballots, nil
}

// A SideQuery narrows a list of unmatched sides. Its zero value lists them all.
type SideQuery struct {
	// With, unless it is empty, names the only other party whose trades are listed.
	With string
	// MostEach, unless it is zero, lists only about so many of the oldest for each other party in each shard.
	// One member's flood of allegements then hides nobody else's.
	MostEach int
	// From is where to begin. [Handle.SideCursorAfter] makes it of a side in the same list.
	From SideCursor
}

// A SideCursor is a place in a list of unmatched sides. The zero one is the beginning.
type SideCursor struct {
	shard int
	sideCursor
}

// SideCursorAfter returns the place after a side that a list has yielded.
func (h *Handle) SideCursorAfter(s SideStatus) SideCursor {
	net := h.client.Network()
	other, _ := net.Member(s.Name(s.PartyOf(h.name).Other())) // The list has learnt of that member.
	return SideCursor{shard: net.Shard(&s.Identity), sideCursor: sideCursor{other: other, number: s.number + 1}}
}

// String writes the cursor as three numbers with dots between.
func (c SideCursor) String() string { return fmt.Sprintf("%d.%d.%d", c.shard, c.other, c.number) }

// UnmarshalText undoes String.
func (c *SideCursor) UnmarshalText(text []byte) error {
	var got SideCursor
	_, _ = fmt.Sscanf(string(text), "%d.%d.%d", &got.shard, &got.other, &got.number) // The text is compared below.
	if string(text) != got.String() || got.shard < 0 {
		return fmt.Errorf("%q is no cursor of a list of sides", text)
	}
	*c = got
	return nil
}

// UnmatchedSides lists the member's own unmatched sides: shard by shard, then by the other party, oldest first. Three authorities
// agree that each is unmatched. A side is left out only if it was not unmatched throughout, or if the authorities lag.
func (h *Handle) UnmatchedSides(ctx context.Context, q SideQuery) iter.Seq2[SideStatus, error] {
	return h.listSides(ctx, q, false)
}

// Allegements is UnmatchedSides for other members' sides that name this member as their counterparty.
func (h *Handle) Allegements(ctx context.Context, q SideQuery) iter.Seq2[SideStatus, error] {
	return h.listSides(ctx, q, true)
}

// A sideCursor is a place in one shard's list of sides.
type sideCursor struct {
	other  protocol.Member
	number uint64
}

var endOfSides = sideCursor{other: math.MaxUint32, number: math.MaxUint64}

func (c sideCursor) compare(d sideCursor) int {
	return cmp.Or(cmp.Compare(c.other, d.other), cmp.Compare(c.number, d.number))
}

func (h *Handle) listSides(ctx context.Context, q SideQuery, allegements bool) iter.Seq2[SideStatus, error] {
	return func(yield func(SideStatus, error) bool) {
		var first protocol.Member
		if q.With != "" {
			var err error
			first, err = h.client.member(ctx, q.With)
			if err != nil {
				yield(SideStatus{}, err)
				return
			}
		}
		for shard := q.From.shard; shard < h.client.Network().Shards; shard++ {
			from := sideCursor{other: first}
			if shard == q.From.shard && (q.With == "" || q.From.other == first) {
				from = q.From.sideCursor
			}
			for from != endOfSides {
				page, next, err := h.pageOfSides(ctx, sideList{SideQuery: q, allegements: allegements, shard: shard}, from)
				if err != nil {
					yield(SideStatus{}, err)
					return
				}
				for _, side := range page {
					if !yield(side, nil) {
						return
					}
				}
				from = next
			}
		}
	}
}

type sideList struct {
	SideQuery
	allegements bool
	shard       int
}

// pageOfSides returns the sides from one cursor up to the next.
func (h *Handle) pageOfSides(ctx context.Context, list sideList, from sideCursor) (page []SideStatus, next sideCursor, err error) {
	page, err = inOneEpoch(h.client, func() (sides []SideStatus, err error) {
		sides, next, err = h.confirmSides(ctx, list, from)
		return sides, err
	})
	return page, next, err
}

// confirmSides makes a page of the sides that any authority names, and that three confirm.
func (h *Handle) confirmSides(ctx context.Context, list sideList, from sideCursor) (page []SideStatus, next sideCursor, _ error) {
	candidates, next, err := h.nameSides(ctx, list, from)
	if err != nil {
		return nil, next, err
	}
	page, err = h.SideStatus(ctx, candidates...)
	if err != nil {
		return nil, next, err
	}
	page = slices.DeleteFunc(page, func(s SideStatus) bool { return s.State != Unmatched })

	// A side's place goes by the number of the other party, who may be newer than the client's configuration version.
	others := map[string]protocol.Member{}
	otherOf := func(s SideStatus) string { return s.Name(s.PartyOf(h.name).Other()) }
	for _, s := range page {
		others[otherOf(s)], err = h.client.member(ctx, otherOf(s))
		if err != nil {
			return nil, next, err
		}
	}
	place := func(s SideStatus) sideCursor { return sideCursor{other: others[otherOf(s)], number: s.number} }
	page = slices.DeleteFunc(page, func(s SideStatus) bool {
		at := place(s)
		return at.compare(from) < 0 || at.compare(next) >= 0 || list.With != "" && at.other != from.other
	})
	slices.SortFunc(page, func(a, b SideStatus) int { return place(a).compare(place(b)) })
	return page, next, nil
}

// nameSides asks five authorities for a page, and returns all that any of them names. The page ends where the middle one's
// does. So some honest authority has listed all up to there, and Byzantine ones cannot make it shorter than an honest page.
func (h *Handle) nameSides(ctx context.Context, list sideList, from sideCursor) (named []protocol.SideID, next sideCursor, _ error) {
	quorum := protocol.Council.Quorum()
	p := poll[*pb.ListSidesResponse]{
		client: h.client, group: protocol.Council, shard: &list.shard, pace: &h.client.pagePace, rows: 1, need: quorum, same: alike[*pb.ListSidesResponse],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[*pb.ListSidesResponse], error) {
			page, err := h.listSidesAt(ctx, n, list, from)
			return []ballot[*pb.ListSidesResponse]{{value: page, need: quorum}}, err
		},
	}
	if _, err := p.run(h.seen.floorOf(ctx)); err != nil {
		return nil, next, err
	}
	network, ids := h.client.Network(), map[protocol.SideID]bool{}
	var ends []sideCursor
	for _, page := range p.said() {
		ends = append(ends, nextOf(page))
		for _, m := range page.Sides {
			id := api.ToSideID(m)
			own := id.PartyOf(h.name)
			if own != 0 && id.From != 0 && (id.From != own) == list.allegements && network.Shard(&id.Identity) == list.shard {
				ids[id] = true
			}
		}
	}
	slices.SortFunc(ends, sideCursor.compare)
	return slices.Collect(maps.Keys(ids)), ends[protocol.Council.Faults()], nil
}

func nextOf(page *pb.ListSidesResponse) sideCursor {
	if page.Next == nil {
		return endOfSides
	}
	return sideCursor{other: protocol.Member(page.Next.Other), number: page.Next.Number}
}

func (h *Handle) listSidesAt(ctx context.Context, n *node, list sideList, from sideCursor) (*pb.ListSidesResponse, error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return nil, err
	}
	page, err := n.matching.ListSides(ctx, &pb.ListSidesRequest{
		Pass: authToken, Shard: uint32(list.shard), Allegements: list.allegements, From: &pb.SideCursor{Other: uint32(from.other), Number: from.number},
		OneOther: list.With != "", MostEach: uint32(min(max(list.MostEach, 0), protocol.MaxUnmatchedSides)),
	})
	if err == nil && (len(page.Sides) > api.SidesPerPage || nextOf(page).compare(from) <= 0) {
		return nil, falsify(fmt.Sprintf("a page of %d sides is too long, or does not move on", len(page.Sides)))
	}
	return page, err
}
