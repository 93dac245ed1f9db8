package protocol

import "math"

// A void row can only be refused, and so uses up an id to no effect. From version 3 it also takes back what waits for a lock under that id.

// Void returns the unsigned row that takes back a transfer or a burn. No account can hold twice the largest amount.
func (o Transaction) Void() Transaction {
	void := Transaction{Ledger: o.Ledger, Kind: o.Kind, ID: o.ID, From: o.From}
	if len(o.Postings) > 0 {
		most := Posting{Member: o.Postings[0].Member, Asset: o.Postings[0].Asset, Amount: math.MaxInt64}
		void.Postings = []Posting{most, most}
	}
	return void
}

// IsVoid reports whether it is such a row.
func (o Transaction) IsVoid() bool {
	return len(o.Postings) == 2 && o.Postings[0] == o.Postings[1] && o.Postings[0].Amount == math.MaxInt64
}

// Void returns the unsigned row that takes back a request. It releases the reservation that has its own id, and none can.
func (q Request) Void() Request {
	return Request{Action: Release, ID: q.ID, Member: q.Signer(), Beneficiary: q.Signer(), Asset: CashName, Amount: 1, Reservation: q.ID}
}

// IsVoid reports whether it is such a row.
func (q Request) IsVoid() bool {
	return q.Action == Release && q.Member == q.Beneficiary && q.Reservation == q.ID
}

// Reminder returns the unsigned row, with a new id, by which a member has a reservation tried again that waits for a cycle's lock.
// It releases that reservation in the member's own name and with another amount, and so is itself refused.
func (q Request) Reminder(id string) Request {
	amount := uint64(1)
	if q.Amount == 1 {
		amount = 2
	}
	return Request{Action: Release, ID: id, Member: q.Member, Beneficiary: q.Member, Asset: q.Asset, Amount: amount, Reservation: q.ID}
}

// IsReminder reports whether it has the form of such a row.
func (q Request) IsReminder() bool {
	return q.Action == Release && q.Member == q.Beneficiary && q.Reservation != q.ID
}
