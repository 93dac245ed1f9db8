package heads

import (
	"bytes"
	"context"
	"errors"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// saveEvery bounds how often the deposits are written. They are served from memory meanwhile.
const saveEvery = time.Second

// A deposit that a confirmation waits for is saved at once, if its seat keeps to savesPerSecond. Otherwise it waits
// until rationedSave has passed since the last save, so that no seat can keep this node's disk busy.
const (
	savesPerSecond = 100
	savesInARow    = 32
	rationedSave   = 20 * time.Millisecond
)

var errNotKept = errors.New("this node does not keep the caller's heads")

// takeDeposit replaces what a seat has left here. One that names another run has not seen what this disk holds.
func (g *Guard) takeDeposit(seat protocol.NodeID, msg []byte, now bool) {
	r := wire.NewReader(msg)
	var height uint64
	if now {
		height = r.Uint()
	}
	run := r.Uint()
	deposit := r.Rest()
	if run != g.run {
		g.send(seat, msgAskAgain, nil)
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !bytes.Equal(deposit, g.deposits[seat]) {
		g.deposits[seat] = bytes.Clone(deposit)
		signal(g.unsaved)
	}
	if !now {
		return
	}
	g.owed[seat] = height
	if g.saves[seat].Allow() {
		signal(g.urgent)
	} else {
		signal(g.rationed)
	}
}

// serve gives a node all that its group has left here, and the handovers that it needs to verify that.
func (g *Guard) serve(from int, request []byte) ([]byte, error) {
	epoch, err := wire.Parse(request, (*wire.Reader).Uint32)
	if err != nil || from >= protocol.Nodes || !g.keeps(protocol.NodeID(from)) {
		return nil, errNotKept
	}
	owners := protocol.NodeID(from).Group()
	reply := wire.AppendUint(nil, g.run)
	reply = wire.AppendBytes(reply, g.Net().NewsAfter(epoch).Append(nil))
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range owners.Size() {
		reply = wire.AppendBytes(reply, g.deposits[owners.Node(i)])
	}
	return reply, nil
}

// Keep saves what has changed, until ctx ends. The owners can deposit it again, so a failure stops nothing.
func (g *Guard) Keep(ctx context.Context) error {
	for failing, last := false, (time.Time{}); g.untilSaving(ctx, last) == nil; {
		last = time.Now()
		data, owed := g.encode()
		err := g.Save(data)
		if err != nil {
			signal(g.unsaved)
		}
		for seat, height := range owed {
			if height > 0 && err == nil {
				g.send(protocol.NodeID(seat), msgSaved, wire.AppendBool(wire.AppendUint(nil, height), g.Disowns(protocol.NodeID(seat).Group())))
			}
		}
		if err != nil && !failing {
			g.Log.Warn("cannot save the signed heads, and will keep trying", "err", err)
		}
		failing = err != nil
	}
	return nil
}

// untilSaving waits for a change, and then for a calm moment, unless a confirmation waits.
func (g *Guard) untilSaving(ctx context.Context, last time.Time) error {
	waited := func(over <-chan time.Time, changed <-chan struct{}) bool {
		select {
		case <-over:
		case <-changed:
		case <-g.urgent:
			return false
		case <-g.rationed:
			select {
			case <-g.urgent:
			case <-time.After(time.Until(last.Add(rationedSave))):
			case <-ctx.Done():
			}
			return false
		case <-ctx.Done():
			return false
		}
		return true
	}
	if waited(nil, g.unsaved) && waited(time.After(time.Until(last.Add(saveEvery))), nil) {
		waited(time.After(g.UntilCalm()), nil)
	}
	return ctx.Err()
}

// encode returns what is to be saved, and takes over the debt to those who wait for that.
func (g *Guard) encode() (_ []byte, owed [protocol.Nodes]uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	owed = g.owed
	clear(g.owed[:])
	return appendHeads(wire.AppendChunks(nil, g.deposits[:]), g.lacked), owed
}

// Saved is what a guard leaves for the next start. The zero value is that of an empty data folder.
type Saved struct {
	deposits [][]byte
	lacked   []head
}

// ReadSaved reads what [Config.Save] was given.
func ReadSaved(r *wire.Reader) Saved {
	return Saved{
		deposits: r.Chunks(),
		lacked:   wire.List(r, 1, protocol.ReadKeptHead),
	}
}

func (g *Guard) load(saved Saved) {
	copy(g.deposits[:], saved.deposits)
	g.lacked = saved.lacked
	for _, h := range saved.lacked {
		g.wants = append(g.wants, &want{head: h, from: g.Self, binding: true})
	}
}
