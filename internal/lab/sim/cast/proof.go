package cast

import "korvane.example/korvane/protocol"

// ForgeOutcome makes up a proposal by which an obligation settled in a cycle. The
// proof's paths are all right, and it lacks only the evidence that the proposal was committed.
func ForgeOutcome(net *protocol.Network, o protocol.Obligation, cycle uint64) *protocol.OutcomeProof {
	answers := protocol.TreeOf([][]byte{protocol.AppendAnswer(nil, &o, protocol.Answer{Cycle: cycle})})
	row := protocol.RowProof{Obligation: o, Batch: protocol.BatchSummary{Answers: answers.Head()}}
	row.Batches = protocol.TreeHead{Size: 1, Root: row.Batch.Leaf()}

	shard, leaves := net.Shard(&o.Identity), make([]protocol.Hash, net.Shards)
	leaves[shard] = row.Batches.Leaf()
	intake := protocol.NewTree(leaves)

	page := protocol.ExceptionPage{Next: protocol.Position{Cycle: cycle + 1}}
	proposal := protocol.Proposal{Cycle: cycle, Attempt: 1, Intake: intake.Head().Root, Outcomes: protocol.TreeOf([][]byte{page.Append(nil)}).Head()}
	return &protocol.OutcomeProof{
		Row: row, InIntake: protocol.Inclusion{Index: uint64(shard), Path: intake.Path(shard)}, Page: page,
		Commits: []protocol.CommitProof{{Proposal: proposal}},
	}
}
