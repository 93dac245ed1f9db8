package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

var (
	// ErrHistoryLost says that a group's history does not begin with what was exported before.
	ErrHistoryLost = errors.New("the network's history does not extend what was exported before, so it has lost some: keep that export, and begin another in a new folder")
	// ErrNoClosingState says that no quorum keeps the same closing state.
	ErrNoClosingState = errors.New("too few nodes keep a closing state: no day has ended since they were founded, upgraded or rebuilt")
)

// An Addition says what an export is to add to.
type Addition struct {
	// To is the folder of the earlier exports. It is only read, and may be empty. It may be [Export.Dir] itself.
	To string
	// FromClosingState has an audit log that the folder lacks begin at the latest closing state, and not at the genesis.
	FromClosingState bool
}

type dailyExport struct {
	Addition
	earlier daily.Folder
}

// ExportNew is [Handle.Export] for only what a folder of earlier exports lacks: the audit records since, and each closing state for
// which a quorum signs. It fails with [ErrHistoryLost] unless the group's history begins with all that the folder has.
func (h *Handle) ExportNew(ctx context.Context, g protocol.Group, e Export, a Addition) error {
	if err := disk.MkdirAll(a.To); err != nil {
		return err
	}
	earlier, err := daily.List(a.To)
	if err != nil {
		return err
	}
	e.daily = &dailyExport{Addition: a, earlier: earlier}
	return disk.ReplaceFiles(e.Dir, func(staging string) error {
		e.Dir = staging
		return h.export(ctx, g, e)
	})
}

// saveNew saves what is new of one audit log, up to x.end. A part ends at each closing state, so that whoever begins there skips nothing.
func (x *exporter) saveNew(ctx context.Context) error {
	log, end := x.daily.earlier.Log(x.name), x.end
	upToDate, err := x.goOnFrom(ctx, log)
	if err != nil {
		return fmt.Errorf("%s: %w", x.name.File(), err)
	}
	closings, err := x.closingStates(ctx)
	if err != nil {
		return err
	}
	closings = slices.DeleteFunc(closings, func(s daily.Signed) bool {
		known := len(log.Closings) > 0 && s.Head.AuditRecords <= log.Closings[len(log.Closings)-1].After
		return known || s.Head.AuditRecords > end.Claim.Number
	})
	begins := x.daily.FromClosingState && len(log.Parts) == 0
	if begins {
		if len(closings) == 0 {
			return fmt.Errorf("%s: %w", x.name.File(), ErrNoClosingState)
		}
		closings = closings[len(closings)-1:]
		x.after = closings[0].Head
	}
	if err := x.saveClosingStates(ctx, log, closings, begins); err != nil || upToDate {
		return err
	}
	x.saved = x.after.AuditRecords
	x.Progress(int64(end.Claim.Number-x.saved), 0)
	for _, s := range closings {
		if s.Head.AuditRecords <= x.after.AuditRecords {
			continue
		}
		x.end, err = x.sign(ctx, s.Head.AuditRecords, max(x.Timeout, signedHeadTimeout))
		if err == nil {
			err = x.save(ctx)
		}
		if err != nil {
			return err
		}
		x.after = s.Head
	}
	x.end = end
	return x.save(ctx)
}

// goOnFrom finds where the new parts begin, and makes sure that the group's history has all of the earlier ones.
// It reports whether those reach x.end already, under the same roster.
func (x *exporter) goOnFrom(ctx context.Context, log daily.Log) (upToDate bool, _ error) {
	if len(log.Parts) == 0 {
		return false, nil
	}
	// If the histories have forked, so may their handovers, and the earlier ones must not judge the later.
	net := x.handle.client.Network().WithoutHandovers()
	last, err := log.Last(net)
	if err != nil {
		return false, err
	}
	had := last.SignedHead
	if had.Claim.Number > x.end.Claim.Number {
		return false, ErrHistoryLost
	}
	signed, err := x.sign(ctx, had.Claim.Number, max(x.Timeout, signedHeadTimeout))
	if err != nil || signed.Claim != had.Claim {
		return false, cmp.Or(err, ErrHistoryLost)
	}
	if last.Salvage != nil { // The running group's word replaces that of one disk.
		x.after = last.Head()
		return false, nil
	}
	x.after, err = log.End(net)
	return had.Claim == x.end.Claim && had.Epoch == x.end.Epoch, err
}

// closingStates returns those for which a quorum signs, oldest first. If some nodes lack one, it waits a while for all the others.
func (x *exporter) closingStates(ctx context.Context) ([]daily.Signed, error) {
	c, g := x.handle.client, x.name.Group
	var mu sync.Mutex
	signers, shares := map[daily.Closing]map[protocol.NodeID]bool{}, c.petition()
	ask := func(ctx context.Context, need int) error {
		p := poll[struct{}]{
			client: c, group: g, shard: x.holder(), pace: &c.readPace, rows: 1, need: need, same: equal[struct{}],
			ask: func(ctx context.Context, n *node, _ []int) ([]ballot[struct{}], error) {
				offered, err := x.askForClosingStates(ctx, n, shares)
				mu.Lock()
				defer mu.Unlock()
				for _, closing := range offered {
					if signers[closing] == nil {
						signers[closing] = map[protocol.NodeID]bool{}
					}
					signers[closing][n.id] = true
				}
				return []ballot[struct{}]{{need: need}}, err
			},
		}
		_, err := p.run(ctx)
		return err
	}
	gather := func() (signed []daily.Signed, lacking bool) {
		mu.Lock()
		defer mu.Unlock()
		for _, closing := range slices.SortedFunc(maps.Keys(signers), func(a, b daily.Closing) int { return cmp.Compare(a.Height, b.Height) }) {
			attestation, err := shares.attestation(closing.Claim(c.Network()))
			if err == nil && len(signers[closing]) >= g.Quorum() {
				signed = append(signed, daily.Signed{Closing: closing, Attestation: attestation})
			} else {
				lacking = true
			}
		}
		return signed, lacking
	}
	quorum, cancel := context.WithTimeout(ctx, x.Timeout)
	defer cancel()
	if err := ask(quorum, g.Quorum()); err != nil {
		return nil, err
	}
	signed, lacking := gather()
	if lacking {
		stragglers, stop := context.WithTimeout(ctx, signedHeadTimeout)
		defer stop()
		_ = ask(stragglers, g.Size()) // Some may never answer.
		signed, _ = gather()
	}
	return signed, ctx.Err()
}

