package founding

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// patience is how long a founder waits for the last seeds, once a quorum's are in.
const patience = 2 * time.Second

// A founder is an authority that takes part in the log of seeds.
type founder struct {
	config *config.Node
	links  *transport.Transport
	log    *consensus.Log
	failed chan error
	// met says that it has met a quorum. A seed that was drawn sooner could be copied with a folder that has founded nothing.
	met atomic.Bool
}

// openFounder returns nil for a process that is no founder.
func openFounder(c *config.Node, log *slog.Logger) (f *founder, err error) {
	if c.ID.Group().IsLedger() || c.Worker != 0 {
		return nil, nil
	}
	f = &founder{config: c, failed: make(chan error, 1)}
	if marked, err := c.Marked(log); !marked || err != nil {
		return nil, err
	}
	charter := c.Network
	var peers []transport.Peer
	var validators []ed25519.PublicKey
	for i, a := range charter.Authorities {
		peers = append(peers, transport.Peer{Key: a.LinkKey, Address: c.Dials(protocol.Council.Node(i))})
		validators = append(validators, a.VoteKey[:])
	}
	f.links, err = transport.New(transport.Config{Self: c.ID.Index(), Peers: peers, Key: c.Keys.Link, Listen: c.PeerListen, Host: c.Host, Genesis: charter.ID, Log: log})
	if err != nil {
		return nil, err
	}
	f.log, err = consensus.Open(consensus.Config{
		Dir: filepath.Join(c.DataDir, logFolder, fmt.Sprintf("%x", charter.ID[:16])), Chain: fmt.Sprintf("founding-%x", charter.ID[:16]),
		Self: c.ID.Index(), Validators: validators, Key: c.Keys.Vote, Net: logLinks{Transport: f.links}, Founding: true,
		Admit: func(entry []byte) ([32]byte, bool, bool) { return admit(charter, entry) },
		Fatal: func(err error) { f.failed <- err }, Log: log,
	})
	if err != nil {
		return nil, errors.Join(err, f.links.Close())
	}
	f.links.Handle(replica.TopicLog, f.log.Receive)
	f.links.Serve(replica.TopicLog, func(_ int, request []byte) ([]byte, error) { return f.log.Serve(request) })
	if err := f.links.Start(); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *founder) close() {
	f.links.Close()
	f.log.Close()
}

// run reports the seeds once the log has settled them.
func (f *founder) run(ctx context.Context, reports chan<- report) error {
	go func() { // The blocks on disk may be enough, and a quorum may never be here again.
		if _, err := f.log.CaughtUp(ctx); err == nil {
			f.log.StartVoting()
			f.met.Store(true)
		}
	}()
	t, waitsUntil := newTally(f.config.Network), time.Now().Add(patience)
	for height := uint64(1); !t.closed(); {
		if err := f.offer(t, time.Now().After(waitsUntil)); err != nil {
			return err
		}
		brief, cancel := context.WithTimeout(ctx, retry)
		block, err := f.log.Read(brief, height)
		cancel()
		if t.seeds.Drawn() < protocol.Council.Quorum() {
			waitsUntil = time.Now().Add(patience)
		}
		if err == nil {
			t.add(block.Entries)
			height++
		} else if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	report{from: f.config.ID, seeds: string(t.seeds.Append(nil))}.send(ctx, reports)
	select {
	case err := <-f.failed:
		return err
	case <-ctx.Done():
		return nil
	}
}

// offer submits what the log still lacks of this founder's: its seed, and then its word that it has waited long enough.
func (f *founder) offer(t *tally, waited bool) (err error) {
	e := entry{from: f.config.ID}
	ordered := t.seeds[e.from] != protocol.Key{}
	if !f.met.Load() || ordered && (!waited || t.waited[e.from]) {
		return nil
	}
	if !ordered {
		e.seed, err = f.config.DrawSeed()
		if err != nil {
			return err
		}
	}
	signed, err := e.sign(f.config.Network, f.config.Keys.Attest)
	if err == nil {
		_ = f.log.Submit(signed, true) // It is offered again.
	}
	return err
}

// logLinks is the log's view of the links.
type logLinks struct{ *transport.Transport }

func (l logLinks) Send(to int, _ bool, msg []byte) {
	l.Transport.Send(to, transport.Bulk, replica.TopicLog, msg)
}

func (l logLinks) Call(ctx context.Context, to int, request []byte, progress func()) ([]byte, error) {
	return l.Transport.Call(transport.WithProgress(transport.WithMaxReply(ctx, consensus.MaxMessage), progress), to, replica.TopicLog, request)
}
