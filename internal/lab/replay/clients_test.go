package replay

import (
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

func TestEveryRowGoesThroughOneClientOfItsBuyer(t *testing.T) {
	w := messy(t)
	members := len(w.Members)
	rows := make([]*signed, len(w.Trades))
	for i := range rows {
		rows[i] = &signed{index: int32(i)}
	}
	for _, clients := range []int{1, 3, members, 2*members + 1} {
		r := &replay{Stage: Stage{w: w, members: make([]*client.Handle, members)}}
		numbers := map[submitter]int{}
		for number := range clients {
			r.senders = append(r.senders, sender{member: new(client.Handle)})
			numbers[r.senders[number].member] = number
		}
		sent := 0
		for _, c := range r.consign(rows, 0, protocol.BuyerParty) {
			sent += len(c.rows)
			for i, row := range c.rows {
				buyer, round := max(int(w.Trades[row.index].Buyer), 0), min(clients, members)
				if numbers[c.submitter]%round != buyer%round || i > 0 && row.index <= c.rows[i-1].index {
					t.Fatalf("of %d clients, number %d sends row %d of buyer %d, or sends it out of order", clients, numbers[c.submitter], row.index, buyer)
				}
			}
		}
		if sent != len(rows) {
			t.Errorf("%d clients send %d of %d rows", clients, sent, len(rows))
		}
	}
}
