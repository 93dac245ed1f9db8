package main

import (
	"context"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/protocol"
)

// A reader is a call that a member makes on connections of its own, which it opens first, as a command does.
type reader func(ctx context.Context, h *client.Handle) error

var readers = map[string]reader{"funding": readFunding, "days": readDay}

// connecting returns the call of members who connect, read and hang up.
func (read reader) connecting(s *replay.Stage) call {
	return func(ctx context.Context, from *client.Handle, _, _ string) int {
		key, err := client.LoadKey(s.Local.MemberKeyPath(from.Name()))
		if err != nil {
			return 0
		}
		connections := client.New(s.Network)
		defer connections.Close()
		return rowsUnless(read(ctx, connections.As(from.Name(), key)), 1)
	}
}

func readFunding(ctx context.Context, h *client.Handle) error {
	_, err := h.Funding(ctx, nil)
	return err
}

// readDay reads the movements and outcomes of the cycles before the flood.
func readDay(ctx context.Context, h *client.Handle) error {
	for _, ledger := range protocol.Ledgers {
		for _, err := range h.Movements(ctx, ledger, 1, uint64(*cycles)) {
			if err != nil {
				return err
			}
		}
	}
	for _, err := range h.Outcomes(ctx, client.Cursor{}, uint64(*cycles)) {
		if err != nil {
			return err
		}
	}
	return nil
}
