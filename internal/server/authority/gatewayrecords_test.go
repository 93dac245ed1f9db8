package authority

import (
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

func TestOnlyTheOtherWriterOfAFolderIsToldOfALostTurn(t *testing.T) {
	l, now := losers{last: map[string]loser{}}, time.Now()
	for i, c := range []struct {
		firm         string
		folder       byte
		writer       uint64
		pause        time.Duration
		lost, warned bool
	}{
		{firm: "ada", writer: 1, lost: true},
		{firm: "bob", writer: 2},
		{firm: "ada", writer: 2, folder: 1},
		{firm: "ada", writer: 2, warned: true},
		{firm: "ada", writer: 2},
		{firm: "ada", writer: 2, lost: true},
		{firm: "ada", writer: 2},
		{firm: "ada", writer: 1, lost: true},
		{firm: "ada", writer: 2, pause: loserWaits},
	} {
		now = now.Add(c.pause)
		if warned := l.pass(c.firm, loser{folder: protocol.FolderID{c.folder}, writer: c.writer, at: now}, c.lost); warned != c.warned {
			t.Errorf("call %d is warned: %t", i, warned)
		}
	}
}
