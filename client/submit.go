package client

import (
	"context"
	"errors"
	"sync"
	"time"
	"unicode/utf8"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// An Answer is the council's word on one obligation.
type Answer struct {
	protocol.Answer
	// Answered is false only beside an error, for a row whose fate is not known.
	Answered bool
	// Proof is the verified proof, which is worth keeping. It is nil for a row that
	// is wrong in itself, and under [ProofsOnDemand].
	Proof *protocol.Proof
	// Salt is the one with which a venue's trade was sent. Put it in the obligation to verify the proof again.
	Salt protocol.Salt

	// These say where the answer stands in a verified tree, if its proof has not been built.
	among *provedRange
	index uint32
}

// Saved reports whether the obligation is acknowledged. If not, see Refused, Kept and Forgotten.
func (a Answer) Saved() bool { return a.Answered && a.Reason == protocol.OK }

// Refused reports whether the obligation, as it was sent, had not been saved at a moment
// during the call. See Provisional for whether it still can be.
func (a Answer) Refused() bool { return a.Answered && !a.Saved() && !a.Kept() && !a.Forgotten() }

// Kept reports whether a side or a cancellation request is safely kept, and had to wait for the counterparty's.
// It may have stopped waiting since, or even before the call, because the proof does not say when it was made.
func (a Answer) Kept() bool { return a.Answered && a.Reason.Kept() }

// Provisional reports whether the refusal can end, as a suspension can. Whoever holds the signed obligation,
// be it the counterparty or a Byzantine authority, can then have it saved. So book the trade again only
// under the same identity, under which at most one obligation is ever saved.
func (a Answer) Provisional() bool {
	return a.Refused() && a.Reason.Provisional()
}

// Forgotten reports whether the trade date is no longer remembered. That is no refusal: nothing
// was done now, but the obligation may have settled back then. To book it again may pay it twice.
func (a Answer) Forgotten() bool { return a.Answered && a.Reason == protocol.Forgotten }

// Submit sends any number of obligations that both parties have signed, and returns an answer for
// each. The handle's member need not be a party. Beside an error it still returns the answers that it
// has.
//
// A venue's handle also takes trades that name the venue, and that the parties have not signed. It signs
// those of each call together, in a bundle.
//
// A handle sends its rows in the order in which it was given them, as fast as the authorities take them.
// Small calls of Submit that are made at the same time may share one call to an authority.
func (h *Handle) Submit(ctx context.Context, obligations ...protocol.Obligation) ([]Answer, error) {
	// Calls that we stop waiting for may outlive this one, and must not see the caller's changes.
	s := newSubmission(spell(obligations))
	network := h.client.Network()
	byShard := make([][]int, network.Shards)
	for i, shard := range network.ShardsOfSpelt(s.rows, func(i int) *protocol.Identity { return &obligations[i].Identity }) {
		if o := &obligations[i]; o.ReadsBack() && carriable(o.Buyer, o.Seller, o.ISIN, o.Venue, o.Side.Reference) && carriableID(o.TradeID) {
			if byShard[shard] == nil {
				byShard[shard] = make([]int, 0, min(len(obligations)-i, 8+len(obligations)/network.Shards*9/8))
			}
			byShard[shard] = append(byShard[shard], i)
		} else {
			reason := network.CheckObligations(obligations[i : i+1])[0]
			s.answers[i] = Answer{Answer: protocol.Answer{Reason: reason}, Answered: true}
		}
	}
	err := h.send(ctx, s, byShard)
	if err == nil { // Every flight has taken its copy of the rows.
		spellings.Put(s.rows)
	}
	h.client.buildProofs(s.answers)
	h.sawBatches(ctx, s.answers)
	for i := range s.answers {
		if a := &s.answers[i]; a.Reason == protocol.NotSaved && !obligations[i].OneSided() {
			a.Reason = protocol.Vetoed
		}
	}
	return s.answers, err
}

var spellings = sync.Pool{New: func() any { return new(protocol.Spelling) }}

func spell(obligations []protocol.Obligation) *protocol.Spelling {
	s := spellings.Get().(*protocol.Spelling)
	s.Reset()
	if len(obligations) > 0 {
		s.Add(&obligations[0])
		s.Grow(len(obligations), len(obligations)*min(s.Size(0)+8, 4*protocol.UsualSpelling))
	}
	for i := 1; i < len(obligations); i++ {
		s.Add(&obligations[i])
	}
	return s
}

// A try is one call of Submit to one authority.
type try struct {
	// onlyIfPrompt has an authority refuse the call if its answers are slow.
	onlyIfPrompt bool
	// queued is set to how long the authority says that the call waited for its turn.
	queued time.Duration
	// spacing is set to how far apart the authorities now advise calls to be.
	spacing time.Duration
}

// submitTo makes one call.
func (h *Handle) submitTo(ctx context.Context, n *node, c *cargo, t *try) ([]ballot[rowAnswer], error) {
	if err := h.bundle(c); err != nil {
		return nil, err
	}
	return h.submitSigned(ctx, n, c, t)
}

// submitSigned is submitTo for rows that have all the signatures that they will get.
func (h *Handle) submitSigned(ctx context.Context, n *node, c *cargo, t *try) ([]ballot[rowAnswer], error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return nil, err
	}
	request := &pb.SubmitRequest{Pass: authToken, RangePaths: true, OnlyIfPrompt: t.onlyIfPrompt}
	request.BacklogRows, request.BacklogMs = h.outbox.backlog()
	unload := c.load(h.client.Network(), request)
	began := time.Now()
	h.client.laggards.begin(n.id, began)
	response, err := n.clearing.Submit(ctx, request)
	h.client.laggards.end(n.id, began, len(response.GetAttestations()) > 0, time.Now())
	unload()
	if err != nil {
		return nil, err
	}
	h.client.spread.Store(!response.Trickle)
	t.queued = time.Duration(response.QueuedMs) * time.Millisecond
	t.spacing = h.client.spacings.hear(n.id, time.Duration(response.SpacingMs)*time.Millisecond, time.Now())
	if !answersAll(response, c.rows.Len()) {
		return nil, falsify("it has the wrong number of rows")
	}
	attestations := make([]protocol.Attestation, len(response.Attestations))
	for i, b := range response.Attestations {
		attestations[i], err = wire.Parse(b, protocol.ReadAttestation)
		if err != nil {
			return nil, falsify(err)
		}
	}
	var ranges []provedRange
	if len(response.RangePaths) > 0 { // Otherwise each answer must have a path of its own.
		ranges, err = h.client.proveRanges(c, response, attestations)
		if err != nil {
			return nil, falsify(err)
		}
	}
	ballots, row := make([]ballot[rowAnswer], c.rows.Len()), 0
	runs := make([]answerRun, len(response.Answers))
	for i, m := range response.Answers {
		run := &runs[i]
		stated, err := h.client.checkAnswer(&run.first, c, row, m, attestations, ranges)
		if err != nil {
			return nil, falsify(err)
		}
		if c.leaves != nil && attestationOf(&run.first) != nil {
			run.leaves = c.leaves[row:]
		}
		for place := range 1 + int(m.Repeats) {
			stated.value = rowAnswer{run: run, place: place}
			ballots[row] = stated
			row++
		}
	}
	return ballots, nil
}

