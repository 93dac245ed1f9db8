package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// basePause is how long an export waits before it asks again for a base that another group has already.
const basePause = 200 * time.Millisecond

var (
	// ErrNoBase says that a quorum of the group has no base for that day, or none at all.
	ErrNoBase = errors.New("the nodes have no base of that day's end: none has passed since they were started, upgraded or rebuilt")
	// ErrHistoryLost says that the group's history does not begin with what was exported before.
	ErrHistoryLost = errors.New("the network's history does not extend the days that were exported before, so it has lost some: keep them, and export to another folder")
)

// ExportDay adds to a folder what a group's history has gained between the last export there and the latest day's end. It
// returns the day's own folder, and whether it has added to it. Where another group has begun a day, it completes that one.
//
// The first export goes back to the genesis. With fromBase it begins at the day's end instead, with the state at that time.
// The handle is as for [Handle.Export]. The export cannot be limited to some shards.
func (h *Handle) ExportDay(ctx context.Context, g protocol.Group, e Export, fromBase bool) (dir string, added bool, err error) {
	if e.Shards != nil {
		return "", false, errors.New("a day's export has all the shards")
	}
	exporters := h.exporters(g, e)
	own := exporters[0]
	earlier, begun, err := lastExport(e.Dir, own.name)
	if err != nil {
		return "", false, err
	}
	end, err := own.chooseDay(ctx, begun)
	if err != nil {
		return "", false, err
	}
	day := daily.DayIn(e.Dir, end.Cycle)
	switch last, found := earlier.Of(own.name); {
	case last.Base == end.Base:
		return day.Dir, false, nil
	case found && fromBase:
		return "", false, fmt.Errorf("a base begins a history, and %s has one already", e.Dir)
	case last.Cycle >= end.Cycle:
		return "", false, ErrHistoryLost
	}
	err = disk.ReplaceFiles(day.Dir, func(staging string) error {
		into, entries := daily.Day{Dir: staging, Cycle: day.Cycle}, make(daily.Manifest, len(exporters))
		all, ctx := errgroup.WithContext(ctx)
		all.SetLimit(exportsAtOnce)
		for i, x := range exporters {
			all.Go(func() (err error) {
				entries[i] = end
				if x != own {
					entries[i], err = x.awaitBase(ctx, end.Cycle, end.Height)
				}
				if err != nil {
					return err
				}
				return x.saveDay(ctx, into, entries[i].Base, earlier, fromBase)
			})
		}
		if err := all.Wait(); err != nil {
			return err
		}
		others, err := day.Manifest()
		if err != nil {
			return err
		}
		return disk.WriteFile(into.ManifestFile(), append(others, entries...).Encode())
	})
	return day.Dir, err == nil, err
}

// lastExport returns the last manifest of a history that has an audit log. If another group has begun a later day, it returns that day's cycle too.
func lastExport(history string, name auditlog.Name) (_ daily.Manifest, begun uint64, _ error) {
	if err := disk.MkdirAll(history); err != nil {
		return nil, 0, err
	}
	if daily.Exists(daily.Day{Dir: history}.Part(name)) {
		return nil, 0, fmt.Errorf("%s has an export that was not made a day at a time: name another folder", history)
	}
	days, err := daily.Days(history, 0)
	for _, day := range slices.Backward(days) {
		manifest, err := day.Manifest()
		if err != nil {
			return nil, 0, fmt.Errorf("%s: %w", day.ManifestFile(), err)
		}
		if _, found := manifest.Of(name); found {
			return manifest, begun, nil
		}
		begun = max(begun, day.Cycle)
	}
	return nil, begun, err
}

// chooseDay returns the base of the day that is begun, unless that is zero or too long ago, and otherwise the latest.
func (x *exporter) chooseDay(ctx context.Context, begun uint64) (daily.Entry, error) {
	latest, err := x.signBase(ctx, 0, 0)
	switch {
	case err != nil && !errors.Is(err, ErrNoBase), begun == 0, begun == latest.Cycle:
		return latest, err
	case begun > latest.Cycle:
		return x.awaitBase(ctx, begun, 0)
	}
	if earlier, err := x.signBase(ctx, begun, 0); err == nil {
		return earlier, nil
	}
	return latest, ctx.Err()
}

