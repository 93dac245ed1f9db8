package recovery

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// Processes are the settings of some nodes of one group, and then of any of their workers.
type Processes []*config.Node

// LoadProcesses reads some node.toml files, which between them must have each of one group's state machines.
func LoadProcesses(paths []string, load func(string) (*config.Node, error)) (all Processes, _ error) {
	for _, path := range paths {
		c, err := load(path)
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	slices.SortStableFunc(all, func(a, b *config.Node) int { return a.Worker - b.Worker })
	if len(all) == 0 || all[0].Worker != 0 {
		return nil, errors.New("name a node's own node.toml, and not only those of workers")
	}
	first := all[0]
	for _, c := range all {
		if c.ID.Group() != first.ID.Group() || c.Network.ID != first.Network.ID {
			return nil, fmt.Errorf("%s and %s are not of one group and one genesis", first.ID, c.ID)
		}
		if err := first.Network.Learn(c.Network.HandoversAfter(0)...); err != nil {
			return nil, fmt.Errorf("the genesis file of %s: %w", c.ID, err)
		}
		c.Network = first.Network
	}
	for shard := range first.Network.Shards {
		if first.ID.Group() == protocol.Council && !slices.ContainsFunc(all, func(c *config.Node) bool { return slices.Contains(c.Shards, shard) }) {
			return nil, fmt.Errorf("%s leaves shard %d to a worker: name that worker's node.toml too", first.ID, shard)
		}
	}
	return all, nil
}

// run opens the folders, and gives work each of the group's state machines.
func (all Processes) run(ctx context.Context, open func(*config.Node) (*replica.Node, error), work func(stateMachine) error) error {
	var nodes []*replica.Node
	for _, c := range all {
		n, err := open(c)
		if err != nil {
			return fmt.Errorf("%s: %w", c.ID, err)
		}
		nodes = append(nodes, n)
	}
	return eachStateMachine(ctx, nodes, work)
}

// inShadow gives work the same processes with folders that stand in for theirs, since to open a folder is to repair it.
func (all Processes) inShadow(work func(Processes) error) error {
	dir, err := os.MkdirTemp("", "korvane-salvage-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var shadows Processes
	for i, c := range all {
		if err := replica.CheckOwner(c); err != nil && !replica.HasOnlyLostItsLabel(c) {
			return err
		}
		lock, err := disk.Lock(c.DataDir)
		if err != nil {
			return fmt.Errorf("%w: stop the node first, and name each disk once", err)
		}
		defer lock.Close()
		shadow := *c
		for j, folder := range []*string{&shadow.DataDir, &shadow.ArchiveDir} {
			if *folder == "" {
				continue
			}
			original := *folder
			*folder = filepath.Join(dir, fmt.Sprint(i, "-", j))
			if err := vfs.Shadow(original, *folder); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		shadows = append(shadows, &shadow)
	}
	return work(shadows)
}

// Salvage adds to a folder a group's part of an export: as much as the disks of some stopped nodes have between them. It only reads those.
// To a daily export it adds only what follows the parts that are there.
func Salvage(ctx context.Context, from Processes, dir string, log *slog.Logger) ([]audit.Salvaged, error) {
	found, err := salvage(ctx, from, dir, log, false)
	if errors.Is(err, index.ErrDamaged) {
		log.Warn("an index is damaged, so all are made anew", "err", err)
		return salvage(ctx, from, dir, log, true)
	}
	return found, err
}

// dropIndexes is for shadows. Whoever opens them then builds the indexes from the volumes.
func (all Processes) dropIndexes() (err error) {
	for _, c := range all {
		for _, name := range auditlog.Names(c.Network, c.ID.Group()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(c.DataDir, name.StateMachine, "index")))
		}
	}
	return err
}

// exportedEnds returns where a group's audit logs end in a daily export. It returns nil for any other folder.
func exportedEnds(net *protocol.Network, dir string, g protocol.Group) (map[auditlog.Name]auditlog.Head, error) {
	folder, _ := daily.List(dir) // If it is there and cannot be read, it cannot be written either.
	if !folder.Daily() {
		return nil, nil
	}
	ends := map[auditlog.Name]auditlog.Head{}
	for _, name := range auditlog.Names(net, g) {
		log := folder.Log(name)
		if len(log.Parts) == 0 {
			continue
		}
		last, err := log.Last(net.WithoutHandovers())
		if err == nil && last.Salvage != nil {
			ends[name] = last.Head()
		} else if err == nil {
			ends[name], err = log.End(net.WithoutHandovers())
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name.File(), err)
		}
	}
	return ends, nil
}

