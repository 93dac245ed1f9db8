package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// A MandateStatus is a member's last mandate for a venue, and how much of it is in use.
type MandateStatus struct {
	// Mandate has no signature.
	protocol.Mandate
	// Live is false if the mandate is a revocation, or if the member's key has been replaced since.
	Live bool
	// Skipped counts the numbers that have been skipped since it was given. Number is the last of those.
	Skipped uint64
	// Open has the sums that the limits bound, over the obligations that have no outcome yet.
	// They may be above limits that have since been lowered, or that an allowance has added to.
	Open protocol.Limits
	// Undecided has the same sums over the trades that are over either party's limits for now, and whose first cycle has no commit.
	// They may yet be accepted, by an allowance or by the room that an earlier cycle gives back.
	Undecided protocol.Limits
	// Incomplete says that Open may be too low, because fewer than three authorities with a whole count gave that figure or less.
	// A count is not whole if the authority's council is far behind its shards.
	Incomplete bool
	// Approximate says that no three authorities gave both figures of Open, which may then be of different moments.
	Approximate bool
}

// Left returns the room that the mandate has for more trades.
func (s MandateStatus) Left() protocol.Limits {
	left := func(limit, open uint64) uint64 {
		if limit == protocol.NoLimit {
			return limit
		}
		return limit - min(limit, open)
	}
	if !s.Live {
		return protocol.Limits{}
	}
	return protocol.Limits{Cash: left(s.Cash, s.Open.Cash), Face: left(s.Face, s.Open.Face)}
}

// ErrOvertaken is the cause of the [UnansweredError] with which [Handle.SetMandate] ends if the member has another mandate
// with the same number, or a later one, or has revoked while the call waited. The mandate is not in force and never will be again, but it may have been.
var ErrOvertaken = errors.New("another mandate has overtaken this one, which is not in force, though it may have been; read the present one before you give another")

// SetMandate lets a venue send trades for the member, within these limits. It replaces any earlier mandate for
// that venue, and returns once the new one is in force. Trades that are already saved are not judged again.
//
// It signs one mandate, and never a second, which could undo a revocation from another desk. See [ErrOvertaken].
// After any other [UnansweredError] the mandate may still come into force, until another has taken its number.
// The same call on this handle then sends that very mandate again, until it returns nil or ErrOvertaken.
// A caller who may be stopped meanwhile uses [Handle.NextMandate].
//
// After an outage the venue may catch up with as many as [protocol.MaxAllowance] times the limits. [Handle.SetCappedMandate] allows it less.
func (h *Handle) SetMandate(ctx context.Context, venue string, limits protocol.Limits) (protocol.Mandate, error) {
	return h.SetCappedMandate(ctx, venue, limits, protocol.MaxAllowance)
}

// SetCappedMandate is [Handle.SetMandate] with a cap on the mandate's allowance, from 0 to [protocol.MaxAllowance].
// Before protocol version 4 no mandate has an allowance, and the one that is returned says so.
func (h *Handle) SetCappedMandate(ctx context.Context, venue string, limits protocol.Limits, allowance uint32) (protocol.Mandate, error) {
	return h.giveOnce(ctx, protocol.Mandate{Member: h.name, Venue: venue, Limits: limits, Allowance: allowance}, func(m protocol.Mandate, _ bool) (protocol.Mandate, error) {
		err := h.GiveMandate(ctx, &m)
		return m, err
	})
}

// giveOnce has some terms given under the number of their last try, if that is unanswered, and otherwise under the next.
func (h *Handle) giveOnce(ctx context.Context, terms protocol.Mandate, give func(m protocol.Mandate, first bool) (protocol.Mandate, error)) (m protocol.Mandate, err error) {
	m, again := h.unansweredMandates.recall(terms)
	if !again {
		h.unansweredMandates.forgetAll(func(earlier protocol.Mandate) bool { return earlier.Venue == terms.Venue })
		called := time.Now()
		m, err = h.numbered(ctx, terms)
		if err == nil && !m.Revoke && m.Number > 1 {
			err = h.yieldToRevocation(ctx, m.Venue, called)
		}
		if err != nil {
			return m, err
		}
	}
	m, err = give(m, !again)
	if err == nil || errors.Is(err, ErrOvertaken) {
		h.unansweredMandates.forget(terms)
	} else if maybeSaved(err) {
		h.unansweredMandates.keep(terms, m)
	}
	return m, err
}

