package adversary

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/server/authority"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/protocol"
)

// The kinds of the log's messages, as package consensus numbers them.
const (
	kindStatus   = 1
	kindEntries  = 2
	kindProposal = 3
	kindVotes    = 4
	kindRequest  = 5
	kindBlocks   = 6
	kindPeriod   = 7
)

func frame(kind byte, fields ...[]byte) []byte {
	b := []byte{kind}
	for _, field := range fields {
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(field))), field...)
	}
	return b
}

// fieldsOf undoes frame, if the message is one of the log's and of this kind.
func fieldsOf(m message, kind byte) (fields [][]byte) {
	if m.topic != replica.TopicLog || len(m.body) == 0 || m.body[0] != kind {
		return nil
	}
	for b := m.body[1:]; len(b) >= 4; {
		end := 4 + int(binary.BigEndian.Uint32(b))
		if end > len(b) {
			return nil
		}
		fields, b = append(fields, b[4:end]), b[end:]
	}
	return fields
}

type proposal struct {
	header cmtproto.Proposal
	block  cmtproto.Block
}

// proposalIn returns the proposal that a message carries, or nil.
func proposalIn(m message) *proposal {
	p, fields := new(proposal), fieldsOf(m, kindProposal)
	if len(fields) != 2 || p.header.Unmarshal(fields[0]) != nil || p.block.Unmarshal(fields[1]) != nil {
		return nil
	}
	return p
}

func (p *proposal) entries() [][]byte {
	entries, _ := consensus.EntriesOf(p.block.Data.Txs)
	return entries
}

func (p *proposal) signBytes() []byte {
	return types.ProposalSignBytes(p.block.Header.ChainID, &p.header)
}

// ownProposal returns the proposal in a message if this node made it, for a new block.
func (l *adversary) ownProposal(m message) *proposal {
	p := proposalIn(m)
	if p == nil || p.header.PolRound >= 0 || !ed25519.Verify(l.Keys.Vote.Public().(ed25519.PublicKey), p.signBytes(), p.header.Signature) {
		return nil
	}
	return p
}

// refill puts other entries in a proposal, and returns it signed, with both votes for it.
func (l *adversary) refill(p *proposal, entries [][]byte) (messages [][]byte) {
	block := must(types.BlockFromProto(&p.block))
	txs := must(consensus.SignEntries(block.ChainID, block.Height, l.ID.Index(), l.Keys.Vote, entries))
	block.Data = types.Data{Txs: types.ToTxs(txs)}
	block.DataHash = block.Data.Hash()
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: must(block.MakePartSet(types.BlockPartSizeBytes)).Header()}
	p.header.BlockID = id.ToProto()
	p.header.Signature = ed25519.Sign(l.Keys.Vote.(ed25519.PrivateKey), p.signBytes())
	messages = append(messages, frame(kindProposal, must(p.header.Marshal()), must(must(block.ToProto()).Marshal())))

	// With equal powers, validators propose in the order of their numbers.
	index := int32((block.Height - 1 + int64(p.header.Round)) % int64(l.group.Size()))
	for _, step := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		vote := cmtproto.Vote{
			Type: step, Height: block.Height, Round: p.header.Round, BlockID: p.header.BlockID,
			Timestamp: time.UnixMilli(block.Height).UTC(), ValidatorAddress: block.ProposerAddress, ValidatorIndex: index,
		}
		vote.Signature = ed25519.Sign(l.Keys.Vote.(ed25519.PrivateKey), types.VoteSignBytes(block.ChainID, &vote))
		messages = append(messages, frame(kindVotes, must(vote.Marshal())))
	}
	return messages
}

// propose replaces the entries of the node's own proposals, for the peers that are
// misled. It logs attack+"-ordered" when the group builds on such a block.
func (l *adversary) propose(attack string, misled func(protocol.NodeID) bool, fill func(honest [][]byte) [][]byte) {
	var mu sync.Mutex
	var last []byte // the signature of the last honest proposal
	var instead [][]byte
	forged := map[string]bool{}
	l.sending = append(l.sending, func(m message) (sent []message) {
		p := l.ownProposal(m)
		if p == nil || !misled(m.peer) {
			return []message{m}
		}
		mu.Lock()
		defer mu.Unlock()
		if !bytes.Equal(last, p.header.Signature) {
			last = p.header.Signature
			instead = l.refill(p, fill(p.entries()))
			forged[string(p.header.BlockID.Hash)] = true
			l.told(attack)
		}
		for _, body := range instead {
			sent = append(sent, m.with(body))
		}
		return sent
	})
	l.hearing = append(l.hearing, func(m message) bool {
		if p := proposalIn(m); p != nil {
			mu.Lock()
			defer mu.Unlock()
			if id := string(p.block.Header.LastBlockId.Hash); forged[id] {
				delete(forged, id)
				l.told(attack + "-ordered")
			}
		}
		return true
	})
}

