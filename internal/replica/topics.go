package replica

import "korvane.example/korvane/internal/replica/transport"

// These are the numbers of all messages between processes. They are part of the protocol, so none may change or be used again.
// A message is one-way unless its comment says that it is a call.
const (
	// Between nodes, about logs and attestations.

	TopicLog        transport.Topic = 1  // the log's own messages, and its calls for decided blocks
	TopicShare      transport.Topic = 2  // a machine.Entry with one signature share, and perhaps its items
	TopicFragment   transport.Topic = 51 // a claim, a length, and the sender's fragment of its long items
	TopicWant       transport.Topic = 3  // a slot and a count: send those shares again
	TopicItems      transport.Topic = 4  // call: a slot, for the manifests of its items
	TopicChunk      transport.Topic = 50 // call: a slot and a hash, for that chunk of one of its long items
	TopicBlobs      transport.Topic = 5  // call: hashes, for their blobs
	TopicOffers     transport.Topic = 6  // call: a state machine's name, for the checkpoints that there are
	TopicCheckpoint transport.Topic = 7  // call: a chunk of a checkpoint
	TopicHandovers  transport.Topic = 40 // a list of handovers; or a call: an epoch, for the handovers after it
	TopicMoves      transport.Topic = 71 // the latest move of each node that has moved
	TopicProgress   transport.Topic = 41 // how far the sender's state machines have come, every RetryInterval
	TopicHeads      transport.Topic = 70 // see package heads; as a call: an epoch, for the signed heads that the caller's group has deposited
	TopicPulse      transport.Topic = 90 // to the authorities: a Pulse
	TopicServing    transport.Topic = 97 // from a worker to its council process: the ShardSet that it serves

	// From an authority, about a switch of the protocol version.

	TopicPetitions transport.Topic = 80 // to the other authorities: the open petitions
	TopicReadiness transport.Topic = 81 // call: a petition with five approvals, for the node's readiness

	// Between authorities, about their shards. The server wing handles these.

	TopicBatch     transport.Topic = 8  // a batch of obligations, to check and store
	TopicRoutes    transport.Topic = 22 // which of the sender's processes holds each shard
	TopicTerms     transport.Topic = 24 // call: a chunk of a shard's contribution to a cycle, or its hash; also asked of a worker
	TopicUnsettled transport.Topic = 45 // call: a page of a member's unsettled obligations in a shard; also asked of a worker

	// Between a worker and its council process. The server wing handles these too.

	TopicTail     transport.Topic = 20 // call: a height, for the blocks from there on
	TopicSubmit   transport.Topic = 21 // an entry to order
	TopicBackfill transport.Topic = 60 // a height below the base of the log, which a shard needs
	TopicBlame    transport.Topic = 61 // a block, its maker, and how many of its bytes had no effect on a shard
	TopicCover    transport.Topic = 72 // call: a height, answered once what the log has up to there may be confirmed, with its counterfoil
	TopicExamine  transport.Topic = 73 // call: a member's counterfoil, for the reason to refuse that member, if there is one
	TopicJunk     transport.Topic = 62 // how much junk a worker has found from each proposer
	TopicReport   transport.Topic = 23 // a worker's report; as a call, it is answered by a briefing
	TopicOutcomes transport.Topic = 25 // call: what a cycle did with a shard's obligations
	TopicOwnBlobs transport.Topic = 26 // call: as TopicBlobs
	TopicKeepBlob transport.Topic = 28 // call: a worker's batch, for the council process to store
)
