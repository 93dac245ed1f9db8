// Package founding turns a charter into a network. The authorities each draw a seed, and agree on those in a log that has no other
// use. Every other process takes the seeds from the authorities' announcements.
package founding

import (
	"context"
	"log/slog"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

const (
	// logFolder is in the data folder until the node has its seeds.
	logFolder = "founding-log"
	retry     = 100 * time.Millisecond
	// enquiryTimeout allows three round trips to the most distant peer.
	enquiryTimeout = 30 * time.Second
)

// Await returns once the node's network has its seeds, if it needs any.
func Await(ctx context.Context, c *config.Node, log *slog.Logger) error {
	if !c.Network.Seeded {
		return nil
	}
	if err := disk.MkdirAll(c.DataDir); err != nil {
		return err
	}
	lock, err := disk.Lock(c.DataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if c.Network.IsCharter() {
		log.Info("waiting for five authorities to found the network")
		seeds, err := learn(ctx, c, log)
		if err != nil {
			return err
		}
		if err := c.TakeSeeds(seeds, log); err != nil {
			return err
		}
		log.Info("the network is founded", "genesis_hash", protocol.Key(c.Network.ID))
	}
	return vfs.RemoveAll(filepath.Join(c.DataDir, logFolder))
}

// A report is the encoded seeds that an authority names.
type report struct {
	from  protocol.NodeID
	seeds string
}

func (r report) send(ctx context.Context, to chan<- report) {
	select {
	case to <- r:
	case <-ctx.Done():
	}
}

func learn(ctx context.Context, c *config.Node, log *slog.Logger) (protocol.Seeds, error) {
	f, err := openFounder(c, log)
	if err != nil {
		return nil, err
	}
	believed := protocol.Council.Faults() + 1
	needed := believed
	if f != nil {
		defer f.close()
		needed = protocol.Council.Quorum() // A founder leaves the log only once enough honest ones can tell the rest.
	}
	ctx, cancel := context.WithCancel(ctx)
	tasks, ctx := errgroup.WithContext(ctx)
	defer func() {
		cancel()
		_ = tasks.Wait() // Any failure was the context's cause.
	}()
	reports := make(chan report)
	for id := range protocol.NodeID(protocol.Authorities) {
		if f != nil && id == c.ID {
			tasks.Go(func() error { return f.run(ctx, reports) })
		} else {
			tasks.Go(func() error { return enquire(ctx, c, id, reports) })
		}
	}
	var named protocol.SeedReports
	for named.Agreed(needed) == nil {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case r := <-reports:
			named[r.from] = r.seeds
		}
		if f != nil {
			if seeds := named.Agreed(believed); seeds != nil {
				named[c.ID] = string(seeds.Append(nil))
			}
			f.links.Post([]byte(named[c.ID]))
		}
	}
	return named.Agreed(needed), nil
}

// enquire keeps asking an authority for its seeds. They begin its announcement, both while it is a founder and afterwards.
func enquire(ctx context.Context, c *config.Node, id protocol.NodeID, reports chan<- report) error {
	charter := c.Network
	address := c.Dials(id)
	for address != "" && ctx.Err() == nil {
		limited, cancel := context.WithTimeout(ctx, enquiryTimeout)
		announcement, _ := transport.Enquire(limited, c.Host, address) // It may not have started yet.
		cancel()
		if seeds := seedsIn(announcement, charter); seeds != nil && announcement.Key == charter.Node(id).LinkKey {
			report{from: id, seeds: string(seeds.Append(nil))}.send(ctx, reports)
		}
		_ = idle.For(ctx, retry)
	}
	return nil
}

// seedsIn returns the seeds that an announcement names, unless it is for another charter that lists the same key.
func seedsIn(announcement transport.Announcement, charter *protocol.Network) protocol.Seeds {
	r := wire.NewReader(announcement.Body)
	seeds := protocol.ReadSeeds(r)
	if r.Failed() || announcement.Genesis != charter.ID && announcement.Genesis != charter.IDWith(seeds) {
		return nil
	}
	return seeds
}