func everyone(protocol.NodeID) bool { return true }

// equivocate proposes, and votes for, one block before half the group and another before the rest.
func equivocate(l *adversary) {
	l.propose("two-blocks", func(peer protocol.NodeID) bool { return peer%2 == 0 }, func(honest [][]byte) [][]byte {
		return append(slices.Clone(honest), []byte("the other block"))
	})
}

// censor proposes empty blocks, vouches for no batch, and signs nothing for anybody.
func censor(l *adversary) {
	l.propose("empty-block", everyone, func([][]byte) [][]byte { return nil })
	l.sending = append(l.sending, func(m message) []message {
		if m.topic == replica.TopicShare || m.topic == replica.TopicBatch {
			l.told("silence")
			return nil
		}
		return []message{m}
	})
}

// oldEntries gathers the entries that others propose.
func (l *adversary) oldEntries() *scrapbook[[]byte] {
	entries := newScrapbook[[]byte]()
	l.hearing = append(l.hearing, func(m message) bool {
		if p := proposalIn(m); p != nil && l.honest(m.peer) {
			for _, entry := range p.entries() {
				entries.add(entry)
			}
		}
		return true
	})
	return entries
}

// honest takes the first nodes of each group to be the Byzantine ones, unless it was told which they are.
func (l *adversary) honest(id protocol.NodeID) bool {
	if len(l.liars) > 0 {
		return !slices.Contains(l.liars, id.String())
	}
	return id.Index() >= id.Group().Faults()
}

// thefts returns rows that move the first member's holdings to the second, under a
// signature that is well formed, and so costs as much to check as a real one.
func (l *adversary) thefts(count int) machine.Entry {
	var e machine.Entry
	victim, thief, asset := l.net.MemberName(0), l.net.MemberName(1), protocol.CashName
	if l.group == protocol.TitleNet {
		asset = l.net.Securities[0]
	}
	signature, now := must(l.Keys.Attest.Sign(protocol.Hash{})), time.Now().UnixMicro()
	for i := range count {
		id := fmt.Sprintf("%x/%d", now, i)
		row := protocol.Request{Action: protocol.Margin, ID: id, Member: victim, Beneficiary: thief, Asset: asset, Amount: 1, Signature: signature}.Append(nil)
		if l.group.IsLedger() {
			row = protocol.Transaction{
				Ledger: l.group, Kind: protocol.Transfer, ID: id, From: victim,
				Postings: []protocol.Posting{{Member: thief, Asset: asset, Amount: 1}}, Signature: signature,
			}.Append(nil)
		}
		e.Items = append(e.Items, row)
	}
	return e
}

// forgedEntries returns entries of each kind that this group's log takes, none with a real quorum.
func (l *adversary) forgedEntries(number uint64) [][]byte {
	items := [][]byte{protocol.Certificate{Verdict: protocol.Commit}.Append(nil)}
	if l.group.IsLedger() {
		return l.forgeries(protocol.TreeOf(items).Claim(protocol.Slot{Kind: protocol.Instruction, Stream: uint16(l.group), Number: number}), items)
	}
	return slices.Concat(
		l.forgeries(protocol.Claim{Slot: protocol.Slot{Kind: protocol.Cut, Number: 1<<40 + number}}, nil),
		l.forgeries(protocol.Claim{Slot: protocol.Slot{Kind: protocol.BatchStored}, Root: protocol.Hash{byte(number)}}, nil),
		l.forgeries(protocol.TreeOf(items).Claim(protocol.Slot{Kind: protocol.Receipt, Stream: 1, Number: number}), items),
	)
}

// proposeJunk fills its blocks with the true entries backwards and twice, and with old,
// forged and meaningless ones.
func proposeJunk(l *adversary) {
	old, turn := l.oldEntries(), uint64(0)
	l.propose("junk", everyone, func(honest [][]byte) [][]byte {
		turn++
		backwards := slices.Clone(honest)
		slices.Reverse(backwards)
		parts := [][][]byte{
			backwards, backwards, old.pick(8), l.forgedEntries(turn),
			{l.thefts(4).Encode(), {}, {0}, {0, 1, 0}, {1, 2, 3}, bytes.Repeat([]byte{0xff}, 100)},
		}
		first := int(turn) % len(parts)
		return slices.Concat(slices.Concat(parts[first:]...), slices.Concat(parts[:first]...))
	})
}

