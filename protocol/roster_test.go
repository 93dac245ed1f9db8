package protocol

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
)

// heir is the change that gives a seat to keys named like "authority/0 heir attest".
func heir(id NodeID) ReplaceNode {
	name := fmt.Sprint(id, " heir ")
	c := ReplaceNode{Node: id, Info: NodeInfo{
		AttestKey: keyOf(name + "attest").Public(), VoteKey: keyOf(name + "vote").Public(), LinkKey: keyOf(name + "link").Public(),
		PeerAddress: "heir.example:7000", APIAddress: "heir.example:8000",
	}}
	if id.Group().IsLedger() {
		c.Consent = sign(id.Group().String()+" issuer", home.ConsentDigest(c))
	}
	return c
}

// attestIn signs as the council of an epoch, when its seats have gone to their heirs in order.
func attestIn(epoch uint32, s Claim, signers ...uint8) Attestation {
	a := attest(s, signers...)
	a.Epoch = epoch
	for i, signer := range signers {
		if uint32(signer) < epoch {
			a.Shares[i].Signature = sign(fmt.Sprint(NodeID(signer), " heir attest"), home.ClaimDigest(s))
		}
	}
	return a
}

// transitionTo follows the handovers of handoverChain.
func transitionTo(epoch uint32, c ReplaceNode) Transition {
	t := Transition{Change: c, Commits: TreeHead{Size: 100 * uint64(epoch), Root: Hash{byte(epoch)}}, Amendments: TreeHead{Size: uint64(epoch), Root: Hash{byte(epoch), 1}}}
	if epoch > 1 {
		t.Previous = transitionTo(epoch-1, heir(NodeID(epoch-2))).Claim(epoch - 1).Root
	}
	return t
}

func signedHandover(epoch uint32, t Transition) Handover {
	return Handover{Attestation: attestIn(epoch-1, t.Claim(epoch), 0, 1, 2, 3, 4), Transition: t}
}

func handoverTo(epoch uint32, c ReplaceNode) Handover {
	return signedHandover(epoch, transitionTo(epoch, c))
}

func handoverChain(epochs uint32) (chain []Handover) {
	for epoch := range epochs {
		chain = append(chain, handoverTo(epoch+1, heir(NodeID(epoch))))
	}
	return chain
}

func after(epochs uint32) *Network {
	return networkWith(func(g *Genesis) { g.Handovers = handoverChain(epochs) })
}

// handoverSamples are each offered to a network that knows the first of handoverChain.
func handoverSamples() []claim[Handover] {
	refused := errors.New("refused")
	edited := func(id NodeID, edit func(*ReplaceNode)) Handover {
		c := heir(id)
		edit(&c)
		return handoverTo(2, c)
	}
	next := transitionTo(2, heir(1))
	otherCommits, otherPrevious := transitionTo(1, heir(0)), next
	otherCommits.Commits.Root[1]++
	otherPrevious.Previous = otherCommits.Claim(1).Root
	replica, second := TitleNet.Node(1), next.Claim(2)
	byRetired := attest(second, 0, 1, 2, 3, 4)
	relabelled := byRetired
	relabelled.Epoch = 1
	return []claim[Handover]{
		{"an authority", handoverTo(2, heir(1)), nil},
		{"a replica", handoverTo(2, heir(replica)), nil},
		{"the first again", handoverTo(1, heir(0)), nil},
		{"another first", handoverTo(1, heir(1)), refused},
		{"the first with other commits", signedHandover(1, otherCommits), refused},
		{"after another first", signedHandover(2, otherPrevious), refused},
		{"one too far", handoverTo(3, heir(2)), ErrUnknownEpoch},
		{"four signers", Handover{attestIn(1, second, 0, 1, 2, 3), next}, ErrNoQuorum},
		{"by the retired roster", Handover{byRetired, next}, ErrWrongClaim},
		{"with a retired key", Handover{relabelled, next}, ErrBadShare},
		{"another change than was signed", Handover{attestIn(1, second, 0, 1, 2, 3, 4), transitionTo(2, heir(2))}, ErrWrongClaim},
		{"no consent", edited(replica, func(c *ReplaceNode) { c.Consent = [64]byte{} }), ErrWrongClaim},
		{"the other issuer's consent", edited(replica, func(c *ReplaceNode) { c.Consent = sign("reserve issuer", home.ConsentDigest(*c)) }), refused},
		{"consent to another address", edited(replica, func(c *ReplaceNode) { c.Info.APIAddress = "elsewhere:1" }), refused},
		{"a retired key", edited(1, func(c *ReplaceNode) { c.Info.VoteKey = home.Node(0).VoteKey }), refused},
		{"another seat's key", edited(1, func(c *ReplaceNode) { c.Info.AttestKey = home.Node(2).AttestKey }), refused},
		{"one key twice", edited(1, func(c *ReplaceNode) { c.Info.LinkKey = c.Info.VoteKey }), refused},
		{"a key of small order", edited(1, func(c *ReplaceNode) { c.Info.AttestKey = Key{1} }), refused},
	}
}

