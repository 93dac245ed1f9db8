package heads

import (
	"cmp"
	"slices"
	"time"

	"korvane.example/korvane/protocol"
)

const (
	// renewEvery is how often a history that changes gets a new head. Near a cut-off it is half as often.
	renewEvery = 500 * time.Millisecond
	// maxRounds is how many marks may wait for shares, so that those of distant peers still count.
	maxRounds = 128
	// maxAsks is how many of a peer's marks may wait for this node to come so far.
	maxAsks = 4
)

// renewer is the guard's state for having its group sign.
type renewer struct {
	latest    [kinds]head
	bundle    []byte // the latest heads and counterfoil, as a deposit
	rounds    []*round
	renewedAt time.Time

	// What each peer has last asked this node to sign, and when its marks were last looked for.
	asks     [protocol.Authorities][]head
	lookedAt [protocol.Authorities]time.Time
	// lookedUpTo has the highest block that has been looked for at each peer's wish.
	lookedUpTo [protocol.Authorities]uint64
}

// A round gathers the shares for one mark.
type round struct {
	head
	heard [protocol.Authorities]bool // Each peer has one try.
}

// adopt takes a genuine head that is in this node's history, if it is later than the one at hand.
func (g *Guard) adopt(h head) {
	if at := g.latest[h.Kind]; cmp.Or(cmp.Compare(h.Height, at.Height), cmp.Compare(h.Epoch, at.Epoch)) <= 0 {
		return
	}
	g.latest[h.Kind] = h
	g.pack()
	g.keepOwn()
	g.rounds = slices.DeleteFunc(g.rounds, func(r *round) bool { return r.Kind == h.Kind && r.Height <= h.Height && r.Epoch <= h.Epoch })
}

func (g *Guard) pack() {
	p := parcel{heads: slices.DeleteFunc(slices.Clone(g.latest[:]), func(h head) bool { return h.Height == 0 })}
	if c := g.Counterfoil(); c.Height > 0 {
		p.foils = append(p.foils, c)
	}
	g.bundle = p.encode()
}

// share returns a mark with this node's signature.
func (g *Guard) share(m Mark) (head, bool) {
	if !g.anyQuorum(hasAnswered) {
		return head{}, false
	}
	a, ok := g.Sign(m.Claim(g.group))
	return head{Mark: m, Epoch: a.Epoch, Shares: a.Shares}, ok
}

// sign returns this node's share and stamp for a mark, as far as it may give them. It signs nothing again that it has offered.
func (g *Guard) sign(m Mark, forPeer int) (p parcel) {
	offered := g.offerOf(g.Self.Index(), m.Height)
	if len(offered.heads) > 0 && offered.heads[0].Mark == m && offered.heads[0].Epoch == g.Net().Epoch() && g.lack.Load() == nil {
		return offered
	}
	if share, ok := g.share(m); ok {
		p.heads = []head{share}
	}
	p.foils = g.stamp(m, forPeer)
	return p
}

// renew asks the peers to sign the end of this node's history, unless they have.
func (g *Guard) renew() {
	since := time.Now().Add(beat / 2).Sub(g.renewedAt) // Beats are not exact.
	if since < renewEvery || since < 2*renewEvery && g.UntilCalm() > 0 {
		return
	}
	if len(g.askPeers(Block, AuditRecord)) > 0 {
		g.renewedAt = time.Now()
	}
}

// askPeers gathers for some tips, and returns the marks of those that need the peers.
func (g *Guard) askPeers(of ...Kind) (marks []head) {
	for _, kind := range of {
		if tip, ok := g.History.Tip(kind); ok && g.gather(tip) {
			marks = append(marks, head{Mark: tip})
		}
	}
	if len(marks) > 0 {
		g.sendToPeers(msgMarks, appendHeads(nil, marks), everyPeer)
	}
	return marks
}

// gather begins a round for a mark that lacks its head, and a draft for one that lacks its counterfoil. It reports whether either needs more peers.
func (g *Guard) gather(m Mark) bool {
	at := g.latest[m.Kind]
	lacksHead := at.Height <= m.Height && (at.Mark != m || at.Epoch != g.Net().Epoch())
	lacksFoil := m.Kind == Block && m.Height > g.Counterfoil().Height && g.Net().CoversConfirmations()
	if !lacksHead && !lacksFoil {
		return false
	}
	own := g.sign(m, g.Self.Index())
	if lacksHead && len(own.heads) > 0 {
		g.begin(own.heads[0])
	}
	if lacksFoil && len(own.foils) > 0 {
		g.beginDraft(own.foils[0])
	}
	if m.Kind == Block {
		g.countOffers(m.Height)
	}
	return g.draftOf(m) != nil || len(own.heads) > 0 && g.roundOf(own.heads[0]) != nil
}

