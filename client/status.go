package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A State says how far an obligation, a cycle or a reservation has come.
type State string

// The states of an obligation. Unknown also serves for a reservation.
const (
	Unknown  State = "unknown" // not saved
	Pending  State = "pending" // saved, and its first cycle is not yet decided
	Carried  State = "carried" // left out so far, and to be tried again
	Waiting  State = "waiting" // put by until its settlement date
	Settled  State = "settled"
	Rejected State = "rejected"
	// Shaped is the state of a shaped trade or a repo for good. Only its parts are pending, carried, settled or rejected.
	Shaped State = "shaped"
	// Forgotten says that the trade date is no longer remembered. If it was ever saved, it has long had its outcome.
	Forgotten State = "forgotten"
)

// stateOf turns the API's name of a state into ours.
func stateOf(names map[int32]string, state int32) State {
	if state == 0 {
		return ""
	}
	return State(strings.ToLower(strings.TrimPrefix(names[state], "STATE_")))
}

// A Status says what became of an obligation.
type Status struct {
	// State is empty if the question was refused, or beside an error if it went unanswered.
	State      State  `json:"state"`
	FirstCycle uint64 `json:"first_cycle,omitzero"`
	// Cycle is where it settled, was rejected, or was last excluded. While an obligation with dates is
	// open, Cycle and Shortfall are as of the last cycle that changed its state or the account that was short.
	Cycle uint64 `json:"cycle,omitzero"`
	// Shortfall says why it is carried or rejected.
	Shortfall Shortfall `json:"shortfall,omitzero"`
	// Reason says why it was rejected or is queued or paused, or why the question was refused.
	Reason protocol.Reason `json:"reason,omitzero"`
	// TriedUntil is the last day that will try it, while an obligation with dates is waiting or carried.
	TriedUntil protocol.Date `json:"tried_until,omitzero"`
	Matching
	Holds
	// Parts has the parts of a shaped trade in order, or the open and the close of a repo. Proofs and feeds number them from 1.
	Parts []PartStatus `json:"parts,omitzero"`
}

// Holds is what a trade's status says of holds and urgent marks.
type Holds struct {
	// HeldBy says who was holding it, if that is why the status's cycle carried or rejected it.
	HeldBy protocol.Party `json:"held_by,omitzero"`
	// While the trade is open, OnHoldBy says who holds it now, and Own has the member's own conditions.
	// Feeds of outcomes leave both out. Of a shaped trade they are in the trade's status, and not in its parts'.
	OnHoldBy protocol.Party      `json:"on_hold_by,omitzero"`
	Own      protocol.Conditions `json:"own,omitzero"`
}

// Matching is what a trade's status says of rows that one party has sent alone.
type Matching struct {
	// Matched says that the trade was matched from sides.
	Matched bool `json:"matched,omitzero"`
	// While the trade is Unknown, UnmatchedSides says whose sides wait under its trade id, and SidesDiffer why they do not match if both do.
	UnmatchedSides protocol.Party   `json:"unmatched_sides,omitzero"`
	SidesDiffer    protocol.TermSet `json:"sides_differ,omitzero"`
	// CancellationRequestedBy says who has asked to cancel the trade, while it is open. Feeds leave it out.
	CancellationRequestedBy protocol.Party `json:"cancellation_requested_by,omitzero"`
}

// A PartStatus says what became of one of the obligations into which a shaped trade or a repo is divided.
type PartStatus struct {
	Quantity uint64 `json:"quantity,string"`
	Cash     uint64 `json:"cash,string"`
	// CloseMS is set for both legs of a repo. It says when the close falls due.
	CloseMS uint64 `json:"close_ms,omitzero,string"`
	Status
}

// IsRepo reports whether the two parts are the open and the close of a repo.
func (s Status) IsRepo() bool { return len(s.Parts) == 2 && s.Parts[0].CloseMS != 0 }

// PastChange reports whether no hold, mark or cancellation can reach the trade any more: it has ended, or it is a repo whose open has.
func (s Status) PastChange() bool { return s.Final() || s.IsRepo() && s.Parts[0].Final() }

// Paused reports whether the close of a repo is carried untried, during the suspension or the delisting that its Reason names.
func (s Status) Paused() bool {
	return s.State == Carried && (s.Reason == protocol.MemberSuspended || s.Reason == protocol.SecurityDelisted)
}

// Final reports whether the obligation is settled or rejected, or else whether every part of a shaped trade is one or the other.
func (s Status) Final() bool {
	if s.State == Shaped {
		return !slices.ContainsFunc(s.Parts, func(p PartStatus) bool { return !p.Final() })
	}
	return s.State == Settled || s.State == Rejected
}

