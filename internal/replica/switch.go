package replica

import (
	"errors"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// Versions says how far a node, with all its workers, has come towards a switch of the protocol version.
type Versions struct {
	// Latest is the latest version that all its processes know, and Ready the one below which none of them can go back.
	Latest, Ready int
	// Unheard says that some worker may be missing from those figures.
	Unheard bool
}

// Versions is [Versions] for this node.
func (n *Node) Versions() Versions {
	v := Versions{Latest: protocol.Version, Ready: n.Folder.Version()}
	if n.Workers != nil {
		workers := n.Workers()
		v = Versions{Latest: min(v.Latest, workers.Latest), Ready: min(v.Ready, workers.Ready), Unheard: workers.Unheard}
	}
	return v
}

// SignReadiness returns this node's readiness for a switch that five operators have approved. It first closes
// the data folder to the releases that would take the switch for a forgery, and waits for its workers to do the same.
func (n *Node) SignReadiness(p protocol.Petition) (share protocol.SignatureShare, _ error) {
	net, key := n.Net(), n.Config.Keys.Attest
	change, _ := p.Motion.SetsVersion()
	switch v := n.Versions(); {
	case !n.Ready() || net.Node(n.ID).AttestKey != key.Public():
		return share, errors.New("it has not caught up")
	case change.Leaves(net.Roster(), n.ID):
		return share, errors.New("it is to be left behind")
	case n.stale(p.Motion):
		return share, errors.New("the motion has lapsed, or was proposed under another schedule")
	case v.Latest < change.Version:
		return share, fmt.Errorf("it, or one of its workers, does not know protocol version %d", change.Version)
	case v.Unheard:
		return share, errors.New("it has not heard from all its workers")
	}
	if err := net.Carries(p); err != nil {
		return share, err
	}
	if err := n.Folder.CloseFor(change.Version, p.Motion.Lapses); err != nil {
		n.Fatal(err)
		return share, err
	}
	if n.Versions().Ready < change.Version {
		return share, errors.New("its workers are getting ready")
	}
	signature, err := key.Sign(net.ReadinessDigest(net.MotionDigest(p.Motion)))
	return protocol.SignatureShare{Signer: uint8(n.ID), Signature: signature}, err
}

func (n *Node) serveReadiness(from int, request []byte) ([]byte, error) {
	if protocol.NodeID(from).Group() != protocol.Council {
		return nil, errNotYours
	}
	p, err := wire.Parse(request, protocol.ReadPetition)
	if err != nil {
		return nil, err
	}
	share, err := n.SignReadiness(p)
	return share.Append(nil), err
}

func (n *Node) stale(m protocol.Motion) bool {
	return m.Lapses <= n.Now().UnixMilli() || m.Repairs != n.Net().Repairs
}

// approved reports whether the present operators have signed a ballot, or a switch that is still to come.
// One that cannot count puts off the ballots behind it, so a peer must not be able to send it round again and again.
func (n *Node) approved(e machine.Entry) bool {
	net := n.Net()
	if s, ok := machine.SwitchIn(e); ok {
		return n.switching.Load() == nil && !n.stale(s.Motion) && !machine.HandoverDue(net, net.Epoch()) && net.Carries(s.Petition) == nil
	}
	ballot, ok := machine.BallotIn(e)
	return ok && net.Approves(net.MotionDigest(ballot.Motion), ballot.Approval)
}