func TestLearn(t *testing.T) {
	for _, s := range handoverSamples() {
		n := after(1)
		err := n.Learn(s.value)
		if (err == nil) != (s.want == nil) || err != nil && s.want.Error() != "refused" && !errors.Is(err, s.want) {
			t.Errorf("%s: got %v, want %v", s.name, err, s.want)
		}
		if err != nil && (n.Epoch() != 1 || n.Node(0) != heir(0).Info) || err == nil && n.Node(s.value.Change.Node) != s.value.Change.Info {
			t.Errorf("%s: the roster is wrong afterwards", s.name)
		}
	}
}

func TestAGenesisMayCarryHandovers(t *testing.T) {
	text, _ := json.Marshal(after(3).Genesis)
	n, err := ParseGenesis(text)
	if err != nil || n.ID != home.ID || n.Epoch() != 3 || len(n.HandoversAfter(1)) != 2 {
		t.Fatalf("got %v", err)
	}
	g := testGenesis()
	g.Handovers = handoverChain(3)[1:]
	if _, err := NewNetwork(g); !errors.Is(err, ErrUnknownEpoch) {
		t.Errorf("with a gap: %v", err)
	}
}

func TestAnAttestationHoldsForEverInItsOwnEpoch(t *testing.T) {
	n, s := after(7), attestedClaim(Instruction, uint16(TitleNet), "a")
	for epoch := range uint32(8) {
		a := attestIn(epoch, s, 2, 3, 4, 5, 6)
		if err := n.Verify(a); err != nil {
			t.Errorf("epoch %d: %v", epoch, err)
		}
		if a.Epoch = 7; epoch < 7 && n.Verify(a) != ErrBadShare {
			t.Errorf("the keys of epoch %d count in the last", epoch)
		}
	}
}

// Five signers, of whom fewer than three still hold their seats, could all be retired keys and Byzantine nodes.
func TestAReaderNeedsThreeSignersWhoStillHoldTheirSeats(t *testing.T) {
	o := &obligationSamples()[0].value
	answer, certificate := Answer{Cycle: 7}, Certificate{Digest: Hash{1}, Verdict: Commit}
	signed := func(slot Slot, item []byte) *Proof {
		return &Proof{Attestation: attest(TreeOf([][]byte{item}).Claim(slot), 0, 1, 2, 3, 4)}
	}
	acknowledged := signed(Slot{Kind: Answers, Stream: uint16(home.Shard(&o.Identity)), Number: 1}, AppendAnswer(nil, o, answer))
	certified := signed(Slot{Kind: Instruction, Stream: uint16(TitleNet), Number: 1}, certificate.Append(nil))
	for retired, want := range []error{nil, nil, nil, ErrRetiredSigners, ErrRetiredSigners} {
		n := after(uint32(retired))
		if got := n.VerifyAnswer(o, answer, acknowledged); got != want {
			t.Errorf("an acknowledgement with %d retired signers: got %v, want %v", retired, got, want)
		}
		if got := n.VerifyCertificate(certificate, certified); got != want {
			t.Errorf("a certificate with %d retired signers: got %v, want %v", retired, got, want)
		}
	}
}

func TestEvidenceAcrossEpochs(t *testing.T) {
	n := after(3)
	truth, falsehood := attestedClaim(Instruction, uint16(TitleNet), "truth"), attestedClaim(Instruction, uint16(TitleNet), "lie")
	first, _ := n.RosterOf(0)
	for name, c := range map[string]struct {
		Evidence
		now, then []NodeID
	}{
		"one key in two epochs":                   {Evidence{attestIn(0, truth, 4), attestIn(3, falsehood, 4)}, []NodeID{4}, []NodeID{4}},
		"a retired key":                           {Evidence{attestIn(0, truth, 1), attestIn(0, falsehood, 1)}, nil, []NodeID{1}},
		"two holders of one seat":                 {Evidence{attestIn(0, falsehood, 1), attestIn(3, truth, 1)}, nil, nil},
		"a newcomer against an old quorum":        {Evidence{attestIn(0, truth, 2, 3, 4, 5, 6), attestIn(3, falsehood, 0)}, []NodeID{0}, nil},
		"retired keys and two liars frame a node": {Evidence{attestIn(0, falsehood, 0, 1, 2, 3, 4), attestIn(0, truth, 6)}, nil, nil},
	} {
		if now, then := n.Equivocators(c.Evidence), n.EquivocatorsOf(first, c.Evidence); !slices.Equal(now, c.now) || !slices.Equal(then, c.then) {
			t.Errorf("%s: convicts %v, and of the genesis %v", name, now, then)
		}
	}
}
