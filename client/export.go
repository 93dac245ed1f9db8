package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

const (
	// signedHeadTimeout is how long a quorum gets to sign for a length of audit log that one node has reported.
	signedHeadTimeout = 10 * time.Second
	// exportsAtOnce bounds how many shards' audit logs are fetched together.
	exportsAtOnce = 8
	// unvouchedBytes is how much of an audit log is held in memory before a quorum is asked to vouch for it.
	unvouchedBytes = 16 << 20
)

// An Export says where a group's history is to go.
type Export struct {
	Dir string
	// Shards, unless it is nil, limits the council's part to these shards' audit logs. If it is empty, only the council's
	// own is saved. So several hosts can share the work. They must export the council's own before any shard's.
	Shards []int
	// Timeout is how long any one step may get nowhere, and how long a node sends alone before another is raced against it.
	// Zero means a minute.
	Timeout time.Duration
	// Progress, unless nil, is told of audit records as they are expected and as they arrive. Calls may overlap.
	Progress func(expected, arrived int64)

	// daily is set by [Handle.ExportNew].
	daily *dailyExport
}

// Export saves a group's part of the history, for an audit. The handle must be an operator's for the
// council, and the issuer's for a ledger. Export the council before the ledgers, so that their audit
// logs explain all its receipts.
//
// Each audit log ends where a quorum has signed for it, and is checked against that as it arrives. The files get
// their names only once all have come. It fails if one is there already, since a part that is newer than the others
// would spoil an export that is sound.
func (h *Handle) Export(ctx context.Context, g protocol.Group, e Export) error {
	return disk.AddFiles(e.Dir, auditlog.Files(h.client.Network(), g, e.Shards), func(staging string) error {
		e.Dir = staging
		return h.export(ctx, g, e)
	})
}

func (h *Handle) export(ctx context.Context, g protocol.Group, e Export) error {
	e.Timeout = cmp.Or(e.Timeout, time.Minute)
	if e.Progress == nil {
		e.Progress = func(int64, int64) {}
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(exportsAtOnce)
	// The council's own audit log gets its signed head first, so that the shards' hold all its cuts.
	for i, name := range auditlog.Names(h.client.Network(), g) {
		if !name.Among(e.Shards) {
			continue
		}
		x := &exporter{Export: e, handle: h, name: name}
		if i > 0 {
			x.shard = new(uint32(i - 1))
		}
		if err := x.signedHead(ctx); err != nil {
			return cmp.Or(all.Wait(), err)
		}
		if e.daily != nil {
			all.Go(func() error { return x.saveNew(ctx) })
			continue
		}
		e.Progress(int64(x.end.Claim.Number), 0)
		all.Go(func() error { return x.save(ctx) })
	}
	return all.Wait()
}

// An exporter fetches one audit log.
type exporter struct {
	Export
	handle *Handle
	name   auditlog.Name
	shard  *uint32
	end    protocol.Attestation
	// after is where the file begins, unless that is the genesis.
	after auditlog.Head
	// sources has the seats in the order in which they are asked for closing states.
	sources []*node

	mu    sync.Mutex
	saved uint64 // how many audit records Progress has been told of
}

// holder returns the shard, as a poll takes it.
func (x *exporter) holder() *int {
	if x.shard == nil {
		return nil
	}
	return new(int(*x.shard))
}

// signedHead has a quorum sign for a length that a quorum does not exceed. That length has all that any quorum had
// before, so it explains whatever the group has signed. A Byzantine node may report any length, and
// it takes other nodes' reports to set a long one aside: the next longest may be as false, or a laggard's.
func (x *exporter) signedHead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, x.Timeout)
	defer cancel()
	g, lengths := x.name.Group, map[protocol.NodeID]reportedLength{}
	for {
		maps.DeleteFunc(lengths, func(_ protocol.NodeID, report reportedLength) bool { return report.retired() })
		if len(lengths) < g.Quorum() {
			if err := x.askLengths(ctx, g.Quorum(), lengths); err != nil {
				return err
			}
			continue
		}
		reports := slices.SortedFunc(maps.Values(lengths), func(a, b reportedLength) int { return cmp.Compare(a.auditRecords, b.auditRecords) })
		auditRecords := reports[g.Quorum()-1].auditRecords
		var err error
		x.end, err = x.sign(ctx, auditRecords, signedHeadTimeout)
		if slices.ContainsFunc(reports, reportedLength.retired) {
			continue // The signers have told of a handover.
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		for _, report := range reports {
			if report.auditRecords >= auditRecords {
				report.node.distrust() // So that it does not hold up the next audit log as well.
			}
		}
		stragglers, stop := context.WithTimeout(ctx, signedHeadTimeout)
		_ = x.askLengths(stragglers, g.Size(), lengths) // Some may never answer.
		stop()
	}
}

