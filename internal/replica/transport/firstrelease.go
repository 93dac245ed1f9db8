package transport

import (
	"crypto/tls"
	"errors"
)

// The first release does not stop at a switch of the protocol version: it takes that for a forgery, and signs on by the old rules.
// So it gets no link after one. It is known by its certificate, in whose subject every later release names its key.

var errFirstRelease = errors.New("it runs a release that knows only protocol version 1")

// Switched implements [Network].
func (m *Transport) Switched() {
	if m.switched.Swap(true) {
		return
	}
	m.linking.Lock()
	defer m.linking.Unlock()
	for at, p := range m.table() {
		if p.firstRelease.Load() {
			m.put(at, m.newPeer(at, p.Peer))
		}
	}
}

// checkRelease follows each handshake with the peer.
func (p *peer) checkRelease(state tls.ConnectionState) error {
	first := state.PeerCertificates[0].Subject.CommonName == "korvane"
	p.firstRelease.Store(first)
	if first && p.transport.switched.Load() {
		return errFirstRelease
	}
	return nil
}