// awaitBase is signBase for a base that the nodes may still be saving.
func (x *exporter) awaitBase(ctx context.Context, cycle, height uint64) (daily.Entry, error) {
	for began := time.Now(); ; {
		entry, err := x.signBase(ctx, cycle, height)
		if !errors.Is(err, ErrNoBase) || time.Since(began) > x.Timeout || idle.For(ctx, basePause) != nil {
			return entry, err
		}
	}
}

// signBase has a quorum attest the base of a cycle, or for zero its latest.
func (x *exporter) signBase(ctx context.Context, cycle, height uint64) (daily.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, x.Timeout)
	defer cancel()
	c, g := x.handle.client, x.name.Group
	shares := c.petition()
	p := poll[auditlog.Base]{
		client: c, group: g, shard: x.holder(), pace: &c.readPace, rows: 1, need: g.Quorum(), same: equal[auditlog.Base],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[auditlog.Base], error) {
			authToken, err := x.handle.authToken(n)
			if err != nil {
				return nil, err
			}
			m, err := n.history.SignTape(ctx, &pb.SignTapeRequest{Pass: authToken, Shard: x.shard, BaseCycle: &cycle, BaseHeight: height})
			if err != nil || len(m.Base) == 0 {
				return []ballot[auditlog.Base]{{need: g.Quorum()}}, err
			}
			base, unread := wire.Parse(m.Base, auditlog.ReadBase)
			claim, err := shares.add(n, m.Attestation)
			if err == nil && (unread != nil || claim != base.Claim(c.Network()) || base.Name != x.name) {
				err = falsify("its share is not on the base that was asked for")
			}
			return []ballot[auditlog.Base]{{value: base, need: g.Quorum()}}, err
		},
	}
	got, err := p.run(ctx)
	if err != nil || got[0].Cycle == 0 {
		return daily.Entry{}, cmp.Or(err, ErrNoBase)
	}
	attestation, err := shares.attestation(got[0].Claim(c.Network()))
	return daily.Entry{Base: got[0], Attestation: attestation}, err
}

// saveDay fetches what an audit log has between an earlier manifest and a day's end, and perhaps the base.
func (x *exporter) saveDay(ctx context.Context, into daily.Day, base auditlog.Base, earlier daily.Manifest, fromBase bool) (err error) {
	patience := max(x.Timeout, signedHeadTimeout)
	x.end, err = x.sign(ctx, base.End.AuditRecords, patience)
	if err != nil {
		return err
	}
	if earlier != nil {
		last, _ := earlier.Of(x.name)
		if last.Verify(x.handle.client.Network()) != nil {
			return fmt.Errorf("the last manifest in %s is damaged, or is another network's", x.Dir)
		}
		x.after = last.End
		signed, err := x.sign(ctx, min(last.End.AuditRecords, base.End.AuditRecords), patience)
		if err != nil || signed.Claim != last.End.SignedHead(x.handle.client.Network(), x.name.Group) {
			return cmp.Or(err, ErrHistoryLost)
		}
	}
	if fromBase {
		x.after = base.Head
		download := func(ctx context.Context, n *node, file io.WriterAt) error { return x.downloadBase(ctx, n, base, file) }
		if err := x.saveAs(ctx, into.BaseFile(x.name), download); err != nil {
			return err
		}
	}
	x.Progress(int64(base.End.AuditRecords-x.after.AuditRecords), 0)
	x.saved = x.after.AuditRecords
	return x.saveAs(ctx, into.Part(x.name), x.download)
}

// downloadBase is download for a base. It too writes only what has been checked.
func (x *exporter) downloadBase(ctx context.Context, n *node, base auditlog.Base, file io.WriterAt) error {
	return x.stream(ctx, n, &pb.ReadTapeRequest{BaseCycle: base.Cycle}, func(_ context.Context, _ *node, from *auditLogReceiver, stalled *time.Timer) error {
		out := io.NewOffsetWriter(file, 0)
		_, err := daily.ReadBase(from, base, daily.Taker{Copy: out, Progress: func() { stalled.Reset(x.Timeout) }})
		return err
	})
}
