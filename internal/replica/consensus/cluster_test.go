package consensus

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/base/idle"
)

// testTimeout only turns a hang into a failure.
const testTimeout = 90 * time.Second

// cluster runs real logs on real disks, over a network in memory. It checks that
// all blocks read agree, and that no honest node signs twice.
type cluster struct {
	testing.TB
	keys    []ed25519.PrivateKey
	public  []ed25519.PublicKey
	chain   *chain
	nodes   []*node
	delay   time.Duration
	rate    atomic.Int64 // Bytes a second on each lane of each link, unless it is zero.
	quiet   bool         // Skips the checks, for benchmarks.
	drop    atomic.Pointer[func(from, to *node, msg []byte) bool]
	counter atomic.Int64
	// unheard, if it is set before any node starts, has every peer seem silent, although its messages arrive.
	unheard bool
	// slow, if it is set before any node starts, says whom each takes for slow.
	slow func(judge, node int) bool
	// backed, if it is set before any node starts, is as in Config.
	backed func(took time.Duration)
	// votedTwice is as in Config.
	votedTwice func(node int, height uint64, proof []byte)
	// maxBacklog is as in Config.
	maxBacklog int64
	// tap, if it is set before any node starts, sees all that a node tries to send, even without power.
	tap func(msg []byte)
	// rosters has the validators of each epoch, if they change. So many handovers are announced.
	rosters   [][]ed25519.PublicKey
	announced atomic.Uint32

	mu      sync.Mutex
	blocks  map[uint64][][]byte
	ordered map[[32]byte]int
	signed  map[string]*types.Vote
}

// node is one process. Twins are two nodes with one index.
type node struct {
	c       *cluster
	id      int
	index   int
	key     ed25519.PrivateKey
	dir     string
	founded bool        // It has had its first start.
	faulty  atomic.Bool // It may sign twice, having a twin or having lost its disk.
	log     atomic.Pointer[Log]
	lanes   [][2]chan packet
	// reply, if set, answers calls in the place of the log.
	reply   atomic.Value
	drip    atomic.Int64 // The least time that it takes over each chunk of a reply.
	fetched atomic.Int64 // The bytes of the replies that it has received.
	fatal   chan error   // If set, failures are expected.
	wg      sync.WaitGroup
	// unpowered says that its power has been cut. It runs on for a moment, and nothing that it does counts.
	unpowered atomic.Bool
}

type packet struct {
	due time.Time
	msg []byte
}

// newCluster makes n stopped nodes, and then a twin for each index given.
func newCluster(t testing.TB, n int, twins ...int) *cluster {
	c := &cluster{TB: t, blocks: map[uint64][][]byte{}, ordered: map[[32]byte]int{}, signed: map[string]*types.Vote{}}
	var indexes []int
	for i := range n {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i + 1)}, 32))
		c.keys, c.public, indexes = append(c.keys, key), append(c.public, key.Public().(ed25519.PublicKey)), append(indexes, i)
	}
	var err error
	c.chain, err = newChain("test", c.public)
	c.check(err)
	root := t.TempDir()
	for id, index := range append(indexes, twins...) {
		c.nodes = append(c.nodes, &node{c: c, id: id, index: index, key: c.keys[index], dir: filepath.Join(root, fmt.Sprint(id))})
		c.nodes[id].faulty.Store(slices.Contains(twins, index))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var links sync.WaitGroup
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			lanes := [2]chan packet{make(chan packet, 1024), make(chan packet, 64)}
			from.lanes = append(from.lanes, lanes)
			for _, lane := range lanes {
				links.Go(func() { carry(ctx, lane, from, to) })
			}
		}
	}
	t.Cleanup(func() {
		c.stopAll()
		cancel()
		links.Wait()
	})
	return c
}

func carry(ctx context.Context, lane <-chan packet, from, to *node) {
	for {
		select {
		case p := <-lane:
			time.Sleep(time.Until(p.due))
			idle.For(ctx, from.c.onWire(len(p.msg)))
			if l := to.log.Load(); l != nil {
				l.Receive(to.calls(from), bytes.Clone(p.msg))
			}
		case <-ctx.Done():
			return
		}
	}
}

