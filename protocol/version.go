package protocol

import (
	"errors"
	"fmt"
)

// A network runs one protocol version at a time: that of its genesis, until a motion raises it. Each version's rules and
// bytes are fixed for good once it is released, so every later release reads and audits what an earlier one wrote.
const (
	// FirstVersion is the oldest.
	FirstVersion = 1
	// Version is the latest that this program knows. A new genesis starts there.
	Version = 4
	// OldestPeerVersion is the least that a node or a worker must know to run beside this program. The network itself may be at any version.
	OldestPeerVersion = Version - 1

	maxVersion = 1 << 16
)

// ErrUnknownVersion reports a network whose protocol version is later than this program.
var ErrUnknownVersion = errors.New("install a later release of Korvane")

func checkVersion(version int) error {
	switch {
	case version < FirstVersion:
		return fmt.Errorf("there is no protocol version %d", version)
	case version > Version:
		return fmt.Errorf("the protocol version is %d, and this program knows only up to %d: %w", version, Version, ErrUnknownVersion)
	}
	return nil
}

// ProtocolVersion returns the protocol version in force in this configuration version. Code that differs by version
// does not compare it, but asks one of the predicates in branches.go.
func (n *Network) ProtocolVersion() int {
	if n.switched != nil {
		return n.switched.Version
	}
	return n.Version
}

// Known returns an error that wraps ErrUnknownVersion if an amendment has brought rules that this program does not know.
// A client may carry on, since what it signs and verifies holds in every version. A node or an audit must stop.
func (n *Network) Known() error {
	err := checkVersion(n.ProtocolVersion())
	if err == nil && n.skipped {
		err = fmt.Errorf("an amendment has a change that this program does not know: %w", ErrUnknownVersion)
	}
	return err
}