// Queued reports whether a venue's trade is carried after an outage, until its parties' mandates have room. Its Reason says so.
// Only a trade that was saved before protocol version 4 can be.
// From version 3, the end of either mandate stops it for as long as it is.
func (s Status) Queued() bool { return s.State == Carried && s.Reason == protocol.OverMandate }

// Equal reports whether two statuses say the same.
func (s Status) Equal(other Status) bool {
	samePart := func(a, b PartStatus) bool {
		return a.Quantity == b.Quantity && a.Cash == b.Cash && a.CloseMS == b.CloseMS && a.Equal(b.Status)
	}
	return s.State == other.State && s.FirstCycle == other.FirstCycle && s.Cycle == other.Cycle &&
		s.Matching == other.Matching && s.Holds == other.Holds &&
		s.Shortfall == other.Shortfall && s.Reason == other.Reason && s.TriedUntil == other.TriedUntil && slices.EqualFunc(s.Parts, other.Parts, samePart)
}

// A Shortfall says which party could not pay or deliver. The two parties are told different things.
type Shortfall struct {
	Member string `json:"member"`
	// Asset is empty for the other party, unless it is what Member owed under this obligation.
	Asset string `json:"asset,omitzero"`
	// ShortfallAmount is the amount. It is zero for the other party.
	ShortfallAmount uint64 `json:"lacked,omitzero"`
	// KnockOn says that Member is not at fault: it was short only because others did not pay or deliver to it in that cycle.
	KnockOn bool `json:"knock_on,omitzero"`
}

// String describes the shortfall in a clause, such as "M0003 lacked 700 of CASH".
func (s Shortfall) String() string { return api.DescribeShortfall(s.message()) }

// Describe is String with the caller's own words for the amount, such as "7.00 EUR". They are used only if the amount is known.
func (s Shortfall) Describe(amount string) string {
	return api.DescribeShortfallOf(s.message(), amount)
}

func (s Shortfall) message() *pb.Shortfall {
	return &pb.Shortfall{Member: s.Member, Asset: s.Asset, Lacked: s.ShortfallAmount, KnockOn: s.KnockOn}
}

// Status says what became of any number of obligations to which the member is
// party, or which the venue has sent. Three authorities agree on each, and five on Unknown. An answer may lag.
//
// It speaks of whatever is saved under each identity. To learn whether that is a row of yours, use [Handle.Trades].
func (h *Handle) Status(ctx context.Context, identities ...protocol.Identity) ([]Status, error) {
	read, err := h.statusesAfter(ctx, identities, make([]uint64, len(identities)), false)
	statuses := make([]Status, len(read))
	for i := range read {
		statuses[i] = read[i].Status
	}
	return statuses, err
}

// A Trade is what is saved under an identity, and what became of it.
type Trade struct {
	Status
	// Terms are zero if nothing is saved, or if the authorities run a release that does not tell them.
	Terms protocol.Terms
	// OwnReference is that of the member's side, if the trade was matched from sides. It needs protocol version 3.
	OwnReference string
}

// Trades is [Handle.Status] with the terms that are saved. A row with other terms is not that trade, and never will be.
func (h *Handle) Trades(ctx context.Context, identities ...protocol.Identity) ([]Trade, error) {
	read, err := h.statusesAfter(ctx, identities, make([]uint64, len(identities)), true)
	trades := make([]Trade, len(read))
	for i := range read {
		trades[i] = read[i].Trade
	}
	return trades, err
}

// A statusAfter is a status, and whether it is known to heed some cycle. The status itself names only the cycle of its last change.
type statusAfter struct {
	Trade
	heeds bool
}

func (s statusAfter) equal(other statusAfter) bool {
	return s.heeds == other.heeds && s.Terms == other.Terms && s.OwnReference == other.OwnReference && s.Equal(other.Status)
}

