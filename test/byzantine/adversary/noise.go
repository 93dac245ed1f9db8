package adversary

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/mutate"
)

// topics lists those on which the Byzantine node repeats and damages messages.
var topics = []transport.Topic{
	replica.TopicLog, replica.TopicShare, replica.TopicWant, replica.TopicItems, replica.TopicBlobs, replica.TopicOffers, replica.TopicCheckpoint, replica.TopicBatch,
	replica.TopicTail, replica.TopicSubmit, replica.TopicBackfill, replica.TopicBlame, replica.TopicRoutes, replica.TopicReport, replica.TopicTerms, replica.TopicOutcomes,
	replica.TopicHandovers, replica.TopicChunk, replica.TopicFragment,
}

// traffic gathers what the node sends, and what honest nodes send to it, by topic.
func (l *adversary) traffic() map[transport.Topic]*scrapbook[[]byte] {
	books := map[transport.Topic]*scrapbook[[]byte]{}
	for _, topic := range topics {
		books[topic] = newScrapbook[[]byte]()
	}
	l.sending = append(l.sending, func(m message) []message {
		if book := books[m.topic]; book != nil {
			book.add(m.body)
		}
		return []message{m}
	})
	l.hearing = append(l.hearing, func(m message) bool {
		if book := books[m.topic]; book != nil && l.honest(m.peer) {
			book.add(slices.Clone(m.body))
		}
		return true
	})
	return books
}

// replayOldMessages sends everybody what was said before, and has old entries ordered again.
func replayOldMessages(l *adversary) {
	books, old := l.traffic(), l.oldEntries()
	l.propose("old-block", everyone, func([][]byte) [][]byte { return old.pick(32) })
	l.every(20*time.Millisecond, func() {
		for topic, book := range books {
			for _, body := range book.pick(2) {
				l.tell("old-message", topic, body, protocol.Groups[:]...)
			}
		}
		if entries := old.pick(4); entries != nil {
			l.tell("old-entries", replica.TopicLog, frame(kindEntries, entries...), l.group)
		}
	})
}

// sendNoise sends damaged messages and calls on every topic, and signs claims of every shape.
func sendNoise(l *adversary) {
	books, random := l.traffic(), rand.New(rand.NewPCG(seed, uint64(l.ID)))
	number := func() uint64 { return []uint64{0, 1, random.Uint64N(40), 1<<63 - 1, 1<<64 - 1}[random.IntN(5)] }
	l.every(5*time.Millisecond, func() {
		slot := protocol.Slot{Kind: protocol.Kind(random.IntN(int(protocol.ClosingBalances) + 2)), Stream: uint16(random.IntN(4)), Number: number()}
		items := [][]byte{mutate.Bytes(random, protocol.Lock{}.Append(nil)), {}}[:1+random.IntN(2)]
		signed := l.shareOf(slot, items)
		if random.IntN(4) == 0 {
			signed.Stored = &signed.Attestation
		}
		l.tell("signed-noise", replica.TopicShare, signed.Encode(), protocol.Groups[:]...)

		stateMachines := []string{"council", "shard-0", "ledger", "../log", ""}
		name := stateMachines[random.IntN(len(stateMachines))]
		for topic, request := range map[transport.Topic][]byte{
			replica.TopicLog:        frame(kindRequest, binary.BigEndian.AppendUint64(nil, number())),
			replica.TopicWant:       wire.AppendUint(slot.Append(nil), random.IntN(70)),
			replica.TopicItems:      slot.Append(nil),
			replica.TopicBlobs:      append([]byte{2}, make([]byte, 64)...),
			replica.TopicOffers:     []byte(name),
			replica.TopicCheckpoint: wire.AppendUint(wire.AppendUint(wire.AppendBytes(nil, name), number()), number()),
			replica.TopicTerms:      append(wire.AppendUint(wire.AppendUint(wire.AppendUint([]byte{0}, number()), number()), number()), byte(random.IntN(2)), 1, 0, byte(random.IntN(2))),
			replica.TopicHandovers:  wire.AppendUint(nil, number()),
			replica.TopicChunk:      append(slot.Append(nil), make([]byte, 32)...),
			replica.TopicFragment:   append(wire.AppendUint(signed.Claim.Append(nil), number()), make([]byte, 64)...),
			replica.TopicTail:       append(wire.AppendUint(nil, number()), 0),
		} {
			books[topic].add(request)
		}
		peers := l.reachable(protocol.Groups[:]...)
		if len(peers) == 0 {
			return
		}
		for _, topic := range topics {
			for _, body := range books[topic].pick(4) {
				if random.IntN(8) != 0 {
					body = mutate.Bytes(random, body)
				}
				to := int(peers[random.IntN(len(peers))])
				l.Network.Send(to, transport.Lane(random.IntN(2)), topic, body)
				go func() {
					ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
					defer cancel()
					_, _ = l.Call(shardrouter.About(ctx, 0), to, topic, body) // only the peer's survival matters
				}()
				l.told("noise")
			}
		}
	})
	l.replying = append(l.replying, func(_ transport.Topic, _, reply []byte) []byte {
		return mutate.Bytes(rand.New(rand.NewPCG(seed, uint64(len(reply)))), reply)
	})
}

// bloat tries to fill the memory of one node that takes its claims: with a message that grows when it
// is decoded, and with ever new lists for the numbers to come.
func bloat(l *adversary) {
	victim, slot := protocol.TitleNet.Node(protocol.Replicas-1), protocol.Slot{Kind: protocol.Instruction, Stream: uint16(protocol.TitleNet)}
	if l.group.IsLedger() {
		victim, slot = protocol.Council.Node(protocol.Authorities-1), protocol.Slot{Kind: protocol.Receipt, Stream: uint16(l.group)}
	}
	// It waits until the link is up and its queue is empty, so that nothing is lost on the way.
	send := func(bodies ...[]byte) {
		for !l.dead.Load() {
			if _, err := l.Call(context.Background(), int(victim), 0, nil); err != transport.ErrDown && l.Backlog(int(victim)) == 0 {
				break
			}
			time.Sleep(replica.RetryInterval)
		}
		for _, body := range bodies {
			l.Network.Send(int(victim), transport.Bulk, replica.TopicShare, body)
		}
	}
	l.tasks = append(l.tasks, func() {
		const rounds, numbers, forgotten = 16, 40, 4096
		head := l.share(protocol.Claim{Slot: slot}, nil).Encode()
		const empties = transport.MaxMessage - 1<<10
		send(slices.Repeat([][]byte{append(wire.AppendUint(head[:len(head)-1], empties), make([]byte, empties)...)}, 8)...)

		// A node remembers only so many shares of each signer, and these push out the rest.
		var filler [][]byte
		for i := range uint64(forgotten) {
			slot.Number = 1<<32 + i
			filler = append(filler, l.share(protocol.Claim{Slot: slot}, nil).Encode())
		}
		for round := range rounds {
			var lists [][]byte
			for i := range uint64(numbers) {
				slot.Number = 64 - i
				item := make([]byte, 500<<10)
				item[0] = byte(round)
				lists = append(lists, l.shareOf(slot, [][]byte{item}).Encode())
			}
			send(append(lists, filler...)...)
		}
		send(machine.Entry{}.Encode())
		l.told("bloat")
	})
}