func (c *cluster) check(err error) {
	if err != nil {
		c.Helper()
		c.Fatal(err)
	}
}

func (c *cluster) setDrop(drop func(from, to *node, msg []byte) bool) { c.drop.Store(&drop) }
func (c *cluster) heal()                                              { c.drop.Store(nil) }

func (n *node) Send(to int, bulk bool, msg []byte) {
	if len(msg) > MaxMessage {
		n.c.Errorf("node %d sent %d bytes", n.id, len(msg))
	}
	if n.c.tap != nil {
		n.c.tap(msg)
	}
	if n.unpowered.Load() {
		return
	}
	n.c.watch(n, msg)
	lane := 0
	if bulk {
		lane = 1
	}
	for _, peer := range n.c.nodes {
		if drop := n.c.drop.Load(); n.calls(peer) != to || peer.calls(n) < 0 || drop != nil && (*drop)(n, peer, msg) {
			continue
		}
		select {
		case n.lanes[peer.id][lane] <- packet{time.Now().Add(n.c.delay), msg}:
		default:
		}
	}
}

func (c *cluster) onWire(bytes int) time.Duration {
	rate := c.rate.Load()
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(bytes) / float64(rate) * float64(time.Second))
}

// replyWith may be called while peers are calling the node.
func (n *node) replyWith(answer func(request []byte) []byte) { n.reply.Store(answer) }

var errLost = errors.New("the call was lost")

// Call reaches any one of twins. If its request or its reply is dropped, it fails after a silence.
func (n *node) Call(ctx context.Context, to int, request []byte, progress func()) ([]byte, error) {
	const chunk = 32 << 10
	dropped := func(from, to *node, msg []byte) bool {
		drop := n.c.drop.Load()
		return drop != nil && (*drop)(from, to, msg)
	}
	for _, i := range rand.Perm(len(n.c.nodes)) {
		peer := n.c.nodes[i]
		l := peer.log.Load()
		if l == nil || n.calls(peer) != to || peer.calls(n) < 0 || dropped(n, peer, request) {
			continue
		}
		idle.For(ctx, n.c.delay)
		reply, err := l.Serve(request)
		if answer, _ := peer.reply.Load().(func([]byte) []byte); answer != nil {
			reply = answer(request)
		} else if err != nil || peer.unpowered.Load() || dropped(peer, n, reply) {
			continue
		}
		idle.For(ctx, n.c.delay)
		for part := range slices.Chunk(reply, chunk) {
			if err := idle.For(ctx, max(n.c.onWire(len(part)), time.Duration(peer.drip.Load()))); err != nil {
				return nil, err
			}
			n.fetched.Add(int64(len(part)))
			progress()
		}
		return reply, nil
	}
	idle.For(ctx, fetchTimeout)
	return nil, errLost
}

func (n *node) Alive(peer int) bool {
	return !n.c.unheard && slices.ContainsFunc(n.c.nodes, func(p *node) bool { return n.calls(p) == peer && p.log.Load() != nil && p.calls(n) >= 0 })
}

// ballotIn returns the votes in a message, if any.
func (c *cluster) ballotIn(msg []byte) ballot {
	if msg[0] != kindVotes {
		return nil
	}
	body, _ := c.chain.decode(msg)
	votes, _ := body.(ballot)
	return votes
}

func (c *cluster) watch(from *node, msg []byte) {
	if c.quiet || from.faulty.Load() {
		return
	}
	for _, vote := range c.ballotIn(msg) {
		if !bytes.Equal(vote.ValidatorAddress, cmted25519.PrivKey(from.key).PubKey().Address()) {
			continue
		}
		key := fmt.Sprint(from.index, positionOf(vote))
		c.mu.Lock()
		if before, ok := c.signed[key]; ok && !bytes.Equal(before.Signature, vote.Signature) {
			c.Errorf("signed twice: %s", key)
		}
		c.signed[key] = vote
		c.mu.Unlock()
	}
}

