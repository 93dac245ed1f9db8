package adversary

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/protocol"
)

// spoilBulk gives nobody a blob, a list of items, a fragment or a checkpoint as it is. It offers
// a checkpoint that does not exist, and keeps its batches from two honest authorities.
func spoilBulk(l *adversary) {
	names := map[transport.Topic]string{replica.TopicBlobs: "blob", replica.TopicItems: "items", replica.TopicChunk: "chunk", replica.TopicCheckpoint: "checkpoint", replica.TopicLog: "blocks"}
	var turns [256]atomic.Uint32
	l.replying = append(l.replying, func(topic transport.Topic, _, reply []byte) []byte {
		switch {
		case len(reply) == 0:
			return reply
		case topic == replica.TopicOffers:
			// The true offers follow, so that this node is asked for them. Every Byzantine node invents the same.
			l.told("false-offer")
			invented := append(wire.AppendUint(wire.AppendUint([]byte{reply[0] + 1}, uint64(1<<40)), uint64(1<<40)), make([]byte, 32)...)
			invented = wire.AppendUint(wire.AppendUint(invented, uint32(1<<30)), uint32(1<<30)) // Its days are far ahead too.
			return append(invented, reply[1:]...)
		}
		l.told("spoilt-" + names[topic])
		reply = slices.Clone(reply)
		switch turns[topic].Add(1) % 4 {
		case 0:
			time.Sleep(time.Minute)
			return nil
		case 1:
			reply[len(reply)-1]++
			return reply
		case 2:
			return reply[:len(reply)/2]
		}
		return nil
	})
	l.sending = append(l.sending, func(m message) []message {
		if m.topic == replica.TopicBatch && m.peer.Index() >= protocol.Council.Quorum() {
			l.told("withheld-batch")
			return nil
		}
		if m.topic == replica.TopicFragment {
			l.told("spoilt-fragment")
			m.body = slices.Clone(m.body)
			m.body[len(m.body)/2]++
		}
		return []message{m}
	})
}

// trueBatches gathers the batches of honest authorities.
func (l *adversary) trueBatches() *scrapbook[intake.Batch] {
	batches := newScrapbook[intake.Batch]()
	l.hearing = append(l.hearing, func(m message) bool {
		if m.topic == replica.TopicBatch && l.honest(m.peer) {
			// The adversary knows only the names of the genesis.
			if b, err := intake.ParseBatch(l.net, m.body); !errors.Is(err, intake.ErrUnknownName) {
				batches.add(must(b, err))
			}
		}
		return true
	})
	return batches
}

// sendBadBatches asks the others to vouch for true obligations in a second shard,
// where they would settle again, and for obligations with altered terms.
func sendBadBatches(l *adversary) {
	batches := l.trueBatches()
	var sent sync.Map
	send := func(attack string, b intake.Batch) {
		b.Origin, b.Nonce, b.Cycle = l.ID.Index(), rand.Uint64(), l.net.Due(time.Now())+1
		data := b.Encode()
		s := intake.StoredClaim(b.Shard, b.Cycle, sha256.Sum256(data))
		sent.Store(s.Root, attack)
		l.tell(attack, replica.TopicBatch, data, protocol.Council)
		l.tell(attack, replica.TopicLog, frame(kindEntries, l.forgeries(s, nil)...), protocol.Council)
	}
	l.every(50*time.Millisecond, func() {
		for _, b := range batches.pick(1) {
			moved, altered := b, b
			moved.Shard = (b.Shard + 1) % l.net.Shards
			send("second-shard", moved)
			altered.Rows = slices.Clone(b.Rows)
			altered.Rows[0].Cash++
			send("altered-row", altered)
		}
	})
	l.hearing = append(l.hearing, func(m message) bool {
		if attack, ok := sent.Load(shareIn(m).Claim.Root); ok {
			l.breach("%s vouched for a batch: %s", m.peer, attack)
		}
		return true
	})
}

// pad gives the only row of a batch a trade id of two megabytes, which leaves the row in the batch's shard.
func pad(net *protocol.Network, b *intake.Batch) {
	id := make([]byte, 2000<<10)
	for try := uint64(0); ; try++ {
		binary.BigEndian.PutUint64(id, try)
		b.Rows[0].TradeID = string(id)
		if net.Shard(new(b.Rows[0].Identity(net))) == b.Shard {
			return
		}
	}
}

// hoard has the others store batches that it will never have ordered. Most have a
// bad row, and are as large as a batch can be at the least cost to check.
func hoard(l *adversary) {
	const batches, every = 128, 10 * time.Millisecond
	trueBatches := l.trueBatches()
	l.tasks = append(l.tasks, func() {
		for sent := 0; sent < batches; time.Sleep(every) {
			for _, b := range trueBatches.pick(1) {
				if b.Origin, b.Nonce, b.Cycle = l.ID.Index(), rand.Uint64(), l.net.Due(time.Now())+1; sent%8 != 0 {
					b.Rows = slices.Clone(b.Rows[:1])
					pad(l.net, &b)
				}
				// One victim keeps the test's disk small.
				l.Network.Send(protocol.Authorities-1, transport.Bulk, replica.TopicBatch, b.Encode())
				sent++
			}
		}
		l.told("hoard")
	})
}