func salvage(ctx context.Context, from Processes, dir string, log *slog.Logger, reindex bool) ([]audit.Salvaged, error) {
	net, g := from[0].Network, from[0].ID.Group()
	names := auditlog.Names(net, g)
	found := make([]audit.Salvaged, len(names))
	after, err := exportedEnds(net, dir, g)
	if err != nil {
		return nil, err
	}
	err = from.inShadow(func(from Processes) error {
		if reindex {
			if err := from.dropIndexes(); err != nil {
				return err
			}
		}
		files := []string{blocksFile(g), auditlog.HeadsFile(g)}
		if after == nil { // Otherwise a part may take the place of an empty one.
			files = append(auditlog.Files(net, g, nil), files...)
		}
		return disk.AddFiles(dir, files, func(staging string) error {
			return replica.Offline(ctx, log, func(ctx context.Context, w *replica.Workshop) error {
				open := func(c *config.Node) (*replica.Node, error) {
					if c.Worker == 0 {
						return w.OpenStopped(c)
					}
					return w.OpenBehind(c)
				}
				err := from.run(ctx, open, func(m stateMachine) (err error) {
					found[slices.Index(names, m.name)], err = m.salvage(ctx, w, staging, after[m.name])
					return err
				})
				if err != nil {
					return err
				}
				heads := slices.Concat(w.HeldHeads(protocol.Council), w.HeldHeads(protocol.TitleNet), w.HeldHeads(protocol.ReserveLedger))
				return errors.Join(
					writeBlocks(filepath.Join(staging, blocksFile(g)), w, found[0].Height),
					os.WriteFile(filepath.Join(staging, auditlog.HeadsFile(g)), wire.AppendList(nil, heads, protocol.KeptHead.Append), 0o600))
			})
		})
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}

func (m *stateMachine) salvage(ctx context.Context, w *replica.Workshop, dir string, after auditlog.Head) (found audit.Salvaged, err error) {
	// What the council did after a block that a shard could not apply may rest on that block's trades.
	reach := uint64(math.MaxUint64)
	for _, shard := range m.shards {
		reach = min(reach, shard.Applied())
	}
	if err := m.Drain(ctx, w, reach); err != nil {
		return found, err
	}
	net, g := m.node.Net(), m.name.Group
	history := m.AuditLog()
	s := auditlog.Salvage{Height: min(reach, m.Applied())}
	end := history.UpTo(s.Height)
	for _, kept := range w.HeldHeads(g) {
		if kept.Record <= s.Signed.Record || kept.Record > end.AuditRecords {
			continue
		}
		if head, height, ok := history.At(kept.Record); ok && head.Mark(height) == kept.Mark && net.Verify(kept.Attestation(g)) == nil {
			s.Signed = kept
		}
	}
	if after.AuditRecords > end.AuditRecords {
		return found, fmt.Errorf("the export goes on to audit record %d, and these disks end with %d: plan from the export as it is, or name other disks", after.AuditRecords, end.AuditRecords)
	}
	if own, _ := history.HeadAt(after.AuditRecords); after.AuditRecords > 0 && own != after {
		return found, errors.New("these disks have another history than the export: name others")
	}
	file, err := os.OpenFile(filepath.Join(dir, daily.PartName(m.name, after.AuditRecords)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return found, err
	}
	out := bufio.NewWriterSize(file, 1<<20)
	_, _ = out.Write(append(auditlog.PartHeader(after), s.Header(net, g, end)...)) // Flush has the error.
	err = history.CopyAfter(out, after.AuditRecords, end.AuditRecords, func(hash protocol.Hash) ([]byte, error) { return w.Blob(ctx, hash) })
	found = audit.Salvaged{File: m.name.File(), Height: s.Height, AuditRecords: end.AuditRecords, Signed: s.Signed.Record}
	return found, errors.Join(err, out.Flush(), file.Close())
}