// admit refuses entries that begin with '?', and hurries those that begin with '!'.
func admit(entry []byte) (key [32]byte, urgent, ok bool) {
	return sha256.Sum256(entry[:min(len(entry), 32)]), bytes.HasPrefix(entry, []byte("!")), !bytes.HasPrefix(entry, []byte("?"))
}

// open starts a node that follows but does not vote.
func (n *node) open() *Log {
	c, fatal := n.c, n.fatal
	l, err := Open(Config{
		Dir: n.dir, Chain: "test", Self: n.index, Validators: c.public, Key: n.key, Net: n, Admit: admit,
		Handover: c.handover, Retired: c.retired, Heirs: c.heirs, VotedTwice: c.votedTwice, MaxBacklog: c.maxBacklog, Founding: !n.founded, Backed: c.backed,
		Slow: func(node int) bool { return c.slow != nil && c.slow(n.index, node) },
		Fatal: func(err error) {
			if fatal != nil {
				fatal <- err
			} else {
				c.Errorf("node %d: %v", n.id, err)
			}
		},
	})
	c.check(err)
	n.founded = true
	n.log.Store(l)
	return l
}

func (n *node) start() {
	l := n.open()
	n.wg.Go(func() {
		if _, err := l.CaughtUp(context.Background()); err == nil {
			l.StartVoting()
		}
	})
	if !n.c.quiet {
		n.wg.Go(func() { n.follow(l) })
	}
}

func (n *node) follow(l *Log) {
	for height := uint64(1); ; height++ {
		block, err := l.Read(context.Background(), height)
		if pruned, ok := errors.AsType[PrunedError](err); ok {
			height = pruned.Base - 1
		} else if err != nil {
			return
		} else if !n.unpowered.Load() {
			n.c.record(n, block)
		}
	}
}

func (c *cluster) record(n *node, block Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first, ok := c.blocks[block.Height]; !ok {
		c.blocks[block.Height] = block.Entries
		for _, entry := range block.Entries {
			key, _, _ := admit(entry)
			c.ordered[key]++
		}
	} else if !slices.EqualFunc(first, block.Entries, bytes.Equal) {
		c.Errorf("fork: node %d has another block %d", n.id, block.Height)
	}
}

func (n *node) stop() {
	if l := n.log.Swap(nil); l != nil {
		if err := l.Close(); err != nil && n.fatal == nil {
			n.c.Error(err)
		}
		n.wg.Wait()
	}
}

func (c *cluster) startAll() *cluster {
	for _, n := range c.nodes {
		if n.log.Load() == nil {
			n.start()
		}
	}
	return c
}

func (c *cluster) entry(size int) []byte {
	entry := make([]byte, max(size, 32))
	copy(entry, fmt.Sprint("entry ", c.counter.Add(1)))
	return entry
}

func (c *cluster) eventually(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) || c.Failed() {
			for _, n := range c.nodes {
				if l := n.log.Load(); l != nil {
					c.Logf("node %d: %+v", n.id, l.Status())
					if v := l.view.Load(); v != nil {
						c.Log(v.step, v.votes)
					}
				}
			}
			c.Fatalf("never saw %s", what)
		}
	}
}

func (c *cluster) timesOrdered(entry []byte) int {
	key, _, _ := admit(entry)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ordered[key]
}

// order gets entries ordered through a node, one after another.
func (n *node) order(count, size int) {
	n.c.Helper()
	for range count {
		entry := n.c.entry(size)
		n.c.eventually("an entry ordered", func() bool {
			_ = n.log.Load().Submit(entry, true)
			return n.c.timesOrdered(entry) > 0
		})
	}
}

// converge waits until every running node votes and has the latest block, and
// compares all that they keep.
func (c *cluster) converge() {
	c.Helper()
	var top uint64
	for _, n := range c.nodes {
		if l := n.log.Load(); l != nil {
			top = max(top, l.Height())
		}
	}
	for _, n := range c.nodes {
		if l := n.log.Load(); l != nil {
			c.eventually(fmt.Sprint("node ", n.id, " catch up"), func() bool { return l.Height() >= top && l.Status().Voting })
			for height := l.Status().Base; height <= top; height++ {
				c.record(n, n.read(height))
			}
		}
	}
}