func (x *exporter) askForClosingStates(ctx context.Context, n *node, shares *petition) (offered []daily.Closing, _ error) {
	authToken, err := x.handle.authToken(n)
	if err != nil {
		return nil, err
	}
	m, err := n.history.SignTape(ctx, &pb.SignTapeRequest{Pass: authToken, Shard: x.shard, ClosingStates: true})
	if err != nil {
		return nil, err
	}
	// A node drops its oldest only once it has kept the next.
	for _, data := range m.ClosingStates[max(0, len(m.ClosingStates)-daily.Kept):] {
		r := wire.NewReader(data)
		closing := daily.ReadClosing(r)
		claim, err := shares.add(n, r.Rest())
		if err == nil && (closing.Name != x.name || claim != closing.Claim(x.handle.client.Network())) {
			err = falsify("its share is not on the closing state that it describes")
		}
		if err != nil {
			return nil, err
		}
		offered = append(offered, closing)
	}
	return offered, nil
}

func (x *exporter) saveClosingStates(ctx context.Context, log daily.Log, closings []daily.Signed, begins bool) error {
	net := x.handle.client.Network()
	var earlier archive.Contents
	if len(closings) > 0 && len(log.Closings) > 0 {
		_, state, err := log.Closings[len(log.Closings)-1].State(net.WithoutHandovers())
		if err != nil {
			return err
		}
		earlier = state.Contents
	}
	for _, s := range closings {
		var state daily.State
		if err := x.fetch(ctx, func() *pb.ReadTapeRequest {
			return &pb.ReadTapeRequest{Frames: s.Head.AuditRecords, ClosingState: true}
		}, func(from io.Reader) (err error) {
			state, err = s.ReadState(from)
			return err
		}); err != nil {
			return err
		}
		file, err := os.OpenFile(filepath.Join(x.Dir, daily.ClosingName(x.name, s.Head.AuditRecords)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		source := func(blobs []protocol.Hash, take func([]byte) error) error { return x.fetchBlobs(ctx, blobs, take) }
		if err := errors.Join(daily.Write(file, net, s, state, earlier, begins, source), file.Close()); err != nil {
			return err
		}
		earlier = state.Contents
	}
	return nil
}

func (x *exporter) fetchBlobs(ctx context.Context, blobs []protocol.Hash, take func([]byte) error) error {
	for left := range slices.Chunk(blobs, daily.BlobsPerCall) {
		request := func() *pb.ReadTapeRequest {
			q := new(pb.ReadTapeRequest)
			for _, hash := range left {
				q.Blobs = append(q.Blobs, hash[:])
			}
			return q
		}
		if err := x.fetch(ctx, request, func(from io.Reader) error {
			for ; len(left) > 0; left = left[1:] {
				blob, err := auditlog.ReadChunk(from)
				if err == nil && sha256.Sum256(blob) != left[0] {
					err = falsify("it sends another blob than was asked for")
				}
				if err == nil {
					err = take(blob)
				}
				if err != nil {
					return err
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// fetch asks one node after another, until read is satisfied with an answer, and goes on asking that one first.
// A slow node cannot be told from a slow link, so each round gives them all more time, unless none has sent anything.
func (x *exporter) fetch(ctx context.Context, request func() *pb.ReadTapeRequest, read func(io.Reader) error) (last error) {
	const rounds = 3
	if x.sources == nil {
		x.sources = x.handle.client.ranked(x.name.Group)
	}
	heard := false
	for try := 0; try < rounds*len(x.sources) && ctx.Err() == nil && (heard || try < len(x.sources)); try++ {
		n := x.server(x.sources[0])
		patient, cancel := context.WithTimeout(ctx, x.Timeout<<(2*(try/len(x.sources))))
		err := x.fetchFrom(patient, n, request(), &heard, read)
		cancel()
		if _, local := errors.AsType[*os.PathError](err); local || err == nil {
			return err
		}
		last = fmt.Errorf("%s: %w", n.id, err)
		x.sources = append(slices.Clone(x.sources[1:]), x.sources[0])
	}
	return &UnansweredError{Group: x.name.Group, Cause: cmp.Or(ctx.Err(), errNoAgreement), Last: last}
}

func (x *exporter) fetchFrom(ctx context.Context, n *node, request *pb.ReadTapeRequest, heard *bool, read func(io.Reader) error) (err error) {
	request.Shard = x.shard
	request.Pass, err = x.handle.authToken(n)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := n.history.ReadTape(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel() // This runs first, so that Close does not wait for the node.
	return read(&auditLogReceiver{receive: func() (*pb.ReadTapeResponse, error) {
		m, err := stream.Receive()
		*heard = *heard || err == nil
		return m, err
	}})
}