// yieldToRevocation fails if another desk has revoked since a mandate was called for. Its number may have been read long after that.
func (h *Handle) yieldToRevocation(ctx context.Context, venue string, called time.Time) error {
	revoked, err := h.RevokedAfter(ctx, venue, called)
	if revoked {
		return &UnansweredError{Group: protocol.Council, Cause: ErrOvertaken}
	}
	return err
}

// NextMandate is the first half of [Handle.SetMandate]. It returns the mandate with its number, its time and the
// highest cap on its allowance, and signs nothing. The caller may lower the time and the cap.
// A caller who may be stopped notes that number before it goes on to [Handle.GiveMandate]. It asks [Handle.RevokedAfter] first, since this call may have waited out an outage.
func (h *Handle) NextMandate(ctx context.Context, venue string, limits protocol.Limits) (protocol.Mandate, error) {
	return h.numbered(ctx, protocol.Mandate{Member: h.name, Venue: venue, Limits: limits, Allowance: protocol.MaxAllowance})
}

// numbered gives a mandate the next number and its time. It leaves out the terms that the network's version lacks.
func (h *Handle) numbered(ctx context.Context, m protocol.Mandate) (protocol.Mandate, error) {
	if m.Allowance > protocol.MaxAllowance {
		return m, &RefusedError{Reason: protocol.BadAmount}
	}
	decided := h.client.now() // The read may have to wait out an outage, in which another desk revokes.
	page, err := h.termsFor(ctx, m.Venue)
	if err == nil && !m.Revoke && !h.client.Network().GrantsAllowances() {
		err = h.client.Refresh(ctx) // A client that has missed the switch would sign no allowance.
	}
	if err != nil {
		return m, err
	}
	m.Number = page.first().Number + 1
	switch {
	case !h.client.Network().GrantsAllowances():
		m.Allowance = 0
	default:
		// By a fast clock, the mandate would seem later than a revocation that follows it.
		m.DecidedAtMS = min(uint64(decided.UnixMilli()), page.nowMS)
	}
	return m, nil
}

// RevokeMandate stops a venue from saving any more trades for the member. Those that it has saved still settle.
// If another mandate overtakes the revocation, it goes on until none is live, and returns the revocation that is then in force.
//
// After an [UnansweredError] the same call on this handle sends that very revocation again. So it does not end
// a mandate that has been given meanwhile, but fails with [ErrOvertaken]. The call after that is a new revocation,
// and so is one that follows this handle's own [Handle.SetMandate].
func (h *Handle) RevokeMandate(ctx context.Context, venue string) (protocol.Mandate, error) {
	return h.giveOnce(ctx, protocol.Mandate{Member: h.name, Venue: venue, Revoke: true}, func(m protocol.Mandate, first bool) (protocol.Mandate, error) {
		return h.GiveRevocation(ctx, m, first)
	})
}

// NextRevocation is [Handle.NextMandate] for a revocation, which [Handle.GiveRevocation] then sends.
// Even if no mandate is live, it takes the next number from any that is still on its way.
func (h *Handle) NextRevocation(ctx context.Context, venue string) (protocol.Mandate, error) {
	return h.numbered(ctx, protocol.Mandate{Member: h.name, Venue: venue, Revoke: true})
}

// GiveRevocation signs and sends a revocation, and returns it once it is in force, or else a later one that is.
// If a live mandate has overtaken it, only its first try goes on to end that too. A repeat fails with [ErrOvertaken],
// unless its number was only skipped.
func (h *Handle) GiveRevocation(ctx context.Context, m protocol.Mandate, firstTry bool) (protocol.Mandate, error) {
	if !m.Revoke {
		return m, errors.New("this mandate is no revocation")
	}
	for tries := 0; ; tries++ {
		overtaken := h.GiveMandate(ctx, &m)
		if tries > 0 {
			overtaken = AfterSending(protocol.Council, overtaken)
		}
		if !errors.Is(overtaken, ErrOvertaken) {
			return m, overtaken
		}
		_ = idle.For(ctx, backoff(tries)) // The next call says so, if the context has ended.
		last, err := h.lastMandate(ctx, m.Venue)
		switch {
		case err != nil:
			return m, AfterSending(protocol.Council, err)
		case last.Revoke && last.Number >= m.Number:
			return last.Mandate, nil
		case !firstTry && last.Number-last.Skipped >= m.Number:
			return m, overtaken
		}
		m.Number = last.Number + 1
	}
}