// statusesAfter is Status, and also says of each obligation whether its status heeds the cycle that is given for it.
// The same authorities agree on both.
func (h *Handle) statusesAfter(ctx context.Context, identities []protocol.Identity, cycles []uint64, withTerms bool) ([]statusAfter, error) {
	statuses := make([]statusAfter, len(identities))
	messages := make([]*pb.Identity, len(identities))
	var sendable []int
	for i, id := range identities {
		switch {
		case !carriableID(id.TradeID):
			statuses[i].Reason = protocol.BadID
		case !carriable(id.Buyer, id.Seller):
			statuses[i].Reason = protocol.UnknownMember
		case !carriable(id.Venue):
			statuses[i].Reason = protocol.UnknownVenue
		default:
			messages[i] = api.FromIdentity(id)
			sendable = append(sendable, i)
		}
	}
	identity := func(row int) *protocol.Identity { return &identities[row] }
	return statuses, h.client.byShard(h.seen.floorOf(ctx), sendable, identity, func(ctx context.Context, shard int, part []int) error {
		p := poll[statusAfter]{
			client: h.client, group: protocol.Council, shard: &shard, pace: &h.client.readPace, rows: len(part),
			need: believed(protocol.Council), same: statusAfter.equal,
			ask: func(ctx context.Context, n *node, rows []int) ([]ballot[statusAfter], error) {
				asked := pick(part, rows)
				return h.statusAt(ctx, n, pick(messages, asked), pick(cycles, asked), withTerms)
			},
		}
		got, err := p.run(ctx)
		for i, row := range part {
			statuses[row] = got[i]
		}
		return err
	})
}

func (h *Handle) statusAt(ctx context.Context, n *node, identities []*pb.Identity, cycles []uint64, withTerms bool) ([]ballot[statusAfter], error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return nil, err
	}
	response, err := n.clearing.GetStatus(ctx, &pb.GetStatusRequest{Pass: authToken, Identities: identities, WithTerms: withTerms})
	if err != nil {
		return nil, err
	}
	if len(response.Statuses) != len(identities) {
		return nil, falsify(fmt.Sprintf("%d answers to %d rows", len(response.Statuses), len(identities)))
	}
	ballots := make([]ballot[statusAfter], len(response.Statuses))
	for i, m := range response.Statuses {
		if len(m.GetParts()) > protocol.MaxParts {
			return nil, falsify("a trade has too many parts")
		}
		s := toStatus(m)
		for _, part := range m.GetParts() {
			s.Parts = append(s.Parts, PartStatus{Quantity: part.GetQuantity(), Cash: part.GetCash(), CloseMS: part.GetCloseMs(), Status: toStatus(part.GetStatus())})
		}
		if !passing(s.Reason) {
			value := statusAfter{Trade: Trade{Status: s, Terms: api.ToTerms(m.GetTerms()), OwnReference: m.GetOwnReference()}, heeds: response.SettledCycle >= cycles[i]}
			ballots[i] = ballot[statusAfter]{value: value, need: needFor(s.State), dated: s.Reason.Dated()}
		}
	}
	return ballots, nil
}

// toStatus converts the status of one obligation, and so leaves out any parts.
func toStatus(m *pb.Status) Status {
	short := m.GetShortfall()
	return Status{
		State: statesOfStatus[m.GetState()], FirstCycle: m.GetFirstCycle(), Cycle: m.GetCycle(),
		Shortfall: Shortfall{Member: short.GetMember(), Asset: short.GetAsset(), ShortfallAmount: short.GetLacked(), KnockOn: short.GetKnockOn()},
		Reason:    reasonOf(m.GetRefusal()), TriedUntil: protocol.Date(m.GetLastDay()),
		Holds: Holds{
			HeldBy: api.ToParty(m.GetHeldBy()), OnHoldBy: api.ToParty(m.GetOnHoldBy()),
			Own: protocol.Conditions{Version: m.GetOwn().GetVersion(), Hold: m.GetOwn().GetHold(), Urgent: m.GetOwn().GetUrgent()},
		},
		Matching: Matching{
			Matched: m.GetMatched(), UnmatchedSides: api.ToParty(m.GetUnmatchedSides()), SidesDiffer: protocol.TermSet(m.GetSidesDiffer()),
			CancellationRequestedBy: api.ToParty(m.GetCancellationRequestedBy()),
		},
	}
}

var statesOfStatus = map[pb.Status_State]State{
	pb.Status_STATE_UNKNOWN: Unknown, pb.Status_STATE_PENDING: Pending, pb.Status_STATE_CARRIED: Carried,
	pb.Status_STATE_SETTLED: Settled, pb.Status_STATE_REJECTED: Rejected, pb.Status_STATE_FORGOTTEN: Forgotten,
	pb.Status_STATE_SHAPED: Shaped, pb.Status_STATE_WAITING: Waiting,
}

// needFor says how many authorities must report a state. Five have signed for
// whatever is acknowledged, so any five include an honest one who knows of it.
func needFor(s State) int {
	if s == Unknown {
		return protocol.Council.Quorum()
	}
	return believed(protocol.Council)
}