func (n *node) read(height uint64) Block {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	block, err := n.log.Load().Read(ctx, height)
	n.c.check(err)
	return block
}

func (c *cluster) stopAll() {
	for _, n := range c.nodes {
		n.stop()
	}
}

func (n *node) wipe() {
	n.faulty.Store(true)
	n.c.check(os.RemoveAll(n.dir))
}

// cutPower drops from a stopped node's WAL what the signer did not ask to be synced,
// in the cases where that is everything: no lock taken, and no step skipped.
func (n *node) cutPower() {
	s, err := openSigner(filepath.Join(n.dir, "signer"), n.c.chain, n.key, slog.Default())
	n.c.check(err)
	defer s.close()
	locked := slices.ContainsFunc(s.votes, func(v *types.Vote) bool { return positionOf(v).Step == stepPrecommit && !v.BlockID.IsZero() })
	if all := int(2*s.last.Round + s.last.Step); !locked && s.last.Round < keptRounds && len(s.votes) == all {
		n.c.check(os.RemoveAll(filepath.Join(n.dir, "wal")))
	}
}

// flip damages one byte of a file, or mends it again.
func (c *cluster) flip(path string, offset int64) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	c.check(err)
	defer f.Close()
	var b [1]byte
	_, err = f.ReadAt(b[:], offset)
	c.check(err)
	_, err = f.WriteAt([]byte{^b[0]}, offset)
	c.check(err)
}

// vote signs as any node.
func (c *cluster) vote(index int, height int64, round int32, kind cmtproto.SignedMsgType, id types.BlockID) *types.Vote {
	i := slices.Index(c.chain.at(1).nodes, index)
	vote := &types.Vote{
		Type: kind, Height: height, Round: round, BlockID: id, Timestamp: voteTime(height),
		ValidatorIndex: int32(i), ValidatorAddress: c.chain.at(1).set.Validators[i].Address,
	}
	vote.Signature = ed25519.Sign(c.keys[index], types.VoteSignBytes(c.chain.id, vote.ToProto()))
	return vote
}

// votes is a message with a vote at the first height from each of the nodes.
func (c *cluster) votes(round int32, kind cmtproto.SignedMsgType, id types.BlockID, indexes ...int) []byte {
	var votes ballot
	for _, index := range c.chain.at(1).nodes {
		if slices.Contains(indexes, index) {
			votes = append(votes, c.vote(index, 1, round, kind, id))
		}
	}
	return encodeVotes(votes...)
}

// propose signs a first block as the proposer of a round.
func (c *cluster) propose(round int32, entry string, edits ...func(*types.Block)) proposed {
	maker := c.chain.proposer(1, round)
	txs, err := SignEntries(c.chain.id, 1, maker, c.keys[maker], [][]byte{[]byte(entry)})
	c.check(err)
	block, err := c.chain.genesis.MakeBlock(1, types.ToTxs(txs), &types.Commit{}, nil, c.chain.at(1).set.Validators[0].Address)
	c.check(err)
	for _, edit := range edits {
		edit(block)
	}
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	c.check(err)
	proposal := types.NewProposal(1, round, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
	proposal.Signature = ed25519.Sign(c.keys[c.chain.proposer(1, round)], types.ProposalSignBytes(c.chain.id, proposal.ToProto()))
	return proposed{proposal: proposal, block: block, parts: parts}
}

func (p proposed) message() []byte { return encodeProposal(p.proposal, blockBytes(p.parts)) }

// sent waits for a node's vote at the first height, and returns the block that it names.
func (n *node) sent(round int32, step int32) (id types.BlockID) {
	n.c.Helper()
	n.c.eventually(fmt.Sprintf("node %d vote at %d/%d", n.id, round, step), func() bool {
		n.c.mu.Lock()
		defer n.c.mu.Unlock()
		vote := n.c.signed[fmt.Sprint(n.index, position{1, round, step})]
		if vote != nil {
			id = vote.BlockID
		}
		return vote != nil
	})
	return id
}
