// Command dropping is a node that loses chosen messages, so that a test can put a cluster in a
// state that it would otherwise have to catch in passing. It alters and invents nothing.
//
// The file "drop", beside its data folder, says what to lose. Until there is one, KORVANE_DROP
// does. With neither it is korvane node.
//
//	lone HEIGHT    nobody learns from it that this block is decided, or that it voted to decide it
//	blind HEIGHT   it is shown no proposal at this height, and shows none
//	deaf           it hears nothing of its group's log, and so falls behind
//	unlocked CYCLE it hears no share that carries this cycle's lock, and the other shares are too few for a quorum
//	mute [CYCLE]   the council hears no receipt from it; with a cycle, it is unlocked too
//	committed      the council hears no receipt from it that tells of a commit
//	patient        nobody hears it say that a deadline has passed
//	uncut          nobody hears it vote for a cut, so the open cycle stays open
//	holding [N]    the council hears no receipt from it, from the first that says that something is locked, in cycle N or later
package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/adjusted"
)

// The kinds of the log's messages, as package consensus numbers them.
const (
	kindProposal = 3
	kindVotes    = 4
	kindBlocks   = 6
)

func main() {
	adjusted.Main(func(o *replica.Options) {
		o.Links = &dropping{Network: o.Links, file: filepath.Join(o.Config.DataDir, "..", "drop")}
	})
}

type dropping struct {
	transport.Network
	file string

	debiting sync.Map // the numbers of the instructions that ask for something to be locked
	holdFrom atomic.Uint64
}

func (g *dropping) Send(to int, lane transport.Lane, topic transport.Topic, msg []byte) {
	if !g.loses(topic, msg, true) {
		g.Network.Send(to, lane, topic, msg)
	}
}

func (g *dropping) Handle(topic transport.Topic, handle func(int, []byte)) {
	g.Network.Handle(topic, func(from int, msg []byte) {
		if !g.loses(topic, msg, false) {
			handle(from, msg)
		}
	})
}

func (g *dropping) Serve(topic transport.Topic, serve func(int, []byte) ([]byte, error)) {
	g.Network.Serve(topic, func(from int, request []byte) ([]byte, error) {
		reply, err := serve(from, request)
		if err == nil && topic == replica.TopicLog && g.loses(topic, reply, true) {
			return nil, errors.New("the reply was lost")
		}
		return reply, err
	})
}

func (g *dropping) loses(topic transport.Topic, msg []byte, sending bool) bool {
	var part string
	var number int64 // a height or a cycle
	text, err := os.ReadFile(g.file)
	if err != nil {
		text = []byte(os.Getenv("KORVANE_DROP"))
	}
	_, _ = fmt.Sscan(string(text), &part, &number) // What is not there stays empty.
	switch {
	case part == "deaf":
		return topic == replica.TopicLog && !sending
	case part == "patient" && topic == replica.TopicShare:
		e, err := machine.ParseEntry(msg)
		return err == nil && e.Claim.Kind == protocol.Deadline
	case part == "uncut" && topic == replica.TopicShare:
		e, err := machine.ParseEntry(msg)
		return err == nil && e.Claim.Kind == protocol.Cut
	case part == "unlocked" && topic == replica.TopicShare:
		e, err := machine.ParseEntry(msg)
		return err == nil && locks(e, uint64(number))
	case part == "mute" && topic == replica.TopicShare:
		e, err := machine.ParseEntry(msg)
		return err == nil && (sending && e.Claim.Kind == protocol.Receipt || locks(e, uint64(number)))
	case part == "committed" && topic == replica.TopicShare:
		e, err := machine.ParseEntry(msg)
		return err == nil && sending && tellsOfACommit(e)
	case part == "holding" && topic == replica.TopicShare:
		e, err := machine.ParseEntry(msg)
		return err == nil && g.holds(e, sending, uint64(number))
	case topic != replica.TopicLog:
		return false
	case part == "blind" && msg[0] == kindProposal:
		var p cmtproto.Proposal
		return p.Unmarshal(split(msg[1:])[0]) == nil && p.Height == number
	case part == "lone" && sending && msg[0] == kindVotes:
		return slices.ContainsFunc(split(msg[1:]), func(field []byte) bool {
			var v cmtproto.Vote
			return v.Unmarshal(field) == nil && v.Height == number && v.Type == cmtproto.PrecommitType && len(v.BlockID.Hash) > 0
		})
	case part == "lone" && sending && msg[0] == kindBlocks:
		return slices.ContainsFunc(split(msg[1:]), func(record []byte) bool {
			var c cmtproto.Commit
			return c.Unmarshal(split(record)[0]) == nil && c.Height == number
		})
	}
	return false
}

func locks(e machine.Entry, cycle uint64) bool {
	if e.Claim.Kind != protocol.Instruction {
		return false
	}
	for _, item := range e.Items {
		step, _ := wire.Parse(item, protocol.ReadStep)
		if lock, ok := step.(protocol.Lock); ok && lock.Proposal.Cycle == cycle {
			fmt.Fprintln(os.Stderr, "losing the lock of cycle", cycle)
			return true
		}
	}
	return false
}

func tellsOfACommit(e machine.Entry) bool {
	if e.Claim.Kind != protocol.Receipt {
		return false
	}
	report, _ := protocol.ParseReport(e.Items)
	return slices.ContainsFunc(report.Results, func(r protocol.Result) bool { return r.Outcome == protocol.Committed })
}

// holds goes by the items that come with a share, as they always do when they are short.
func (g *dropping) holds(e machine.Entry, sending bool, fromCycle uint64) bool {
	s := e.Claim
	if s.Kind == protocol.Instruction {
		for _, item := range e.Items {
			step, _ := wire.Parse(item, protocol.ReadStep)
			if lock, ok := step.(protocol.Lock); ok && len(lock.Part.Legs) > 0 && lock.Proposal.Cycle >= fromCycle {
				g.debiting.Store(s.Number, true)
			}
		}
	}
	if s.Kind != protocol.Receipt || !sending {
		return false
	}
	report, _ := protocol.ParseReport(e.Items)
	if _, debits := g.debiting.Load(s.Number); debits && slices.ContainsFunc(report.Results, func(r protocol.Result) bool { return r.Outcome == protocol.Locked }) {
		if g.holdFrom.CompareAndSwap(0, s.Number) {
			fmt.Fprintln(os.Stderr, "holding receipts back")
		}
	}
	from := g.holdFrom.Load()
	return from != 0 && s.Number >= from
}

// split returns the fields of one of the log's messages, each of which begins with its length.
func split(b []byte) (fields [][]byte) {
	for len(b) > 0 {
		end := 4 + int(binary.BigEndian.Uint32(b))
		fields, b = append(fields, b[4:end]), b[end:]
	}
	return fields
}
