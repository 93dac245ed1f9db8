package protocol

import (
	"errors"
	"fmt"

	"korvane.example/korvane/internal/wire"
)

// A Conclusion is how one obligation ended. It never changes, so an authority may sign it at any time.
type Conclusion struct {
	Identity
	ISIN     string
	Quantity uint64
	Cash     uint64
	// Cycle is the one whose commit settled or rejected it.
	Cycle uint64
	// Reason is why it was rejected, or OK if it settled.
	Reason Reason
}

// Append appends the conclusion's encoding.
func (c Conclusion) Append(b []byte) []byte {
	terms := Obligation{Identity: c.Identity, ISIN: c.ISIN, Quantity: c.Quantity, Cash: c.Cash}
	return wire.AppendBytes(wire.AppendUint(terms.appendTerms(b), c.Cycle), c.Reason)
}

// ReadConclusion undoes Append.
func ReadConclusion(r *wire.Reader) Conclusion {
	return Conclusion{Identity{Date(r.Uint32()), r.Text(), r.Text(), r.Text()}, r.Text(), r.Uint(), r.Uint(), r.Uint(), Reason(r.Text())}
}

// Statement returns what the authorities sign to vouch for the conclusion.
func (c Conclusion) Statement() Statement {
	return Statement{Slot: Slot{Kind: Concluded, Number: c.Cycle}, Root: Leaf(c.Append(nil))}
}

// A Testimony proves a conclusion to anyone who has the genesis. Of other members'
// business it holds only the hashes in a proposal.
type Testimony struct {
	Conclusion
	// Attestation is five authorities' word for the conclusion.
	Attestation Attestation
	// Proposal is the one that committed its cycle, and Certificate the proof of that.
	Proposal    Proposal
	Certificate Proof
	// Handovers lead from the genesis to the roster that signed.
	Handovers []Handover
}

const testimonyFormat = "korvane testimony 1\n"

// Encode returns the testimony as it is kept in a file.
func (t *Testimony) Encode() []byte {
	b := t.Proposal.Append(t.Attestation.Append(t.Conclusion.Append([]byte(testimonyFormat))))
	b = wire.AppendUint(t.Certificate.Attestation.Append(b), t.Certificate.Index)
	b = wire.AppendList(b, t.Certificate.Path, func(h Hash, b []byte) []byte { return append(b, h[:]...) })
	return wire.AppendList(b, t.Handovers, Handover.Append)
}

// ParseTestimony undoes Encode. It verifies nothing.
func ParseTestimony(data []byte) (*Testimony, error) {
	r := wire.NewReader(data)
	if string(r.Take(len(testimonyFormat))) != testimonyFormat {
		return nil, fmt.Errorf("it does not begin with %q, which is the format that this program reads", testimonyFormat)
	}
	t := &Testimony{
		ReadConclusion(r), ReadAttestation(r), ReadProposal(r),
		Proof{ReadAttestation(r), r.Uint32(), wire.List(r, 32, (*wire.Reader).Hash)}, ReadHandovers(r),
	}
	return t, r.Done()
}

// VerifyTestimony checks that five authorities vouch for the conclusion, and that its cycle
// was committed. The network learns the rosters that it takes.
func (n *Network) VerifyTestimony(t *Testimony) error {
	if err := n.Learn(t.Handovers...); err != nil {
		return err
	}
	if t.Attestation.Statement != t.Statement() {
		return errors.New("the signatures are on another conclusion")
	}
	if err := n.Verify(t.Attestation); err != nil {
		return fmt.Errorf("the conclusion: %w", err)
	}
	if t.Proposal.Cycle != t.Cycle {
		return errors.New("the proposal is of another cycle")
	}
	if err := n.VerifyCertificate(Certificate{n.ProposalDigest(&t.Proposal), Commit}, &t.Certificate); err != nil {
		return fmt.Errorf("the cycle's certificate: %w", err)
	}
	return nil
}
