package transport

import (
	"crypto/tls"
	"errors"

	"korvane.example/korvane/internal/base/idle"
)

// Only adjacent releases run side by side, but no release before this one says in its handshake which it is. Release 49ec826 is known by
// its certificate. Release 0856bba is known by how it refuses a [Probe], so its link lasts one round trip, and that process gets no other.

// ErrOutdated says that another process runs a release with which this one does not work.
var ErrOutdated = errors.New("it runs a release older than 68e3ceba, which cannot run beside this one: " +
	"stop the network, upgrade all its nodes and workers and start them, or first roll all of them to 68e3ceba")

// A Probe is a call that an outdated release refuses with this very text, and no later one does.
type Probe struct {
	Topic   Topic
	Request []byte
	Refusal RemoteError
}

// checkRelease follows each handshake that we have dialled.
func (p *peer) checkRelease(state tls.ConnectionState) error {
	if ofFirstRelease(state) || p.outdated.Load() != nil {
		return ErrOutdated
	}
	return nil
}

// ofFirstRelease goes by the certificate's subject, in which every later release names its key.
func ofFirstRelease(state tls.ConnectionState) bool {
	return state.PeerCertificates[0].Subject.CommonName == "korvane"
}

// knownOutdated reports whether the process that has dialled us is to be turned away. Any other may be its upgrade, and is dialled again.
func (in *inbound) knownOutdated() bool {
	refused := in.peer.outdated.Load()
	if ofFirstRelease(in.secure.ConnectionState()) || refused != nil && *refused == in.Process {
		if in.peer.own() && in.peer.worker != 0 && in.peer.room.complaints.allow() { // It may never be dialled.
			in.peer.log.Error("refusing a worker", "err", ErrOutdated)
		}
		return true
	}
	in.peer.outdated.CompareAndSwap(refused, nil)
	return false
}

// probe ends every connection with the process that has dialled us, if that proves to be outdated.
func (in *inbound) probe() {
	p, m := in.peer, in.peer.transport
	at, probe := At(p.index, p.worker), m.config.Probe
	for in.current() {
		_, err := m.Call(WithMaxReply(p.ctx, recordSize), at, probe.Topic, probe.Request)
		refusal, refused := errors.AsType[RemoteError](err)
		if refused && refusal == probe.Refusal {
			break
		}
		if refused || err == nil || idle.For(p.ctx, redialAfter) != nil {
			return
		}
	}
	m.linking.Lock()
	defer m.linking.Unlock()
	if m.peer(at) == p && in.current() {
		next := m.newPeer(at, p.Peer)
		next.outdated.Store(&in.Process)
		m.put(at, next)
	}
}
