// Package apiserver is what the public API of an authority and of a ledger have in common: the
// listener, auth tokens, a fair share of capacity, and the node's own service.
package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path"
	"path/filepath"
	"runtime/debug"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/prometheus/client_golang/prometheus"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/discovery"
	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

const (
	// RowsPerView is how many rows a call looks up before it lets the state machine take a block.
	RowsPerView = 64
	// ResubmitInterval is how long a call waits to see its entry ordered before it submits it again.
	ResubmitInterval = 500 * time.Millisecond
)

// Cycles says which cycles a node has seen closed and committed. It must not wait for a state machine.
type Cycles func() (closed, settled uint64)

// Staffing counts an authority's workers, and lists those that are silent and the shards for which no process answers.
type Staffing struct {
	Workers          uint32
	Silent, Unserved []uint32
	// MissingDays is the most archived days that the holder of any shard lacks.
	MissingDays uint32
	// StoredCycle is the last cycle that every shard has cut, so that all batches ordered until then are on
	// this authority's disks. It is 0 while a shard is unserved.
	StoredCycle uint64
	// Backlog is that of the live workers together.
	Backlog monitor.Backlog
}

// NoWorkers is the staffing of any process but a council process.
func NoWorkers() Staffing { return Staffing{} }

// API has the node serve its own service and those that register adds, on one port.
// Every call passes the filters first.
func API(s *Scheduler, cycles Cycles, staffing func() Staffing, register func(*connect.Server), filters ...connect.ServerInterceptor) {
	n := s.node
	services := connect.NewServer(append(filters, crashOnPanic(n), countCalls(n), withReasons, withPoints(n.Ready), withCounterfoils(n), onceCovered(n))...)
	korvanev1connect.RegisterNodeServiceHandler(services, nodeService{node: n, cycles: cycles, staffing: staffing})
	korvanev1connect.RegisterRosterServiceHandler(services, rosterService{net: n.Net()})
	register(services)

	mux := http.NewServeMux()
	// Signatures do not compress, and a compressed request could hide its size.
	connecthttp.Mount(mux, services, connecthttp.WithReadMaxBytes(api.MaxRequestBytes), connecthttp.WithCompressors(), connecthttp.WithCodecs(codecs(s.Cores(Decoding))...))
	discovery.Mount(mux, services, n.Health.Readiness)
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", n.Monitor.ServeReadiness)

	n.Go(func(ctx context.Context) error {
		s.rightOfWay.run(ctx, n.Net, n.Now)
		return nil
	})
	n.Go(func(ctx context.Context) error {
		port, err := n.Config.Host.Listen(n.Config.APIListen)
		if err != nil {
			return err
		}
		filter := newAdmissionFilter(withVersions(n.Net, withSlowness(n, mux)), anyAuthToken(n), s, filepath.Join(n.Config.DataDir, "unread"))
		server := serving.NewServer(filter, n.Log)
		server.Protocols = bothProtocols()
		server.HTTP2.MaxReceiveBufferPerConnection = 4<<20 - 1
		server.BaseContext = func(net.Listener) context.Context { return ctx }
		server.ConnContext = withConnection
		defer context.AfterFunc(ctx, func() { server.Close() })()
		if err := server.Serve(newSecureListener(serving.NewPort(port, portLimits), tlspin.Server(n.Config.Keys.Link, n.Config.PublicAddress()), s.Cores(Greeting))); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
}

func withConnection(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(serving.WithConn(ctx, c), connectionKey{}, c)
}

// bothProtocols says "unencrypted" because TLS lies below what net/http is given.
func bothProtocols() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

// crashOnPanic keeps net/http from swallowing a broken invariant, which could leave
// a lock held and the node half alive.
func crashOnPanic(n *replica.Node) connect.ServerInterceptor {
	return func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) (err error) {
			defer func() {
				if r := recover(); r != nil {
					err = fmt.Errorf("panic: in %s: %v\n%s", spec.Procedure, r, debug.Stack())
					n.Fatal(err)
				}
			}()
			return next(ctx, spec, stream)
		}
	}
}

