package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// An archivist is a replica that serves a ledger's audit log.
type archivist struct {
	id      protocol.NodeID
	network *protocol.Network
	log     *auditlog.Log
	// pause is how long it waits before each half of an audit record: its length, and its bytes.
	pause time.Duration
	// forged, unless it is nil, is what it sends in place of the log for which it signs, if nobody has lied before.
	forged           *auditlog.Log
	lied             *atomic.Bool
	blob, forgedBlob func(protocol.Hash) ([]byte, error)
	// admits, unless it is nil, says for how many audit records it would sign now, and whether it answers at all.
	admits func(wanted *uint64) (auditRecords uint64, ready bool)
	// sending, unless it is nil, is called as a download begins.
	sending func()
}

func (a *archivist) SignTape(_ context.Context, r *pb.SignTapeRequest) (*pb.SignTapeResponse, error) {
	head := a.log.Head()
	if a.admits != nil {
		auditRecords, ready := a.admits(r.Frames)
		if !ready || r.GetFrames() > auditRecords {
			return nil, api.Error(protocol.NotReady)
		}
		head, _ = a.log.HeadAt(auditRecords)
	}
	if r.Frames != nil {
		head, _ = a.log.HeadAt(*r.Frames)
	}
	claim := head.SignedHead(a.network, a.id.Group())
	signature, err := key("attest", int(a.id)).Sign(a.network.ClaimDigest(claim))
	share := protocol.Attestation{Claim: claim, Shares: []protocol.SignatureShare{{Signer: uint8(a.id.Index()), Signature: signature}}}
	return &pb.SignTapeResponse{Attestation: share.Append(nil)}, err
}

func (a *archivist) ReadTape(ctx context.Context, r *pb.ReadTapeRequest, stream rpc.HistoryServiceReadTapeServerStream) error {
	if a.sending != nil {
		a.sending()
	}
	log, blob := a.log, a.blob
	if a.forged != nil && a.lied.CompareAndSwap(false, true) {
		log, blob = a.forged, a.forgedBlob
	}
	return log.Copy(tapeWriter(func(data []byte) error {
		if err := idle.For(ctx, a.pause); err != nil {
			return err
		}
		return stream.Send(&pb.ReadTapeResponse{Data: data})
	}), r.Frames, blob)
}

type tapeWriter func([]byte) error

func (w tapeWriter) Write(data []byte) (int, error) { return len(data), w(data) }

// clientOfArchivists returns a client for which some archivists, who all sign for one history, are ReserveLedger's replicas.
func clientOfArchivists(t *testing.T, w *world, history *auditlog.Log, archivists *[protocol.Replicas]archivist) *Client {
	genesis := w.Network().Genesis
	genesis.Reserve.Replicas = slices.Clone(genesis.Reserve.Replicas)
	for i := range archivists {
		a := &archivists[i]
		a.id, a.network, a.log = protocol.ReserveLedger.Node(i), w.Network(), history
		l := listen(t)
		genesis.Reserve.Replicas[i].APIAddress = l.Addr().String()
		services, mux := connect.NewServer(), http.NewServeMux()
		rpc.RegisterHistoryServiceHandler(services, a)
		rpc.RegisterRosterServiceHandler(services, fakeRoster{w.fakes[a.id]})
		connecthttp.Mount(mux, services)
		link := seed("link", int(a.id))
		server := &http.Server{Handler: mux, TLSConfig: tlspin.Server(ed25519.NewKeyFromSeed(link[:]), ""), ErrorLog: log.New(io.Discard, "", 0)}
		go server.ServeTLS(l, "", "")
		t.Cleanup(func() { server.Close() })
	}
	network, err := protocol.NewNetwork(genesis)
	w.must(err)
	c := New(network)
	t.Cleanup(c.Close)
	return c
}

