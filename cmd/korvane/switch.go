package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/protocol"
)

// leftBehind is the nodes that a switch of the protocol version is not to wait for.
type leftBehind struct {
	names []string
	seats []protocol.NodeID
}

func (l *leftBehind) parse(m protocol.Motion) error {
	if _, switches := m.SetsVersion(); !switches && len(l.names) > 0 {
		return errors.New("--leave-behind goes only with the change 'version'")
	}
	for _, name := range l.names {
		id, err := protocol.ParseNodeID(name)
		if err != nil {
			return fmt.Errorf("--leave-behind: %w", err)
		}
		l.seats = append(l.seats, id)
	}
	return nil
}

// checkInstalled says so if too few authorities could take a motion to switch the version. The others would only call it malformed.
func (v *voter) checkInstalled(ctx context.Context, m protocol.Motion) error {
	change, switches := m.SetsVersion()
	if !switches {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var earlier atomic.Int32
	var calls sync.WaitGroup
	for id := range protocol.NodeID(protocol.Authorities) {
		calls.Go(func() {
			if info, err := v.connections.UnconfirmedInfo(ctx, id); err == nil && info.LatestVersion < change.Version {
				earlier.Add(1)
			}
		})
	}
	calls.Wait()
	if count := int(earlier.Load()); count > protocol.Council.Faults() {
		return exitError{code: exitNo, error: fmt.Errorf("%d authorities, or workers of theirs, do not know protocol version %d: install this release there first, and see korvane status", count, change.Version)}
	}
	return nil
}