// countCalls leaves out those that the admission filter turned away, which never named a procedure.
func countCalls(n *replica.Node) connect.ServerInterceptor {
	calls := n.Monitor.NewCounterVec(prometheus.CounterOpts{
		Name: "calls_total", Help: "Calls to the API that have ended: OK, FAILED, or the reason for which they were refused as a whole. RETRY_LATER means overload.",
	}, []string{"procedure", "result"})
	return func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			err := next(ctx, spec, stream)
			result := "OK"
			if err != nil {
				result = cmp.Or(string(api.ReasonOf(err)), "FAILED")
			}
			calls.WithLabelValues(path.Base(spec.Procedure), result).Inc()
			return err
		}
	}
}

type nodeService struct {
	node     *replica.Node
	cycles   Cycles
	staffing func() Staffing
}

func (s nodeService) GetInfo(context.Context, *pb.GetInfoRequest) (*pb.GetInfoResponse, error) {
	n := s.node
	height, applied, proposer := n.Followers.Progress()
	readiness, backlog := n.Health.Readiness(), n.Monitor.Intake.Backlog()
	info := &pb.GetInfoResponse{
		Node: n.ID.String(), GenesisHash: n.Net().ID[:], Seeds: n.Net().Seeds.Append(nil), Signing: n.Ready(),
		Ready: readiness == nil, Behind: errors.Is(readiness, replica.ErrBehind), LogEpoch: n.Registrar.LogEpoch(), MissingArchiveDays: n.Followers.MissingDays(),
		Height: height, Applied: applied, Proposer: proposer.String(), ArchiveDays: uint32(n.Config.ArchiveDays),
	}
	if lack, lacks := n.Lack(); lacks {
		info.LackedHeight = lack.Height
		info.Forked = lack.Forked
	}
	if info.Signing {
		info.ClosedCycle, info.SettledCycle = s.cycles()
		info.DueMs = n.Net().FallsDue(info.SettledCycle + 1).UnixMilli()
		info.Halted = n.Net().Halted
	}
	if info.ClosedCycle > 0 {
		info.OpenedMs = n.Net().Opened(info.ClosedCycle + 1).UnixMilli()
	}
	versions := n.Versions()
	info.ProtocolVersion = uint32(n.Net().ProtocolVersion())
	info.LatestVersion = uint32(versions.Latest)
	info.ReadyVersion = uint32(versions.Ready)
	info.NowMs = n.Now().UnixMilli()
	info.ClockJumpMs = n.Clock.Jump().Milliseconds()
	staff := s.staffing()
	info.Workers = staff.Workers
	info.SilentWorkers = staff.Silent
	info.UnservedShards = staff.Unserved
	info.StoredCycle = staff.StoredCycle
	backlog = backlog.Join(staff.Backlog)
	if n.Group == protocol.Council {
		info.Intake = &pb.IntakeBacklog{
			WaitingRows: backlog.Rows, OldestWaitMs: uint64(backlog.OldestWait.Milliseconds()),
			RefusedMembers: backlog.RefusedMembers, RefusedCalls: backlog.RefusedCalls, OverloadedMs: uint64(backlog.Overloaded.Milliseconds()),
			ReportedRows: backlog.ReportedRows, ReportedWaitMs: uint64(backlog.ReportedWait.Milliseconds()),
		}
	}
	for _, id := range n.Proposers.OfJunk() {
		info.JunkProposers = append(info.JunkProposers, id.String())
	}
	info.HasDismissed = n.Disowns(protocol.Council)
	for _, id := range n.Attester.Withholders() {
		info.Withholders = append(info.Withholders, id.String())
	}
	info.SlowNodes = slowNodes(n)
	for _, id := range n.Health.Hears() {
		info.Hears = append(info.Hears, id.String())
	}
	return info, nil
}

func (s nodeService) GetEvidence(context.Context, *pb.GetEvidenceRequest) (*pb.GetEvidenceResponse, error) {
	response := new(pb.GetEvidenceResponse)
	for _, e := range s.node.Evidence.List() {
		evidence := &pb.Evidence{Slot: e.A.Claim.Slot.String(), Proof: e.Append(nil)}
		for _, equivocator := range s.node.Net().Equivocators(e) {
			evidence.Liars = append(evidence.Liars, equivocator.String())
		}
		response.Evidence = append(response.Evidence, evidence)
	}
	return response, nil
}