// The history has 2,000 short audit records, which an honest replica hands over in a moment. A Byzantine one sends each just
// before the export would give up on it. With the default timeout of a minute, it would take more than a day.
func TestOneSlowReplicaCannotHoldUpAnExport(t *testing.T) {
	const timeout = 4 * time.Second
	history := auditlog.New(auditlog.Ledger(protocol.ReserveLedger).StateMachine, machine.Memory{})
	for height := range uint64(2000) {
		history.Record(height+1, 0, []machine.Entry{{Items: [][]byte{{1}}}}, nil)
	}
	for byzantineReplica := range protocol.Replicas {
		t.Run(protocol.ReserveLedger.Node(byzantineReplica).String(), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			var archivists [protocol.Replicas]archivist
			archivists[byzantineReplica].pause = timeout / 4
			c := clientOfArchivists(t, w, history, &archivists)

			ctx, cancel := context.WithTimeout(w.ctx, 30*timeout)
			defer cancel()
			var arrived atomic.Int64
			progress := func(_, records int64) { arrived.Add(max(records, 0)) }
			if err := c.As("", key("cash")).Export(ctx, protocol.ReserveLedger, Export{Dir: t.TempDir(), Timeout: timeout, Progress: progress}); err != nil {
				t.Fatalf("after 30 timeouts, %d of 2000 audit records have come: %v", arrived.Load(), err)
			}
		})
	}
}

// A retired replica and a Byzantine one deny the second audit record, which they have signed with an honest one. The fourth lags.
func TestARetiredReplicaCannotShortenAnExport(t *testing.T) {
	name := auditlog.Ledger(protocol.ReserveLedger)
	history := auditlog.New(name.StateMachine, machine.Memory{})
	history.Record(1, 0, []machine.Entry{{Items: [][]byte{{1}}}}, nil)
	history.Record(2, 0, []machine.Entry{{Items: [][]byte{{2}}}}, nil)

	w := newWorld(t)
	var network atomic.Pointer[protocol.Network]
	asked := sync.OnceValue(func() func() { return w.retireOnceHeard(network.Load(), cash.Node(0)) })
	var archivists [protocol.Replicas]archivist
	archivists[0].admits = func(*uint64) (uint64, bool) {
		asked()()
		return 1, true
	}
	for i, length := range []uint64{1, 1, 2} {
		archivists[1+i].admits = func(wanted *uint64) (uint64, bool) {
			if wanted != nil {
				return 2, true
			}
			return length, network.Load().Epoch() == 1
		}
	}
	c := clientOfArchivists(t, w, history, &archivists)
	network.Store(c.Network())
	x := exporter{Export: Export{Timeout: time.Minute}, handle: c.As("", key("cash")), name: name}
	w.must(x.signedHead(w.ctx))
	if got := x.end.Claim.Number; got != 2 {
		t.Errorf("the export has %d of the 2 audit records that a quorum had", got)
	}
}

// The same two and the laggard have given their lengths. The handover becomes known only when they are asked to sign.
func TestAnExportTurnsFromAReplicaThatRetiresWhileItsHeadIsSigned(t *testing.T) {
	name := auditlog.Ledger(protocol.ReserveLedger)
	history := auditlog.New(name.StateMachine, machine.Memory{})
	history.Record(1, 0, []machine.Entry{{Items: [][]byte{{1}}}}, nil)
	history.Record(2, 0, []machine.Entry{{Items: [][]byte{{2}}}}, nil)

	w := newWorld(t)
	handover := w.handover(nil, cash.Node(0), "127.0.0.1:1")
	var network atomic.Pointer[protocol.Network]
	var archivists [protocol.Replicas]archivist
	for i, length := range []uint64{1, 1, 1, 2} {
		archivists[i].admits = func(wanted *uint64) (uint64, bool) {
			if wanted != nil {
				return 2, network.Load().Learn(handover) == nil
			}
			return length, length == 1 || network.Load().Epoch() == 1
		}
	}
	archivists[0].forged = history
	archivists[0].lied = new(atomic.Bool)
	c := clientOfArchivists(t, w, history, &archivists)
	network.Store(c.Network())
	retired := c.seat(cash.Node(0))
	x := exporter{Export: Export{Timeout: time.Minute, Progress: func(int64, int64) {}}, handle: c.As("", key("cash")), name: name}
	w.must(x.signedHead(w.ctx))
	if got := x.end.Claim.Number; got != 2 {
		t.Errorf("the export has %d of the 2 audit records that a quorum had", got)
	}

	file, err := os.Create(filepath.Join(t.TempDir(), name.File()))
	w.must(err)
	defer file.Close()
	if _ = x.download(w.ctx, retired, file); archivists[0].lied.Load() {
		t.Error("the retired replica was asked for the audit log, and not its heir")
	}
}