// An answerRun is one authority's answer to some rows that follow each other, and to most calls that is all of them.
type answerRun struct {
	first Answer
	// leaves, unless it is nil, has those of the bundle from the first row on.
	leaves []protocol.Hash
}

// A rowAnswer is a row's place in a run. A poll copies it several times, so it is small. The zero value is no answer.
type rowAnswer struct {
	run   *answerRun
	place int
}

func (r rowAnswer) same(other rowAnswer) bool {
	return r.run == other.run || r.run.first.Answer == other.run.first.Answer
}

// write makes a the row's answer. If a range proves that, its proof is not built yet.
func (r rowAnswer) write(a *Answer) {
	if r.run == nil {
		return
	}
	*a = r.run.first
	a.index += uint32(r.place)
	if r.run.leaves != nil {
		a.Salt = protocol.SaltOf(r.run.leaves[r.place])
	}
}

// answersAll reports whether a response has an answer for each of so many rows. Only one that a range proves may repeat.
func answersAll(response *pb.SubmitResponse, rows int) bool {
	var answered uint64
	for _, m := range response.Answers {
		if m.Repeats > 0 && (m.Attestation == nil || len(response.RangePaths) == 0) {
			return false
		}
		answered += 1 + uint64(m.Repeats)
	}
	return answered == uint64(rows)
}

