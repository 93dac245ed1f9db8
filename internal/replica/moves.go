package replica

import (
	"bytes"
	"context"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	movesFile = "moves"
	// movesInterval is how often a node acts on moves and passes them on. It bounds what a peer that never stops moving can cost.
	movesInterval = time.Second
)

// followMoves keeps a node's links on the addresses to which its peers have moved. A node that has moved can still dial them, and so
// tell them. Each passes on all that it knows, so two that have moved at once find each other. Until some node has moved, nothing is sent.
func (n *Node) followMoves() error {
	saved, err := Load(n.Folder, movesFile, (*wire.Reader).Rest)
	if err != nil {
		return err
	}
	net, c := n.Net(), n.Config
	net.LearnMoves(saved)
	n.Links.Handle(TopicMoves, func(_ int, list []byte) { net.LearnMoves(list) })
	n.Go(func(ctx context.Context) error {
		for ; ctx.Err() == nil; _ = idle.Beat(ctx, movesInterval) {
			if err := n.announceMove(); err != nil {
				return err
			}
			list := net.EncodeMoves()
			if len(list) == 0 {
				continue
			}
			for _, m := range net.KnownMoves() {
				if c.Worker == 0 && config.Linked(n.ID, m.Node) || c.Worker != 0 && m.Node == n.ID {
					n.Registrar.link(m.Node)
				}
			}
			n.passOnMoves(list)
			if !bytes.Equal(list, saved) && n.Folder.Write(movesFile, list) == nil {
				saved = list
			}
		}
		return nil
	})
	return nil
}

// announceMove signs a move if this node's settings give other addresses than it is known by.
func (n *Node) announceMove() (err error) {
	net, c := n.Net(), n.Config
	if until, _ := c.HoldsSeat(); until != 0 {
		return nil // Nobody hears a retired key but the log.
	}
	known := net.Located(n.ID)
	if c.Worker != 0 || c.PeerAddress == "" || known.PeerAddress == c.PeerAddress && known.APIAddress == c.APIAddress {
		return nil
	}
	// The time puts it above a move that this node has forgotten with its disk.
	m := protocol.Move{Node: n.ID, Serial: max(net.MoveOf(n.ID).Serial+1, uint64(n.Now().UnixMilli())), PeerAddress: c.PeerAddress, APIAddress: c.APIAddress}
	m.Signature, err = c.Keys.Attest.Sign(net.MoveDigest(m))
	net.LearnMove(m)
	return err
}

func (n *Node) passOnMoves(list []byte) {
	if n.Config.Worker != 0 {
		return
	}
	for id := range protocol.Nodes {
		n.Links.Send(id, transport.Bulk, TopicMoves, list)
	}
	for worker := 1; worker <= transport.MaxWorker; worker++ {
		n.Links.Send(transport.At(int(n.ID), worker), transport.Bulk, TopicMoves, list)
	}
}
