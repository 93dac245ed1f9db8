package client

import (
	"errors"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// ProofsOnDemand leaves the Proof of each [Answer] nil, for [Answer.BuildProof] to make. Every answer is verified all the same.
// It spares half a kilobyte a row, and is off only because programs read that field. Turn it on to send
// many rows and keep few proofs. See journal/64-packed-rows.md.
func ProofsOnDemand() Option { return func(c *Client) { c.proofsOnDemand = true } }

// BuildProof returns the answer's proof, even from a client with [ProofsOnDemand]. It is nil for a row that is wrong in itself.
func (a Answer) BuildProof() *protocol.Proof {
	if a.among == nil {
		return a.Proof
	}
	return a.among.prove(a.index)
}

// buildProofs gives each answer that a range proves its own proof, unless those are on demand.
func (c *Client) buildProofs(answers []Answer) {
	for i := 0; i < len(answers) && !c.proofsOnDemand; i++ {
		a := &answers[i]
		a.Proof = a.BuildProof()
		a.among = nil
		a.index = 0
	}
}

// attestationOf returns the one which proves the answer, or nil.
func attestationOf(a *Answer) *protocol.Attestation {
	switch {
	case a.among != nil:
		return &a.among.attestation
	case a.Proof != nil:
		return &a.Proof.Attestation
	}
	return nil
}

// A provedRange is the neighbouring answers of one batch that a response has proved together.
type provedRange struct {
	protocol.Subtree
	// verdict is what came of verifying the attestation, whose epoch has been raised to the latest that is known.
	attestation protocol.Attestation
	verdict     error
}

func (r *provedRange) prove(index uint32) *protocol.Proof {
	return &protocol.Proof{Attestation: r.attestation, Index: index, Path: r.Path(int(index))}
}

// proveRanges checks a response that has one path for each attestation, and none in its answers.
// That takes two hashes for each answer, where a path of its own would take thirteen.
func (c *Client) proveRanges(sent *cargo, response *pb.SubmitResponse, attestations []protocol.Attestation) ([]provedRange, error) {
	if len(response.RangePaths) != len(attestations) {
		return nil, errors.New("an attestation lacks its path")
	}
	covered, err := rowsByAttestation(response.Answers, len(attestations))
	if err != nil {
		return nil, err
	}
	network := c.Network()
	ranges := make([]provedRange, len(attestations))
	for i, a := range attestations {
		r := &ranges[i]
		rows, answers := covered[i].rows, covered[i].answers
		if len(rows) == 0 {
			return nil, protocol.ErrBadPath
		}
		if a.Claim.Kind != protocol.Answers || int(a.Claim.Stream) != sent.shard {
			return nil, protocol.ErrWrongClaim
		}
		path, err := api.ToPath(response.RangePaths[i])
		if err != nil {
			return nil, err
		}
		leaves := make([]protocol.Hash, len(rows))
		sent.rows.Pick(rows).AnswerLeaves(leaves, func(j int) (*protocol.Answer, *protocol.Salt) {
			if j == answers[0].end {
				answers = answers[1:]
			}
			return &answers[0].Answer, sent.salt(rows[j])
		})
		r.Subtree, err = protocol.TreeHead{Size: uint64(a.Claim.Count), Root: a.Claim.Root}.VerifyRange(int(covered[i].first), leaves, path)
		if err != nil {
			return nil, err
		}
		a.Epoch = max(a.Epoch, network.Epoch())
		r.attestation = a
		r.verdict = network.VerifyCurrent(a)
	}
	return ranges, nil
}

// A coverage is what one attestation is to prove: the answers to some rows, which stand in its tree from an index on.
type coverage struct {
	first   uint32
	rows    []int
	answers []repeatedAnswer
}

// A repeatedAnswer is that of a coverage's rows from where the one before ends.
type repeatedAnswer struct {
	protocol.Answer
	end int
}

// rowsByAttestation says what each of so many attestations is to prove. Its answers must be neighbours in its tree.
func rowsByAttestation(answers []*pb.Answer, attestations int) ([]coverage, error) {
	covered := make([]coverage, attestations)
	next := 0
	for _, m := range answers {
		row := next
		next += 1 + int(m.Repeats)
		if m.Attestation == nil || uint64(*m.Attestation) >= uint64(attestations) {
			continue
		}
		c := &covered[*m.Attestation]
		if len(c.rows) == 0 {
			c.first = m.Index
			c.rows = make([]int, 0, int(m.Repeats)+len(answers)/attestations)
			c.answers = make([]repeatedAnswer, 0, len(answers)/attestations)
		} else if uint64(m.Index) != uint64(c.first)+uint64(len(c.rows)) {
			return nil, protocol.ErrBadPath
		}
		for ; row < next; row++ {
			c.rows = append(c.rows, row)
		}
		c.answers = append(c.answers, repeatedAnswer{Answer: answerIn(m), end: len(c.rows)})
	}
	return covered, nil
}
