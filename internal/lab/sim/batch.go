package sim

import (
	"crypto/sha256"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A batch is on its way from an authority's members to their acknowledgements.
type batch struct {
	intake.Batch
	obligations []protocol.Obligation
	stored      protocol.Claim
	answered    *intake.Answered // nil until it is ordered
}

// take starts a batch of one shard for each configuration version by whose keys some rows are signed.
// It drops those that need a later configuration version than this node has reached.
func (n *node) take(shard int, rows []protocol.Obligation) {
	if !n.ready {
		return
	}
	if !n.Governed {
		n.begin(shard, 0, rows)
		return
	}
	net := n.shards[shard].Network()
	byConfigVersion := make([][]protocol.Obligation, net.ConfigVersion+1)
	for i, found := range n.examine(net, rows) {
		if found.Reason == protocol.OK {
			byConfigVersion[found.ConfigVersion] = append(byConfigVersion[found.ConfigVersion], rows[i])
		}
	}
	for configVersion, some := range byConfigVersion {
		if len(some) > 0 {
			n.begin(shard, uint32(configVersion), some)
		}
	}
}

// begin starts a batch. Only a Byzantine node's can have a bad row.
func (n *node) begin(shard int, configVersion uint32, rows []protocol.Obligation) {
	if n.byzantine && n.chance(50) {
		shard, rows = n.spoil(shard, rows)
	}
	b := n.newBatch(shard, configVersion, rows)
	n.batches = append(n.batches, b)
	n.spread(b)
}

func (n *node) newBatch(shard int, configVersion uint32, rows []protocol.Obligation) *batch {
	header := intake.Header{Shard: shard, Origin: n.id.Index(), Nonce: n.Uint64(), Cycle: n.shards[shard].Open(), ConfigVersion: configVersion}
	b := &batch{Batch: intake.Batch{Header: header}, obligations: rows}
	for len(rows) > 0 {
		var bundle *protocol.Bundle
		count := 1
		if signed := n.bundles[rows[0].Salt]; signed != nil {
			bundle, count = signed.keep(rows)
		}
		b.Add(n.latestNetwork(), bundle, rows[:count]...)
		rows = rows[count:]
	}
	b.stored = intake.StoredClaim(shard, b.Cycle, n.newBlob(b.Encode()))
	return b
}

// latestNetwork returns the latest configuration version that any of the node's shards has reached.
func (n *node) latestNetwork() *protocol.Network {
	latest := n.Net
	for _, shard := range n.shards {
		if shard.Network().ConfigVersion > latest.ConfigVersion {
			latest = shard.Network()
		}
	}
	return latest
}

func (w *world) newBlob(data []byte) protocol.Hash {
	hash := sha256.Sum256(data)
	w.blobs[hash] = data
	return hash
}

func (n *node) spread(b *batch) {
	data := n.blobs[b.stored.Root]
	for _, peer := range n.peers() {
		if !n.tally.Said(b.stored, peer.id.Index()) {
			n.send(n, peer, func() { peer.vouch(data) })
		}
	}
}

// vouch tells a batch's origin that every row is good, and on this disk.
func (n *node) vouch(data []byte) {
	header, err := intake.ParseHeader(n.Net, data)
	if err != nil {
		return
	}
	net := n.shards[header.Shard].Network()
	b, err := intake.ParseBatch(net, data)
	if err != nil || b.ConfigVersion > net.ConfigVersion || !n.sound(net, &b) {
		return
	}
	hash := sha256.Sum256(data)
	n.held[hash] = data
	n.say(machine.Bulletin{Claim: intake.StoredClaim(b.Shard, b.Cycle, hash)}, n.nodes[b.Origin])
}

func (w *world) sound(net *protocol.Network, b *intake.Batch) bool {
	if len(b.Bundles) > 0 {
		return b.Check(net) == protocol.OK
	}
	return !slices.ContainsFunc(b.Obligations(net), func(o protocol.Obligation) bool { return w.faulty(net, b.ConfigVersion, o) })
}

// faulty checks an obligation by a configuration version's keys. It does so once for all nodes and
// seeds that are still at the genesis, since those differ only in their rules.
func (w *world) faulty(net *protocol.Network, configVersion uint32, o protocol.Obligation) bool {
	if net.ConfigVersion > 0 {
		return net.CheckObligationsAt(configVersion, []protocol.Obligation{o})[0] != protocol.OK
	}
	reason, ok := w.checked[o]
	if !ok {
		if w.checked == nil || len(w.checked) > 1<<15 {
			w.checked = map[protocol.Obligation]protocol.Reason{}
		}
		reason = w.Net.CheckObligations([]protocol.Obligation{o})[0]
		w.checked[o] = reason
	}
	return reason != protocol.OK
}

// answered sends this authority's share of an acknowledgement to where the members wait.
func (n *node) answered(a intake.Answered) {
	n.say(machine.Bulletin{Claim: a.Claim}, n.nodes[a.Origin])
	for _, b := range n.batches {
		if b.stored.Root == a.Batch {
			b.answered = &a
		}
	}
}

// advanceBatches takes each batch as far as the shares at hand allow.
func (n *node) advanceBatches() {
	n.batches = slices.DeleteFunc(n.batches, func(b *batch) bool {
		if b.answered == nil {
			if stored, ok := n.tally.Attested(b.stored); ok {
				n.log.submit(n, machine.Entry{Attestation: stored}.Encode())
			}
			return false
		}
		a, ok := n.tally.Attested(b.answered.Claim)
		if ok {
			n.carry(func() { n.members.acknowledge(b.obligations, b.answered, a) })
		}
		return ok
	})
}

// pushBatches makes up for lost messages.
func (n *node) pushBatches() {
	n.advanceBatches()
	for _, b := range n.batches {
		if b.answered != nil {
			for _, peer := range n.peers() {
				n.want(peer, b.answered.Claim.Slot)
			}
		} else if _, ok := n.tally.Attested(b.stored); !ok && !n.byzantine {
			n.spread(b)
		}
	}
}

// storeAsBlob treats an entry as too long for the log, if a quorum can store its items.
func (n *node) storeAsBlob(e machine.Entry) machine.Entry {
	voters := n.log.voters()
	if voters == nil {
		return e
	}
	blob := wire.AppendChunks(nil, e.Items)
	hash := n.newBlob(blob)
	var signers []int
	for _, peer := range voters[:n.id.Group().Quorum()] {
		peer.held[hash] = blob
		signers = append(signers, peer.id.Index())
	}
	return machine.Entry{Attestation: e.Attestation, Stored: new(n.Attest(machine.StoredClaim(n.id.Group(), e.Claim.Slot, hash), signers...))}
}