// ask has one node sign for so many audit records, or for all that it has.
func (x *exporter) ask(ctx context.Context, n *node, auditRecords *uint64, shares *petition) (protocol.Claim, error) {
	authToken, err := x.handle.authToken(n)
	if err != nil {
		return protocol.Claim{}, err
	}
	m, err := n.history.SignTape(ctx, &pb.SignTapeRequest{Pass: authToken, Shard: x.shard, Frames: auditRecords})
	if err != nil {
		return protocol.Claim{}, err
	}
	return shares.add(n, m.Attestation)
}

// A reportedLength is how long one node says that the audit log is.
type reportedLength struct {
	node         *node
	auditRecords uint64
}

func (r reportedLength) retired() bool { return r.node.retired() }

// askLengths asks until so many nodes have reported their lengths. It notes those that it gets, even if it fails.
func (x *exporter) askLengths(ctx context.Context, nodes int, lengths map[protocol.NodeID]reportedLength) error {
	c := x.handle.client
	var mu sync.Mutex
	reported := map[protocol.NodeID]reportedLength{}
	p := poll[struct{}]{
		client: c, group: x.name.Group, shard: x.holder(), pace: &c.readPace, rows: 1, need: nodes, same: equal[struct{}],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[struct{}], error) {
			s, err := x.ask(ctx, n, nil, c.petition())
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				reported[n.id] = reportedLength{node: n, auditRecords: s.Number}
			}
			return []ballot[struct{}]{{need: nodes}}, err
		},
	}
	_, err := p.run(ctx)
	mu.Lock()
	defer mu.Unlock()
	maps.Copy(lengths, reported)
	return err
}

func (x *exporter) sign(ctx context.Context, auditRecords uint64, timeout time.Duration) (protocol.Attestation, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c, g := x.handle.client, x.name.Group
	shares := c.petition()
	p := poll[protocol.Claim]{
		client: c, group: g, shard: x.holder(), pace: &c.readPace, rows: 1, need: g.Quorum(), same: equal[protocol.Claim],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[protocol.Claim], error) {
			s, err := x.ask(ctx, n, &auditRecords, shares)
			return []ballot[protocol.Claim]{{value: s, need: g.Quorum()}}, err
		},
	}
	got, err := p.run(ctx)
	if err != nil {
		return protocol.Attestation{}, err
	}
	return shares.attestation(got[0])
}