func (g *Guard) begin(own head) {
	if g.roundOf(own) == nil {
		own.Shares = slices.Clone(own.Shares)
		g.rounds = append(g.rounds[max(0, len(g.rounds)+1-maxRounds):], &round{head: own})
	}
}

func (g *Guard) roundOf(h head) *round {
	if i := slices.IndexFunc(g.rounds, func(r *round) bool { return r.Mark == h.Mark && r.Epoch == h.Epoch }); i >= 0 {
		return g.rounds[i]
	}
	return nil
}

func (g *Guard) readMail() {
	g.mu.Lock()
	all := g.mail
	clear(g.mail[:])
	g.mu.Unlock()
	for _, k := range g.keepers {
		k.current = k.current && !all[k.id].askAgain
		k.saved = max(k.saved, min(all[k.id].saved, max(g.latest[Block].Height, g.Counterfoil().Height)))
	}
	for peer := range g.group.Size() {
		m := all[g.group.Node(peer)]
		g.countParcel(peer, parcel{heads: m.shares, foils: m.stamps})
		if m.marks != nil {
			waiting := slices.DeleteFunc(g.asks[peer], func(h head) bool { return h.Kind == Block && h.Height <= g.lookedUpTo[peer] })
			g.asks[peer] = latestOf(waiting, m.marks)
		}
		g.oblige(peer)
	}
}

func (g *Guard) countParcel(peer int, p parcel) {
	for _, share := range p.heads {
		g.count(peer, share)
	}
	for _, c := range p.foils {
		g.countStamp(peer, c)
	}
}

// oblige signs those of a peer's marks that this node has. It keeps any that it may have in a moment.
// A confirmation may wait for it, so each new block is looked for at once. Anything else has to take its turn.
func (g *Guard) oblige(peer int) {
	if len(g.asks[peer]) == 0 {
		return
	}
	height, _ := g.History.Progress()
	inTurn := time.Since(g.lookedAt[peer]) >= renewEvery/2
	var reply parcel
	g.asks[peer] = slices.DeleteFunc(g.asks[peer], func(h head) bool {
		switch {
		case h.Height > height || max(len(reply.heads), len(reply.foils)) == int(kinds):
			return false
		case h.Kind == Block && h.Height > g.lookedUpTo[peer]:
			g.lookedUpTo[peer] = h.Height
		case !inTurn:
			return false
		default:
			g.lookedAt[peer] = time.Now()
		}
		finding := g.History.Find(h.Mark)
		if finding != Held {
			return finding != Short && finding != Pending
		}
		own := g.sign(h.Mark, peer)
		reply.heads = append(reply.heads, own.heads...)
		reply.foils = append(reply.foils, own.foils...)
		return true
	})
	if len(reply.heads)+len(reply.foils) > 0 {
		g.send(g.group.Node(peer), msgShares, reply.encode())
	}
}

func (g *Guard) count(peer int, share head) {
	r := g.roundOf(share)
	if r == nil || r.heard[peer] || len(share.Shares) != 1 || int(share.Shares[0].Signer) != peer {
		return
	}
	r.heard[peer] = true
	if g.Net().VerifyShares(share.Attestation(g.group)) != nil {
		return
	}
	r.Shares = append(r.Shares, share.Shares[0])
	if len(r.Shares) == g.group.Quorum() {
		slices.SortFunc(r.Shares, func(a, b protocol.SignatureShare) int { return cmp.Compare(a.Signer, b.Signer) })
		g.adopt(r.head)
	}
}

// latestOf adds marks to those that wait. Earlier ones stay only if they are lower, since a node that lags might otherwise never sign any.
func latestOf(waiting, marks []head) []head {
	for _, m := range marks {
		waiting = append(slices.DeleteFunc(waiting, func(h head) bool { return h.Kind == m.Kind && (h.Kind != Block || h.Height >= m.Height) }), m)
	}
	return waiting[max(0, len(waiting)-maxAsks):]
}
