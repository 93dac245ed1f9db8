package client

import (
	"sync"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A petition gathers signatures that nodes give one by one, on request.
type petition struct {
	client *Client

	mu sync.Mutex
	// shares has all that each node has signed, for a Byzantine node might take its word back.
	shares map[protocol.Claim]*[protocol.Authorities][]protocol.SignatureShare
}

func (c *Client) petition() *petition {
	return &petition{client: c, shares: map[protocol.Claim]*[protocol.Authorities][]protocol.SignatureShare{}}
}

// add verifies a node's share, and returns what it has signed.
func (p *petition) add(n *node, encoded []byte) (protocol.Claim, error) {
	a, err := wire.Parse(encoded, protocol.ReadAttestation)
	a.Epoch = p.client.Network().Epoch()
	switch {
	case err != nil || len(a.Shares) != 1 || a.Claim.Speaker() != n.id.Group() || int(a.Shares[0].Signer) != n.id.Index():
		return protocol.Claim{}, falsify("the share is malformed, or another's")
	case p.client.Network().VerifyShares(a) != nil:
		return protocol.Claim{}, falsify(protocol.ErrBadShare)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shares[a.Claim] == nil {
		p.shares[a.Claim] = new([protocol.Authorities][]protocol.SignatureShare)
	}
	p.shares[a.Claim][n.id.Index()] = a.Shares
	return a.Claim, nil
}

// attestation puts together the shares on a claim that a quorum has signed.
func (p *petition) attestation(s protocol.Claim) (protocol.Attestation, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	whole := protocol.Attestation{Claim: s, Epoch: p.client.Network().Epoch()}
	for _, share := range p.shares[s] {
		// Its signer may have been replaced meanwhile.
		current := p.client.Network().VerifyShares(protocol.Attestation{Claim: s, Epoch: whole.Epoch, Shares: share}) == nil
		if current && len(whole.Shares) < s.Speaker().Quorum() {
			whole.Shares = append(whole.Shares, share...)
		}
	}
	return whole, p.client.Network().Verify(whole)
}