// lastMandate returns the member's last mandate for a venue, or the zero value if it has given none.
func (h *Handle) lastMandate(ctx context.Context, venue string) (MandateStatus, error) {
	page, err := h.termsFor(ctx, venue)
	return page.first(), err
}

func (h *Handle) termsFor(ctx context.Context, venue string) (mandatePage, error) {
	if venue == "" || !carriable(venue) {
		return mandatePage{}, &RefusedError{Reason: protocol.UnknownVenue}
	}
	return h.mandatePage(ctx, mandateQuery{counterparty: venue, termsOnly: true})
}

func (p mandatePage) first() MandateStatus {
	if len(p.mandates) == 0 {
		return MandateStatus{}
	}
	return p.mandates[0]
}

// GiveMandate signs a mandate and sends it. It returns nil if the mandate is in force, and fails as [Handle.SetMandate] does.
// It is safe to give the same mandate again, since a number comes into force only once.
func (h *Handle) GiveMandate(ctx context.Context, m *protocol.Mandate) error {
	if err := h.SignMandate(m); err != nil {
		return err
	}
	results, err := h.SubmitMandates(ctx, *m)
	switch {
	case err != nil || results[0].Reason == protocol.OK:
		return err
	case results[0].Reason == protocol.BadMandateNumber:
		return &UnansweredError{Group: protocol.Council, MaybeSaved: true, Cause: ErrOvertaken}
	}
	return &RefusedError{Reason: results[0].Reason, Provisional: results[0].Provisional()}
}

// SignMandate signs a mandate as its member.
func (h *Handle) SignMandate(m *protocol.Mandate) error {
	return h.sign(h.client.Network().MandateDigest(m), &m.Signature)
}

// SubmitMandates sends any number of mandates that their members have signed, at most one for each member and
// venue. A mandate whose result has no reason is in force, and no later read shows an older one. One that is
// ahead of its turn has no answer until the mandates before it are taken.
// Beside an error it still returns the results that it has.
func (h *Handle) SubmitMandates(ctx context.Context, mandates ...protocol.Mandate) ([]Result, error) {
	results := make([]Result, len(mandates))
	messages := make([]*pb.Mandate, len(mandates))
	var sendable []int
	for i, m := range mandates {
		if carriable(m.Member, m.Venue) {
			messages[i] = api.FromMandate(m)
			sendable = append(sendable, i)
		} else {
			results[i] = Result{Reason: h.client.Network().CheckMandateTerms(&m), Answered: true}
		}
	}
	sent := false
	for part := range slices.Chunk(sendable, api.MaxRequests) {
		got, saidBy, err := h.pollMandates(ctx, pick(messages, part), believed(protocol.Council))
		for i, row := range part {
			if got[i].Answered && got[i].Reason == protocol.OK && saidBy[i] < protocol.Council.Quorum() {
				var unconfirmed error
				got[i], unconfirmed = h.confirmMandate(ctx, mandates[row])
				err = cmp.Or(err, AfterSending(protocol.Council, unconfirmed))
			}
		}
		for i, row := range part {
			results[row] = got[i]
		}
		if err != nil && sent {
			return results, AfterSending(protocol.Council, err)
		} else if err != nil {
			return results, err
		}
		sent = true
	}
	return results, nil
}