// answerIn returns the answer that a message states, and that its proof must be of.
func answerIn(m *pb.Answer) protocol.Answer {
	a := protocol.Answer{Reason: reasonOf(m.GetRefusal()), Cycle: m.GetCycle(), Differs: protocol.TermSet(m.GetDiffers())}
	if m.GetMatch() != nil {
		a.Match = api.ToMatch(m.Match)
	}
	if m.GetKept() != nil {
		a.Reason = reasonOf(m.Kept)
	}
	if m.GetForgotten() != "" {
		a.Reason = protocol.Forgotten
	}
	return a
}

// checkAnswer verifies the answer to one row and fills it in. It returns the ballot, without a value. If the response's ranges have been proved, the answer has been.
func (c *Client) checkAnswer(a *Answer, sent *cargo, row int, m *pb.Answer, attestations []protocol.Attestation, ranges []provedRange) (b ballot[rowAnswer], _ error) {
	stated := answerIn(m)
	if passing(stated.Reason) {
		b.putOff = stated.Reason
		return b, nil
	}
	a.Reason = stated.Reason
	a.Answered = true
	switch {
	case m.Attestation == nil && a.Refused():
		// An honest authority proves the refusals that a shard gives, so a ballot without the proof cannot be the winner.
		return ballot[rowAnswer]{need: believed(protocol.Council), dated: a.Reason.Dated(), partial: dependsOnLog(a.Reason)}, nil
	case m.Attestation == nil || uint64(*m.Attestation) >= uint64(len(attestations)):
		return b, errors.New("an answer lacks its proof")
	}
	path, err := api.ToPath(m.Path)
	if err != nil {
		return b, err
	}
	a.Answer = stated
	// An answer is news, so no retired key may count. It may have been signed just before a handover.
	named := attestations[*m.Attestation].Epoch
	var epoch uint32
	if ranges == nil {
		network := c.Network()
		epoch = max(named, network.Epoch())
		a.Proof = &protocol.Proof{Attestation: attestations[*m.Attestation], Index: m.Index, Path: path}
		a.Proof.Epoch = epoch
		err = network.VerifyAnswer(sent.salted(row), a.Answer, a.Proof)
	} else {
		r := &ranges[*m.Attestation]
		epoch = r.attestation.Epoch
		a.among = r
		a.index = m.Index
		err = r.verdict
	}
	switch {
	case err == protocol.ErrBadShare && named < epoch:
		return b, nil
	case stated.Reason.Kept():
		b.need = 1
		b.fleeting = true
	case !stated.Reason.Lasting():
		// The proof may be a replay from before the obligation was saved. An honest authority
		// puts each call's rows in the log afresh, so three who agree show that it is true now.
		b.need = believed(protocol.Council)
		b.fleeting = true
	default:
		b.need = 1
	}
	return b, err
}

// dependsOnLog reports whether only a shard can give a refusal, because the row is good in itself.
func dependsOnLog(reason protocol.Reason) bool {
	return reason.Lasting() || reason.Provisional() && !reason.Dated()
}

func reasonOf(m *pb.Refusal) protocol.Reason { return protocol.Reason(m.GetReason()) }

// carriable reports whether the texts can go in a call without spoiling it for
// other rows. No text that fails is a valid name, so its row can be refused here.
func carriable(texts ...string) bool {
	for _, s := range texts {
		if len(s) > protocol.MaxName || !utf8.ValidString(s) {
			return false
		}
	}
	return true
}

// carriableID is carriable for a trade id, for which a pair's id may stand.
func carriableID(tradeID string) bool { return carriable(tradeID) || protocol.IsPairID(tradeID) }