// hoardValid has one authority store full batches of a valid row without end, and never has them ordered.
func hoardValid(l *adversary) {
	trueBatches := l.trueBatches()
	l.tasks = append(l.tasks, func() {
		for range time.Tick(50 * time.Millisecond) {
			for _, b := range trueBatches.pick(1) {
				b.Origin = l.ID.Index()
				b.Nonce = rand.Uint64()
				b.Cycle = l.net.Due(time.Now()) + 1
				b.Rows = slices.Repeat(b.Rows[:1], intake.MaxBatch)
				l.Network.Send(protocol.Authorities-1, transport.Bulk, replica.TopicBatch, b.Encode())
				l.told("hoard-valid")
			}
		}
	})
}

// drain has an authority store one large batch, and then asks for it thousands of times at once.
func drain(l *adversary) {
	const victim, calls, rounds = protocol.Authorities - 2, 64, 3
	batch := intake.Batch{Header: intake.Header{Origin: l.ID.Index()}, Rows: []intake.Row{{Signatures: new(intake.Signatures)}}}
	pad(l.net, &batch)
	if !slices.Contains(l.Shards, 0) {
		return
	}
	ctx := shardrouter.About(context.Background(), 0)
	l.tasks = append(l.tasks, func() {
		var data, request, reply []byte
		for ; data == nil || len(reply) < len(data); time.Sleep(replica.RetryInterval) {
			// Only a batch that has not lapsed is stored.
			if closed := l.net.Due(time.Now()); data == nil || intake.Lapsed(l.net, batch.Cycle, closed) {
				batch.Cycle = closed + 1
				data = batch.Encode()
				hash := sha256.Sum256(data)
				request = append(wire.AppendUint(nil, 256), slices.Repeat(hash[:], 256)...)
			}
			l.Network.Send(victim, transport.Bulk, replica.TopicBatch, data)
			reply, _ = l.Call(ctx, victim, replica.TopicBlobs, request)
		}
		for range rounds {
			var all sync.WaitGroup
			for range calls {
				all.Go(func() { _, _ = l.Call(ctx, victim, replica.TopicBlobs, request) })
			}
			all.Wait()
		}
		l.told("drain")
	})
}

// spy is for a ledger's replica. It asks the authorities, in every way that there is,
// for the other ledger's legs and for the obligations behind them.
func spy(l *adversary) {
	other := protocol.TitleNet + protocol.ReserveLedger - l.group
	l.hearing = append(l.hearing, func(m message) bool {
		if s := shareIn(m).Claim; m.topic == replica.TopicBatch || s.Kind == protocol.Answers || s.Kind.Lists() && s.Stream != uint16(l.group) {
			l.breach("%s sent topic %d, %s", m.peer, m.topic, s.Slot)
		}
		if s := shareIn(m); s.Claim.Kind == protocol.Instruction && l.honest(m.peer) {
			editSteps(func(lock protocol.Lock) protocol.Lock {
				for _, leg := range slices.Concat(lock.Part.Legs, lock.Part.Cover) {
					if !l.net.Holds(l.group, leg.Account) {
						l.breach("%s has a leg of the other ledger", s.Claim.Slot)
					}
				}
				return lock
			})(s.Items)
		}
		if m.topic == replica.TopicLog && m.peer.Group() != l.group {
			l.breach("%s sent some of its log", m.peer)
		}
		return true
	})
	call := func(id protocol.NodeID, topic transport.Topic, request []byte) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if reply, err := l.Call(ctx, int(id), topic, request); err == nil {
			l.breach("%s answered topic %d with %d bytes", id, topic, len(reply))
		} else if _, refused := err.(transport.RemoteError); refused {
			l.told("spied")
		}
	}
	l.every(200*time.Millisecond, func() {
		for _, id := range l.reachable(protocol.Council, other) {
			if id.Group() == other {
				l.breach("there is a link to %s", id)
			}
			for _, slot := range []protocol.Slot{
				{Kind: protocol.Instruction, Stream: uint16(other), Number: 1},
				{Kind: protocol.Receipt, Stream: uint16(other), Number: 1},
				{Kind: protocol.Answers, Number: 1},
			} {
				l.Network.Send(int(id), transport.Bulk, replica.TopicWant, wire.AppendUint(slot.Append(nil), 8))
				call(id, replica.TopicItems, slot.Append(nil))
				call(id, replica.TopicChunk, append(slot.Append(nil), make([]byte, 32)...))
			}
			call(id, replica.TopicBlobs, append([]byte{1}, make([]byte, 32)...))
			call(id, replica.TopicOffers, []byte("council"))
			call(id, replica.TopicLog, frame(kindRequest, []byte{7: 1}))
		}
	})
}