// pollMandates sends mandates until so many authorities call each in force, or three refuse it. It also counts those who called it so.
func (h *Handle) pollMandates(ctx context.Context, mandates []*pb.Mandate, needed int) (_ []Result, inForce []int, _ error) {
	p := poll[Result]{
		client: h.client, group: protocol.Council, pace: &h.client.mandatePace, rows: len(mandates),
		need: protocol.Council.Quorum(), write: true, same: equal[Result],
		ask: func(ctx context.Context, n *node, rows []int) ([]ballot[Result], error) {
			return h.submitMandatesTo(ctx, n, pick(mandates, rows), needed)
		},
	}
	got, err := p.run(ctx)
	inForce = make([]int, len(mandates))
	for row := range mandates {
		for i := range p.voters {
			if b := p.voters[i].on(row); b != nil && b.value.Reason == protocol.OK {
				inForce[row]++
			}
		}
	}
	return got, inForce, err
}

// confirmMandate decides about a mandate that three call in force, while others call it overtaken. The three may be two liars and
// one that lags. Five cannot be, if a later mandate has been acknowledged, since three honest authorities have that one.
func (h *Handle) confirmMandate(ctx context.Context, m protocol.Mandate) (Result, error) {
	asking, cancel := context.WithCancel(ctx)
	if m.Member == h.name { // Only then can it be read instead.
		defer time.AfterFunc(lastFiguresPatience, cancel).Stop()
	}
	defer cancel()
	got, _, err := h.pollMandates(asking, []*pb.Mandate{api.FromMandate(m)}, protocol.Council.Quorum())
	if err == nil || m.Member != h.name {
		return got[0], err
	}
	last, err := h.lastMandate(ctx, m.Venue)
	if err != nil {
		return Result{}, err
	}
	given := last.Number - last.Skipped
	if last.Number >= m.Number && (given != m.Number || !last.SameTerms(&m)) && (!m.Skip || m.Number <= given) {
		return Result{Reason: protocol.BadMandateNumber, Answered: true}, nil
	}
	return Result{Answered: true}, nil
}

func (h *Handle) submitMandatesTo(ctx context.Context, n *node, mandates []*pb.Mandate, needed int) ([]ballot[Result], error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return nil, err
	}
	response, err := n.mandates.SubmitMandates(ctx, &pb.SubmitMandatesRequest{Pass: authToken, Mandates: mandates})
	if err != nil {
		return nil, err
	}
	ballots := make([]ballot[Result], len(response.Results))
	for i, m := range response.Results {
		reason := reasonOf(m.GetRefusal())
		if passing(reason) {
			ballots[i].putOff = reason
			continue
		}
		// Honest nodes differ for a moment, while one has taken a member's next mandate and another has not.
		ballots[i] = ballot[Result]{value: Result{Reason: reason, Answered: true}, need: believed(protocol.Council), dated: reason.Dated(), fleeting: true}
		// Once five have reached the mandate's number, three honest ones have, and no read finds five that agree on an older mandate.
		ballots[i].reached = reason == protocol.OK || reason == protocol.BadMandateNumber
		if reason == protocol.OK {
			ballots[i].need = needed
			ballots[i].needReached = protocol.Council.Quorum()
		}
	}
	return ballots, nil
}

// Mandates lists the mandates that a member has given, or that a venue has been given, with what is left of
// each. If a counterparty is named, it lists only the mandate with that venue or member, if there is one.
//
// Five authorities agree on the terms. Each open amount is the third highest of theirs, and so lies between two honest ones.
// It asks again until three give the same amounts, which are then of one moment. It gives that up after a second, and says so.
func (h *Handle) Mandates(ctx context.Context, counterparty string) ([]MandateStatus, error) {
	return h.listMandates(ctx, mandateQuery{counterparty: counterparty})
}

// MandateTerms is Mandates without the open amounts, which take the authorities longer.
func (h *Handle) MandateTerms(ctx context.Context, counterparty string) ([]MandateStatus, error) {
	return h.listMandates(ctx, mandateQuery{counterparty: counterparty, termsOnly: true})
}

func (h *Handle) listMandates(ctx context.Context, query mandateQuery) (all []MandateStatus, _ error) {
	if !carriable(query.counterparty) {
		return nil, &RefusedError{Reason: protocol.Malformed}
	}
	for {
		page, err := h.mandatePage(ctx, query)
		all = append(all, page.mandates...)
		if err != nil || !page.more {
			return all, err
		}
		query.afterMember = all[len(all)-1].Member
	}
}