// The history is one audit record of 40 MiB, so a quorum is asked to vouch for it on the way. A Byzantine replica sends one that
// names the same blob again and again, which it could do two million times. This one stops at 512 MiB. Before each blob it
// looks at the export's folder.
func TestOneReplicaCannotFillTheMemoryOrTheDiskOfAnExport(t *testing.T) {
	blob := bytes.Repeat([]byte{7}, 4<<20)
	logOf := func(blobs int) *auditlog.Log {
		log := auditlog.New(auditlog.Ledger(protocol.ReserveLedger).StateMachine, machine.Memory{})
		log.Record(1, 0, []machine.Entry{{Items: [][]byte{{1}}}}, slices.Repeat([]protocol.Hash{sha256.Sum256(blob)}, blobs))
		return log
	}
	history, forged := logOf(10), logOf(128)
	trueBlob := func(protocol.Hash) ([]byte, error) { return blob, nil }
	var want bytes.Buffer
	if err := history.Copy(&want, 1, trueBlob); err != nil {
		t.Fatal(err)
	}
	w, dir := newWorld(t), t.TempDir()
	var sent, written atomic.Int64
	var lied atomic.Bool
	var archivists [protocol.Replicas]archivist
	for i := range archivists {
		// Whichever is asked first is the liar.
		a := &archivists[i]
		a.blob = trueBlob
		a.forged = forged
		a.lied = &lied
		a.forgedBlob = func(protocol.Hash) ([]byte, error) {
			sent.Add(1)
			written.Store(max(written.Load(), sizeOfTree(dir)))
			return blob, nil
		}
	}
	c := clientOfArchivists(t, w, history, &archivists)
	w.must(c.As("", key("cash")).Export(w.ctx, protocol.ReserveLedger, Export{Dir: dir, Timeout: time.Minute}))
	if sent.Load() == 0 || sent.Load() > 32 || written.Load() > int64(want.Len())+1<<10 {
		t.Errorf("the export took %d MiB of a forged audit record, and its folder had %d MiB", sent.Load()*4, written.Load()>>20)
	}
	if got, err := os.ReadFile(filepath.Join(dir, "reserve.tape")); err != nil || !bytes.HasSuffix(got, want.Bytes()) {
		t.Errorf("the file is not the history: %v", err)
	}
}

func sizeOfTree(dir string) (size int64) {
	filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			size += info.Size()
		}
		return nil
	})
	return size
}

// Two retired replicas could otherwise take up both downloads, and send each record just in time.
func TestAnExportStopsListeningToAReplicaThatRetiresDuringItsDownload(t *testing.T) {
	name := auditlog.Ledger(protocol.ReserveLedger)
	history := auditlog.New(name.StateMachine, machine.Memory{})
	history.Record(1, 0, []machine.Entry{{Items: [][]byte{{1}}}}, nil)

	w := newWorld(t)
	handover := w.handover(nil, cash.Node(0), "127.0.0.1:1")
	var network atomic.Pointer[protocol.Network]
	var archivists [protocol.Replicas]archivist
	archivists[0].sending = func() { _ = network.Load().Learn(handover) } // It is sound, or the download succeeds.
	c := clientOfArchivists(t, w, history, &archivists)
	network.Store(c.Network())
	x := exporter{Export: Export{Timeout: time.Minute, Progress: func(int64, int64) {}}, handle: c.As("", key("cash")), name: name}
	w.must(x.signedHead(w.ctx))

	file, err := os.Create(filepath.Join(t.TempDir(), name.File()))
	w.must(err)
	defer file.Close()
	if err := x.download(w.ctx, c.seat(cash.Node(0)), file); !errors.Is(err, errRetired) {
		t.Errorf("the download from the retired replica ended with %v", err)
	}
}
