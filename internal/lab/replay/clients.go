package replay

import (
	"context"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A sender is one of the separate SDK clients that Options.Clients asks for. It has its own connections, its own checks of
// signatures, and its own view of which nodes are quick, as the back office of one member would.
type sender struct {
	client *client.Client
	member *client.Handle
}

// connectSenders gives client n to member n, and goes round again if there are more clients than members.
func (r *replay) connectSenders() {
	for number := range r.Clients {
		c := r.newClient(r.Network.Apart())
		member := number % len(r.members)
		r.senders = append(r.senders, sender{client: c, member: c.As(r.w.Members[member], r.memberKeys[member])})
	}
}

// A submitter sends obligations, as [client.Handle] does.
type submitter interface {
	Submit(context.Context, ...protocol.Obligation) ([]client.Answer, error)
}

// A consignment is rows that go to the cluster in one call of the SDK.
type consignment struct {
	submitter submitter
	rows      []*signed
}

// consign divides the rows that have fallen due among those who send them. Each client sends the rows in which its members are that party.
// Without separate clients, all the rows go together.
func (r *replay) consign(rows []*signed, call int, by protocol.Party) (consignments []consignment) {
	if len(r.senders) == 0 && len(rows) > 0 {
		return []consignment{{submitter: r.submitter(call), rows: rows}}
	}
	places := map[int]int{}
	for _, row := range rows {
		number := r.senderOf(row.index, by)
		place, known := places[number]
		if !known {
			place = len(consignments)
			places[number] = place
			consignments = append(consignments, consignment{submitter: r.senders[number].member})
		}
		consignments[place].rows = append(consignments[place].rows, row)
	}
	return consignments
}

// senderOf returns the number of the client that sends a trade. Where a member has several, they take turns.
func (r *replay) senderOf(trade int32, by protocol.Party) int {
	member := max(int(r.w.Trades[trade].Buyer), 0) // The first client sends for buyers who are not members.
	if by == protocol.SellerParty {
		member = int(r.w.Trades[trade].Seller)
	}
	clients, members := len(r.senders), len(r.members)
	if clients <= members {
		return member % clients
	}
	own := (clients - member + members - 1) / members
	return member + int(trade)%own*members
}