// save fetches the audit log from one node, and turns to the next if that fails. A slow node cannot be told from a slow
// link, so none is dropped for that. After each timeout another is raced against it, until an honest one must be among them.
func (x *exporter) save(ctx context.Context) (err error) {
	file, err := os.OpenFile(filepath.Join(x.Dir, daily.PartName(x.name, x.after.AuditRecords)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var downloads sync.WaitGroup
	defer downloads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type ending struct {
		node *node
		err  error
	}
	c, g := x.handle.client, x.name.Group
	waiting, failedBefore := c.ranked(g), map[protocol.NodeID]bool{}
	ended := make(chan ending, g.Size())
	widen := time.NewTicker(x.Timeout)
	defer widen.Stop()
	var last error
	for running, wanted := 0, 1; running > 0 || len(waiting) > 0; {
		for running < wanted && len(waiting) > 0 {
			n := waiting[0]
			waiting = waiting[1:]
			running++
			downloads.Go(func() { ended <- ending{node: n, err: x.download(ctx, n, file)} })
		}
		select {
		case <-widen.C:
			wanted = min(wanted+1, believed(g))
		case e := <-ended:
			if _, local := errors.AsType[*os.PathError](e.err); local || e.err == nil {
				return e.err
			}
			running--
			last = fmt.Errorf("%s: %w", e.node.id, e.err)
			if !failedBefore[e.node.id] {
				waiting = append(waiting, e.node)
			}
			failedBefore[e.node.id] = true
		}
	}
	return &UnansweredError{Group: g, Cause: cmp.Or(ctx.Err(), errNoAgreement), Last: last}
}

// server returns the process that has the audit log for a seat, which may have changed hands since the seats were ranked.
func (x *exporter) server(n *node) *node {
	if x.shard != nil {
		return x.handle.client.holder(n.id, int(*x.shard))
	}
	return x.handle.client.seat(n.id)
}

// download writes into the file only what a quorum has vouched for. So several can share it, for they write the same bytes.
func (x *exporter) download(ctx context.Context, n *node, file io.WriterAt) error {
	n = x.server(n)
	authToken, err := x.handle.authToken(n)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(x.Timeout, cancel)
	defer stalled.Stop()
	stream, err := n.history.ReadTape(ctx, &pb.ReadTapeRequest{Pass: authToken, Shard: x.shard, Frames: x.end.Claim.Number, After: x.after.AuditRecords})
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel() // This runs first, so that Close does not wait for the node.

	network := x.handle.client.Network()
	header := append(auditlog.PartHeader(x.after), auditlog.Header(network, x.end)...)
	blocks, err := auditlog.NewReader(&auditLogReceiver{receive: stream.Receive, data: header}, network, x.name)
	if err != nil {
		return err
	}
	held, out := bytes.NewBuffer(slices.Clone(header)), io.NewOffsetWriter(file, 0)
	write := func(auditRecords uint64) error {
		_, err := held.WriteTo(out)
		x.reach(auditRecords)
		return err
	}
	take := func(head auditlog.Head, chunk []byte) error {
		if n.retired() {
			return errRetired // It would keep a place from the present holders of the seats.
		}
		stalled.Stop()
		defer stalled.Reset(x.Timeout)
		_ = auditlog.WriteChunk(held, chunk) // A buffer never fails.
		if held.Len() < unvouchedBytes {
			return nil
		}
		if err := x.vouch(ctx, head); err != nil {
			return err
		}
		return write(head.AuditRecords)
	}
	for err == nil {
		err = blocks.Skim(take)
	}
	if err != io.EOF {
		return err
	}
	return write(x.end.Claim.Number)
}

// vouch fails unless a quorum signs for this head.
func (x *exporter) vouch(ctx context.Context, head auditlog.Head) error {
	signed, err := x.sign(ctx, head.AuditRecords, max(x.Timeout, signedHeadTimeout))
	if err == nil && signed.Claim != head.SignedHead(x.handle.client.Network(), x.name.Group) {
		return falsify(fmt.Sprintf("its first %d audit records are not those for which a quorum signs", head.AuditRecords))
	}
	return err
}

// reach tells Progress how far the foremost download has come.
func (x *exporter) reach(auditRecords uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if auditRecords > x.saved {
		x.Progress(0, int64(auditRecords-x.saved))
		x.saved = auditRecords
	}
}

// An auditLogReceiver reads some data, and then a stream's.
type auditLogReceiver struct {
	receive func() (*pb.ReadTapeResponse, error)
	data    []byte
}

func (r *auditLogReceiver) Read(into []byte) (int, error) {
	for len(r.data) == 0 {
		m, err := r.receive()
		if errors.Is(err, io.EOF) {
			return 0, io.EOF
		} else if err != nil {
			return 0, err
		}
		r.data = m.Data
	}
	n := copy(into, r.data)
	r.data = r.data[n:]
	return n, nil
}