type mandateQuery struct {
	counterparty, afterMember string
	termsOnly                 bool
}

type mandatePage struct {
	mandates []MandateStatus
	more     bool
	// blended says that some open amounts are put together from answers that differ.
	blended bool
	// firstLackedAt, unless it is zero, is a time at which an authority did not yet have the first of them.
	firstLackedAt time.Time
	// nowMS is an authority's clock, or one that lies between two honest ones.
	nowMS uint64
}

func (p mandatePage) sameTerms(other mandatePage) bool {
	return p.more == other.more && slices.EqualFunc(p.mandates, other.mandates, func(a, b MandateStatus) bool {
		return a.Mandate == b.Mandate && a.Live == b.Live && a.Skipped == b.Skipped
	})
}

func (h *Handle) mandatePage(ctx context.Context, query mandateQuery) (mandatePage, error) {
	read := func(ctx context.Context) (mandatePage, error) {
		return inOneEpoch(h.client, func() (mandatePage, error) { return h.agreeOnMandates(ctx, query) })
	}
	page, err := read(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(lastFiguresPatience, cancel).Stop()
	for tries := 0; err == nil && page.blended && idle.For(ctx, backoff(tries)) == nil; tries++ {
		if later, err := read(ctx); err == nil && !later.blended {
			page = later
		}
	}
	return page, err
}

func (h *Handle) agreeOnMandates(ctx context.Context, query mandateQuery) (mandatePage, error) {
	var mandates []MandateStatus
	var blended bool
	var clocks []uint64
	agreed, err := h.hearOfMandates(ctx, query, func(agreed mandatePage, said []mandatePage) bool {
		// At least five have answered, so the third highest of all their figures lies between two honest ones.
		mandates = withMiddleFigures(agreed.mandates, said)
		clocks = nil
		for _, page := range said {
			clocks = append(clocks, page.nowMS)
		}
		blended = !query.termsOnly && markApproximate(mandates, said)
		// Two of five can call a whole count incomplete, but not two of seven.
		return query.termsOnly || !slices.ContainsFunc(mandates, func(m MandateStatus) bool { return m.Incomplete })
	})
	if err != nil {
		return mandatePage{}, err
	}
	return mandatePage{mandates: mandates, more: agreed.more, blended: blended, nowMS: thirdHighest(clocks)}, nil
}

// markApproximate marks each mandate of which no three authorities gave both open amounts just so, and reports whether there is any.
func markApproximate(mandates []MandateStatus, said []mandatePage) (some bool) {
	for i, m := range mandates {
		count := 0
		for _, page := range said {
			if i < len(page.mandates) && page.mandates[i].Mandate == m.Mandate && page.mandates[i].Open == m.Open {
				count++
			}
		}
		mandates[i].Approximate = count < believed(protocol.Council)
		some = some || mandates[i].Approximate
	}
	return some
}

// hearOfMandates returns the terms on which five authorities agree. Unless all that was said is enough, it asks the others too, and shows it again.
func (h *Handle) hearOfMandates(ctx context.Context, query mandateQuery, enough func(agreed mandatePage, said []mandatePage) bool) (mandatePage, error) {
	quorum := protocol.Council.Quorum()
	ask := func(ctx context.Context, n *node, _ []int) ([]ballot[mandatePage], error) {
		page, err := h.mandatePageAt(ctx, n, query)
		if err != nil {
			return nil, err
		}
		return []ballot[mandatePage]{{value: page, need: quorum}}, nil
	}
	p := poll[mandatePage]{client: h.client, group: protocol.Council, pace: &h.client.mandatePace, rows: 1, need: quorum, same: mandatePage.sameTerms, ask: ask}
	got, err := p.run(ctx)
	if err != nil {
		return mandatePage{}, err
	}
	if enough(got[0], p.said()) {
		return got[0], nil
	}
	others := slices.DeleteFunc(h.client.ranked(protocol.Council), func(n *node) bool {
		return slices.ContainsFunc(p.voters, func(v voter[mandatePage]) bool { return v.id == n.id && v.on(0) != nil })
	})
	if len(others) > 0 {
		ctx, cancel := context.WithTimeout(ctx, lastFiguresPatience)
		defer cancel()
		rest := poll[mandatePage]{client: h.client, group: protocol.Council, pace: &h.client.mandatePace, rows: 1, need: len(others), same: mandatePage.sameTerms, ask: ask, nodes: others, once: true}
		_, _ = rest.gather(ctx) // They are too few to agree on anything, and only add their figures.
		enough(got[0], append(p.said(), rest.said()...))
	}
	return got[0], nil
}

// lastFiguresPatience is how long the last two authorities are given, if the first five leave a doubt.
const lastFiguresPatience = time.Second

// withMiddleFigures returns the agreed mandates with the third highest of the open amounts that the authorities gave for each.
// Those are complete only if three authorities have counted everything and found no more, since two of them may have lied.
func withMiddleFigures(agreed []MandateStatus, said []mandatePage) []MandateStatus {
	type figures struct {
		cash, face, undecidedCash, undecidedFace []uint64
		complete                                 []protocol.Limits
	}
	byPair := map[[2]string]*figures{}
	for _, m := range agreed {
		byPair[[2]string{m.Member, m.Venue}] = new(figures)
	}
	for _, page := range said {
		counted := map[*figures]bool{} // A Byzantine node may list one mandate many times.
		for _, m := range page.mandates {
			f := byPair[[2]string{m.Member, m.Venue}]
			if f == nil || counted[f] {
				continue
			}
			counted[f] = true
			f.cash = append(f.cash, m.Open.Cash)
			f.face = append(f.face, m.Open.Face)
			f.undecidedCash = append(f.undecidedCash, m.Undecided.Cash)
			f.undecidedFace = append(f.undecidedFace, m.Undecided.Face)
			if !m.Incomplete {
				f.complete = append(f.complete, m.Open)
			}
		}
	}
	mandates := slices.Clone(agreed)
	for i := range mandates {
		m := &mandates[i]
		f := byPair[[2]string{m.Member, m.Venue}]
		m.Open = protocol.Limits{Cash: thirdHighest(f.cash), Face: thirdHighest(f.face)}
		m.Undecided = protocol.Limits{Cash: thirdHighest(f.undecidedCash), Face: thirdHighest(f.undecidedFace)}
		cash, face := 0, 0
		for _, open := range f.complete {
			if open.Cash <= m.Open.Cash {
				cash++
			}
			if open.Face <= m.Open.Face {
				face++
			}
		}
		m.Incomplete = min(cash, face) < believed(protocol.Council)
	}
	return mandates
}

// thirdHighest sorts what some authorities have said.
func thirdHighest(amounts []uint64) uint64 {
	slices.Sort(amounts)
	return amounts[max(0, len(amounts)-believed(protocol.Council))]
}

func (h *Handle) mandatePageAt(ctx context.Context, n *node, query mandateQuery) (mandatePage, error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return mandatePage{}, err
	}
	asked := time.Now()
	response, err := n.mandates.GetMandates(ctx, &pb.GetMandatesRequest{
		Pass: authToken, Counterparty: query.counterparty, AfterMember: query.afterMember, TermsOnly: query.termsOnly,
	})
	if err != nil {
		return mandatePage{}, err
	}
	page := mandatePage{more: response.More && len(response.Mandates) > 0, nowMS: response.NowMs}
	for i, m := range response.Mandates {
		if age := m.GetYoungerThanMs(); i == 0 && age > 0 {
			page.firstLackedAt = asked.Add(-time.Duration(age) * time.Millisecond)
		}
		page.mandates = append(page.mandates, MandateStatus{
			Mandate: api.ToMandate(m.GetMandate()), Live: m.GetLive(), Skipped: m.GetSkipped(),
			Open: protocol.Limits{Cash: m.GetOpenCash(), Face: m.GetOpenFace()}, Incomplete: response.Incomplete,
			Undecided: protocol.Limits{Cash: m.GetUndecidedCash(), Face: m.GetUndecidedFace()},
		})
	}
	return page, nil
}
