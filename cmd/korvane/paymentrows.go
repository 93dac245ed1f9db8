package main

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A ledgerPayment is a transfer, a mint or a burn, with one posting.
type ledgerPayment struct {
	c   *caller
	row protocol.Transaction
}

func (p ledgerPayment) group() protocol.Group { return p.row.Ledger }
func (p ledgerPayment) asset() string         { return p.row.Postings[0].Asset }

func (p ledgerPayment) terms() []byte {
	posting := p.row.Postings[0]
	return fmt.Appendf(nil, "transaction %d %x %x %x %d", uint8(p.row.Kind), p.row.From, posting.Member, posting.Asset, posting.Amount)
}

func (p ledgerPayment) under(id string) protocol.Transaction {
	p.row.ID = id
	return p.row
}

func (p ledgerPayment) look(ctx context.Context, id string) (idUse, error) {
	statuses, err := p.c.Transactions(ctx, p.group(), id)
	switch s := statuses[0]; {
	case err != nil, s.State == client.Unknown:
		return idUnused, err
	case s.State == client.Waiting:
		return idPending, nil
	case s.Result.Applied() && s.Digest == p.c.network.TransactionDigest(new(p.under(id))):
		return idPaid, nil
	}
	return idSpent, nil
}

func (p ledgerPayment) when(ctx context.Context, id string) string {
	applied, err := p.c.TransactionTime(ctx, p.group(), id)
	if err != nil || applied.IsZero() {
		return "at a time that the ledger could not give"
	}
	return "at " + applied.Format(time.RFC3339)
}

func (p ledgerPayment) send(ctx context.Context, id string, claim bool) ([]client.Result, error) {
	rows := []protocol.Transaction{p.under(id)}
	if claim {
		void := p.under(claimID(id)).Void()
		void.Postings[1].Amount -= 1 + mathrand.Uint64N(1<<62) // The two still come to more than any account or supply can hold.
		rows = slices.Insert(rows, 0, void)
	}
	results, err := signAndSend(rows, p.c.SignTransaction, func() ([]client.Result, error) { return p.c.SubmitTransactions(ctx, p.group(), rows...) })
	if err != nil || !results[0].Applied() {
		return results, err
	}
	return results, client.AfterSending(p.group(), p.c.AwaitVersion(ctx, p.group(), results[0].Version))
}

// signAndSend returns the last row's result first.
func signAndSend[Row any](rows []Row, sign func(*Row) error, send func() ([]client.Result, error)) ([]client.Result, error) {
	for i := range rows {
		if err := sign(&rows[i]); err != nil {
			return nil, err
		}
	}
	results, err := send()
	slices.Reverse(results)
	return results, err
}

// A reservationPayment makes a reservation.
type reservationPayment struct {
	c   *caller
	row protocol.Request
}

func (p reservationPayment) group() protocol.Group { return protocol.Council }
func (p reservationPayment) asset() string         { return p.row.Asset }

func (p reservationPayment) terms() []byte {
	q := p.row
	return fmt.Appendf(nil, "reservation %d %x %x %x %d", uint8(q.Action), q.Member, q.Beneficiary, q.Asset, q.Amount)
}

func (p reservationPayment) under(id string) protocol.Request {
	p.row.ID = id
	return p.row
}

func (p reservationPayment) look(ctx context.Context, id string) (idUse, error) {
	r, err := p.c.Reservation(ctx, p.row.Member, id)
	r.Request.Signature = p.row.Signature
	switch {
	case err != nil, r.State == client.Unknown && !r.IDUsed:
		return idUnused, err
	case r.State == client.Locking:
		return idPending, nil
	case r.State != client.Refused && r.Request == p.under(id):
		return idPaid, nil
	}
	return idSpent, nil
}

func (p reservationPayment) when(ctx context.Context, id string) string {
	r, err := p.c.Reservation(ctx, p.row.Member, id)
	if err != nil || r.Since == 0 || p.c.refresh(ctx) != nil { // A motion may have changed the schedule.
		return "at a time that the council could not give"
	}
	return fmt.Sprintf("in cycle %d, whose cut-off is %s, and is now %s", r.Since, p.c.network.Cutoff(r.Since).UTC().Format(time.RFC3339), r.State)
}

func (p reservationPayment) send(ctx context.Context, id string, claim bool) ([]client.Result, error) {
	rows := []protocol.Request{p.under(id)}
	if claim {
		// It releases a reservation that does not exist. It names all that the payment does, so that a provisional refusal meets both.
		q := p.row
		rows = slices.Insert(rows, 0, protocol.Request{
			Action: protocol.Release, ID: claimID(id), Member: q.Beneficiary, Beneficiary: q.Member, Asset: q.Asset, Amount: q.Amount, Reservation: rand.Text(),
		})
	}
	results, err := signAndSend(rows, p.c.SignRequest, func() ([]client.Result, error) { return p.c.Reserve(ctx, rows...) })
	if err != nil || !results[0].Applied() {
		return results, err
	}
	return results, p.c.AwaitRequest(ctx, rows[len(rows)-1])
}