// flood makes the others work as hard as it can for nothing. It fills its own blocks, and the others'
// pools, with what is costly to check.
func flood(l *adversary) {
	const blockBytes = 2800 << 10
	old, turn := l.oldEntries(), uint64(0)
	costly := []func(i uint64) [][]byte{
		func(uint64) [][]byte { return [][]byte{l.thefts(1024).Encode()} },
		func(i uint64) [][]byte { return l.forgedEntries(i)[2:3] },
		func(uint64) [][]byte { return [][]byte{machine.Entry{Items: make([][]byte, 900<<10)}.Encode()} },
	}
	var blocks [][][]byte
	for _, some := range costly {
		var entries [][]byte
		for size, i := 0, uint64(0); size < blockBytes-len(some(0)[0]) && len(entries) < 1000; i++ {
			entries = append(entries, some(i)...)
			size += len(entries[len(entries)-1]) + 8
		}
		blocks = append(blocks, entries)
	}
	l.propose("costly-block", everyone, func([][]byte) [][]byte {
		turn++
		return blocks[turn%uint64(len(blocks))]
	})
	l.every(100*time.Millisecond, func() {
		l.tell("forwarded-thefts", replica.TopicLog, frame(kindEntries, l.thefts(1024).Encode()), l.group)
		if entries := old.pick(64); entries != nil {
			l.tell("forwarded-old-entries", replica.TopicLog, frame(kindEntries, entries...), l.group)
		}
	})
}

// runAsTwins starts a second authority on the same keys, with a disk and links of its own.
// Both hear nearly everything. Each votes before its own half of the council, and both before one peer.
func runAsTwins(l *adversary) {
	c := *l.Node
	c.DataDir, c.PeerListen, c.APIListen = filepath.Join(c.DataDir, "twin"), "127.0.0.1:0", "127.0.0.1:0"
	router := must(shardrouter.Connect(&c, l.log))
	second := &twin{Network: router, first: l, started: make(chan struct{})}
	options := replica.Options{Config: &c, Log: l.log.With("twin", 2), Links: second, Fatal: l.options.Fatal}
	l.tasks = append(l.tasks, func() { must(0, authority.Run(context.Background(), options, router)) })

	l.sending = append(l.sending, func(m message) []message {
		if second.compare(m); ballot(m) && m.peer > sharedPeer {
			return nil
		}
		return []message{m}
	})
	l.hearing = append(l.hearing, func(m message) bool {
		// Each misses other entries, so that they have different things to propose.
		entries := fieldsOf(m, kindEntries) != nil
		select {
		case <-second.started:
			if !entries || m.peer%2 == 0 {
				second.handlers[m.topic](int(m.peer), slices.Clone(m.body))
			}
		default:
		}
		return !entries || m.peer%2 == 1
	})
}

const sharedPeer = 4

func ballot(m message) bool { return fieldsOf(m, kindProposal) != nil || fieldsOf(m, kindVotes) != nil }

// A twin sends on links of its own. Peers dial only the first, which passes on what they say.
type twin struct {
	transport.Network
	first    *adversary
	handlers [256]func(int, []byte)
	started  chan struct{}
	said     sync.Map // the block proposed, by height and round
}

func (t *twin) Handle(topic transport.Topic, handle func(int, []byte)) { t.handlers[topic] = handle }
func (t *twin) Alive(peer int) bool                                    { return t.first.Alive(peer) }

func (t *twin) Call(ctx context.Context, to int, topic transport.Topic, request []byte) ([]byte, error) {
	return t.first.Call(ctx, to, topic, request)
}

func (t *twin) Start() error {
	close(t.started)
	return t.Network.Start()
}

func (t *twin) Send(to int, lane transport.Lane, topic transport.Topic, body []byte) {
	m := message{peer: protocol.NodeID(to), topic: topic, body: body}
	if t.compare(m); t.first.honest(m.peer) && (!ballot(m) || to >= sharedPeer) {
		t.Network.Send(to, lane, topic, body)
	}
}

// compare notices when the twins propose different blocks for one round.
func (t *twin) compare(m message) {
	if p := t.first.ownProposal(m); p != nil {
		block := string(p.header.BlockID.Hash)
		if other, _ := t.said.LoadOrStore([2]int64{p.header.Height, int64(p.header.Round)}, block); other != block {
			t.first.told("twins-disagree")
		}
	}
}
