package replay

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"korvane.example/korvane/api"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// An event is what is kept of one row of events.csv. Like a row, it has no pointers.
type event struct {
	signature edsig.Signature
	// reservation is the index of the event that a release or draw ends, or noReservation.
	reservation        int
	sentMs, answeredMs float64
	result             workload.Result
}

const noReservation = -1

func newEvents(w *workload.Workload) []event {
	reservations := map[string]int{}
	for i, e := range w.Events {
		if _, repeated := reservations[e.ID]; !repeated && e.Kind == workload.Reserve {
			reservations[e.ID] = i
		}
	}
	events := make([]event, len(w.Events))
	for i, e := range w.Events {
		events[i] = event{reservation: noReservation, sentMs: workload.Never}
		if j, ok := reservations[e.Ref]; ok && (e.Kind == workload.Release || e.Kind == workload.Draw) {
			events[i].reservation = j
		}
	}
	return events
}

// wireID returns the id under which an event is sent. A workload's event ids may be any
// text, so those that the service would not take are replaced by their hashes.
func wireID(id string) string {
	if id != "" && len(id) <= protocol.MaxName && utf8.ValidString(id) && !strings.ContainsFunc(id, unicode.IsControl) {
		return id
	}
	hash := sha256.Sum256([]byte(id))
	return hex.EncodeToString(hash[:])
}

// groupFor returns where an event is sent. An unlisted asset goes to TitleNet, to be refused there.
func groupFor(e *workload.Event) protocol.Group {
	if e.Kind != workload.Deposit && e.Kind != workload.Withdraw {
		return protocol.Council
	}
	return ledgerOf(e.Asset)
}

func ledgerOf(a workload.Asset) protocol.Group {
	if a == workload.Cash {
		return protocol.ReserveLedger
	}
	return protocol.TitleNet
}

// transaction returns a deposit or withdrawal as it is sent.
func (r *replay) transaction(i int) protocol.Transaction {
	e := &r.w.Events[i]
	amount, _ := wireAmount(r.w, e.Amount)
	o := protocol.Transaction{
		Ledger: groupFor(e), Kind: protocol.Mint, ID: wireID(e.ID), Signature: r.events[i].signature,
		Postings: []protocol.Posting{{Member: r.w.MemberName(e.Member), Asset: r.w.AssetName(e.Asset), Amount: amount}},
	}
	if e.Kind == workload.Withdraw {
		o.Kind = protocol.Burn
	}
	return o
}

// request returns a reservation, release or draw as it is sent.
func (r *replay) request(i int) protocol.Request {
	e := &r.w.Events[i]
	amount, _ := wireAmount(r.w, e.Amount)
	q := protocol.Request{
		Action: protocol.Margin, ID: wireID(e.ID), Member: r.w.MemberName(e.Member), Beneficiary: e.Ref,
		Asset: r.w.AssetName(e.Asset), Amount: amount, Signature: r.events[i].signature,
	}
	if e.Kind == workload.Reserve {
		return q
	}
	// With no such reservation there is no beneficiary either, so the member asks, and is refused.
	q.Action = protocol.Release
	q.Reservation = wireID(e.Ref)
	q.Beneficiary = q.Member
	if j := r.events[i].reservation; j != noReservation {
		q.Beneficiary = r.w.Events[j].Ref
	}
	if e.Kind == workload.Draw {
		q.Action = protocol.Draw
	}
	return q
}

func (r *replay) signEvent(i int) (err error) {
	if g := groupFor(&r.w.Events[i]); g.IsLedger() {
		o := r.transaction(i)
		r.events[i].signature, err = r.issuerKeys[g].Sign(r.Network.TransactionDigest(&o))
		return err
	}
	q := r.request(i)
	if signer, listed := r.w.FindMember(q.Signer()); listed {
		r.events[i].signature, err = r.signAs(signer, r.Network.RequestDigest(&q))
	}
	return err
}

// A barrier holds back each release and draw until its reservation has been answered.
type barrier struct {
	mu      sync.Mutex
	waiting map[int][]int // by reservation
	ready   []int
	wake    chan struct{}
}

// sendEvents sends each event when it is due and free to go, and leaves the calls to the pacer.
func (r *replay) sendEvents(ctx context.Context, p *pacer, answered *step) error {
	events := r.w.Events[:len(r.events)] // Only a driver that keeps a record has any.
	g := &barrier{waiting: map[int][]int{}, wake: make(chan struct{}, 1)}
	for next, sent, call := 0, 0, 0; sent < len(events); {
		var due <-chan time.Time
		if next < len(events) {
			due = time.After(time.Until(r.clock.at(events[next].AtMs)))
		}
		select {
		case <-due:
		case <-g.wake:
		case <-ctx.Done():
			return ctx.Err()
		}

		g.mu.Lock()
		for now := r.clock.now(); next < len(events) && events[next].AtMs <= now; next++ {
			if j := r.events[next].reservation; j != noReservation && r.events[j].result == workload.NoResult {
				g.waiting[j] = append(g.waiting[j], next)
			} else {
				g.ready = append(g.ready, next)
			}
		}
		ready := g.ready
		g.ready = nil
		g.mu.Unlock()

		var byGroup [len(protocol.Groups)][]int
		for _, i := range ready {
			group := groupFor(&events[i])
			byGroup[group] = append(byGroup[group], i)
		}
		for _, group := range protocol.Groups {
			for part := range slices.Chunk(byGroup[group], api.MaxRequests) {
				sender := r.issuers[group]
				if group == protocol.Council {
					sender = r.submitter(call)
					call++
				}
				p.call(func() error { return r.place(ctx, sender, group, part, g, answered) })
			}
		}
		sent += len(ready)
		if err := idle.For(ctx, p.gap()); err != nil {
			return err
		}
	}
	return nil
}

// place makes one call with events that all go to the group.
func (r *replay) place(ctx context.Context, sender *client.Handle, group protocol.Group, part []int, g *barrier, answered *step) error {
	var (
		transactions []protocol.Transaction
		requests     []protocol.Request
		sent         []int
		results      []client.Result
		err          error
	)
	sentMs := r.clock.now()
	for _, i := range part {
		r.events[i].sentMs = sentMs
		if _, carriable := wireAmount(r.w, r.w.Events[i].Amount); !carriable {
			r.noteResult(i, workload.EventRefused, sentMs, g, answered)
			continue
		}
		sent = append(sent, i)
		if group.IsLedger() {
			transactions = append(transactions, r.transaction(i))
		} else {
			requests = append(requests, r.request(i))
		}
	}
	if group.IsLedger() {
		results, err = sender.SubmitTransactions(ctx, group, transactions...)
	} else {
		results, err = sender.Reserve(ctx, requests...)
	}
	now := r.clock.now()
	for j, result := range results {
		if result.Applied() {
			r.noteResult(sent[j], workload.EventApplied, now, g, answered)
		} else if result.Answered {
			r.noteResult(sent[j], workload.EventRefused, now, g, answered)
		}
	}
	return err
}

func (r *replay) noteResult(i int, result workload.Result, ms float64, g *barrier, answered *step) {
	answered.done.Add(1)
	g.mu.Lock()
	defer g.mu.Unlock()
	r.events[i].result = result
	r.events[i].answeredMs = ms
	if freed := g.waiting[i]; freed != nil {
		g.ready = append(g.ready, freed...)
		delete(g.waiting, i)
		select {
		case g.wake <- struct{}{}:
		default:
		}
	}
}
