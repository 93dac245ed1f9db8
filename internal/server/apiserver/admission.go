package apiserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/discovery"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/protocol"
)

const (
	// headSize is enough of a request for any auth token, however it is written.
	headSize = 1 << 10
	// envelopeSize is what gRPC and Connect's streams put before a message.
	envelopeSize = 5
	// compressedFlag is in an envelope's first byte.
	compressedFlag = 1

	// oneMemberBytes bounds the requests in progress of one member.
	oneMemberBytes = 20 << 20
)

// portLimits are for callers who have not shown a good auth token, and for all who have.
var portLimits = serving.Limits{
	Strangers: serving.Room{Connections: 2048, Bytes: 32 << 20},
	Known:     serving.Room{Connections: 8192, Bytes: 256 << 20},
}

// An admissionFilter decides, from the start of a request, whose memory it is to take up.
//
// Encoders put the auth token first, so a member's call is nearly always known before its body is
// read, and refused there if the auth token is bad or the member has too much under way. Any other
// call is an unauthenticated client's until a [Queue] has seen its auth token, and may be pushed out
// by newer ones. When members' calls together take too much, the member that has the most loses its oldest,
// so a league that fills the memory keeps out nobody who has less.
type admissionFilter struct {
	next      http.Handler
	check     func(*pb.Pass) protocol.Reason
	refusals  *connecthttp.ErrorWriter
	shares    memberBytes
	unsent    *unsent
	scheduler *Scheduler
}

func newAdmissionFilter(next http.Handler, check func(*pb.Pass) protocol.Reason, s *Scheduler, scratchDir string) *admissionFilter {
	return &admissionFilter{
		next: next, check: check, refusals: connecthttp.NewErrorWriter(), scheduler: s, unsent: newUnsent(scratchDir),
		shares: memberBytes{held: map[string]int{}},
	}
}

// memberBytes bounds the requests in progress of each member alone.
type memberBytes struct {
	mu   sync.Mutex
	held map[string]int // There are only so many members.
}

// add reports whether there was room.
func (m *memberBytes) add(member string, bytes int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	fits := m.held[member]+bytes <= oneMemberBytes
	if fits {
		m.held[member] += bytes
	}
	return fits
}

// A visit is one call, from its first byte until its response is sent.
type visit struct {
	admissionFilter *admissionFilter
	connection      *secureConnection
	call            *serving.Call
	evict           func()
	size            int
	known           bool
	member          string
	procedure       string
	admissions      []*admission
	// yielded is how long it has given way to settlement.
	yielded time.Duration
	// furtherParts is how many more obligations than rows its shaped trades have.
	furtherParts int
	// ordered says that it has had rows ordered, and seen their results.
	ordered atomic.Bool
}

// patience is how long the call may yet wait for its turn.
func (v *visit) patience() time.Duration { return maxQueueing - v.yielded }

type (
	visitKey      struct{}
	connectionKey struct{}
)

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

func (d *admissionFilter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	call := serving.CallOf(r.Context())
	v := &visit{admissionFilter: d, procedure: r.URL.Path, connection: r.Context().Value(connectionKey{}).(*secureConnection), call: call, evict: call.Evict}
	defer func() {
		if v.known {
			d.shares.add(v.member, -serving.CallBytes-v.size)
		}
		v.responseSent()
	}()

	body, refusal := v.begin(r)
	if refusal == nil {
		r = r.WithContext(context.WithValue(r.Context(), visitKey{}, v))
		r.Body = http.MaxBytesReader(w, io.NopCloser(body), int64(v.size))
		v.serve(w, r)
	} else {
		// An HTTP/1 client that is still writing would see a broken connection, and not the reason.
		if r.ProtoMajor == 1 {
			_, _ = io.CopyN(io.Discard, r.Body, 2*api.MaxRequestBytes)
		}
		_ = d.refusals.Write(w, r, refusal) // it fails only if the caller has gone
	}
	call.Finish(w)
}

// serve runs a call's handler, and sends its response.
func (v *visit) serve(w http.ResponseWriter, r *http.Request) {
	d := v.admissionFilter
	if streams(r.URL.Path) {
		d.next.ServeHTTP(w, r)
		return
	}
	response := &heldResponse{ResponseWriter: w, visit: v}
	d.next.ServeHTTP(response, r)
	if v.known && v.size > serving.CallBytes {
		v.call.Weigh(0) // The request is freed, and must not have the response evicted.
	}
	if v.known && !writes(v.procedure) && !exempt(v.member) {
		d.scheduler.Cores(Answering).charge(v.member, time.Duration(len(response.body))*byteTime)
	}
	response.send(d.unsent)
}

// streams reports whether a procedure sends its response a message at a time.
func streams(procedure string) bool {
	return procedure == korvanev1connect.LedgerServiceWatchVerdictsProcedure || procedure == korvanev1connect.HistoryServiceReadTapeProcedure || discovery.Serves(procedure)
}

// giveWay holds a call that has just come: a read until its turn, and a write if it is part of a flood and settlement has the right of way.
func (v *visit) giveWay(ctx context.Context, caller string) {
	s := v.admissionFilter.scheduler
	if y := s.rightOfWay.holds(caller, v.procedure, 0); y != nil {
		v.waitOut(ctx, y, time.Now())
	}
	if !writes(v.procedure) && !exempt(caller) {
		_ = s.Cores(Answering).admit(ctx, caller, nil, callTime) // The handler sees that the caller has gone.
	}
}

// waitOut gives way to a cycle. All the time since the call began to wait comes off its patience.
func (v *visit) waitOut(ctx context.Context, y *yielding, since time.Time) {
	y.wait(ctx)
	v.yielded += time.Since(since)
}

// begin reads the head of a request and finds room for it all. It returns the whole body.
func (v *visit) begin(r *http.Request) (io.Reader, error) {
	if discovery.Serves(r.URL.Path) { // It has no auth token, and its head may not come until it is answered.
		v.size = discovery.MaxBodyBytes
		v.call.Weigh(v.size)
		return r.Body, nil
	}
	head := make([]byte, headSize)
	n, err := io.ReadFull(r.Body, head)
	head, kind := head[:n], strings.ToLower(r.Header.Get("Content-Type"))

	message, limit := head, api.MaxRequestBytes
	size := r.ContentLength
	if n >= envelopeSize && (strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "application/connect+")) {
		message = head[envelopeSize:]
		limit += envelopeSize
		size = envelopeSize + int64(binary.BigEndian.Uint32(head[1:]))
		// Connect would refuse this with no reason code. If an encoding is named, it tells the caller that none is accepted.
		if head[0]&compressedFlag != 0 && cmp.Or(r.Header.Get("Grpc-Encoding"), r.Header.Get("Connect-Content-Encoding"), "identity") == "identity" {
			return nil, api.Error(protocol.Malformed)
		}
	}
	switch {
	case size > int64(limit):
		return nil, api.Error(protocol.TooLarge)
	case err != nil: // That was all, or else the next read fails too.
		v.size = n
	case size < 0:
		v.size = limit
	default:
		v.size = int(size)
	}

	if m := leadingAuthToken(message, strings.Contains(kind, "json")); m == nil {
		v.call.Weigh(v.size)
		if r.Method == http.MethodPost && !writes(r.URL.Path) { // A probe of health is a GET.
			_ = v.admissionFilter.scheduler.Cores(Greeting).admit(r.Context(), v.connection.below.Address, nil, callTime) // As in giveWay.
		}
	} else if reason := v.admissionFilter.check(m); reason != protocol.OK {
		return nil, api.Error(reason)
	} else {
		firm := v.admissionFilter.scheduler.firmOf(m.Member)
		refusal := v.findRoom(firm, r.URL.Path)
		v.giveWay(r.Context(), firm) // A refusal waits too, or its caller would be back at once.
		if refusal != nil {
			return nil, refusal
		}
	}
	return io.MultiReader(bytes.NewReader(head), r.Body), nil
}

// findRoom refuses a member's call, before its body is read, if there is no memory for it or no place in the queue.
func (v *visit) findRoom(member, procedure string) error {
	queue := v.admissionFilter.scheduler.submissions
	if queue == nil || procedure != korvanev1connect.ClearingServiceSubmitProcedure {
		if !v.identify(member) {
			return api.Error(protocol.RetryLater)
		}
		return nil
	}
	if !queue.node.Ready() {
		return api.Error(protocol.NotReady) // After a restart every member calls, and decoding their rows would slow the catching up.
	}
	var err error
	if v.identify(member) {
		err = queue.refuseUnread(member, v.size)
	} else {
		err = api.RetryLater(maxRetryAfter)
	}
	if err != nil {
		queue.meter.Refuse(member)
	}
	return err
}

// identify charges the call to a member with a good auth token, and reports whether there was room.
func (v *visit) identify(member string) bool {
	if v.known {
		return true
	}
	v.connection.earn()
	v.call.Conn.BelongsTo(member)
	v.known = v.admissionFilter.shares.add(member, serving.CallBytes+v.size)
	if v.known {
		v.member = member
		v.call.BelongsTo(member)
		v.call.Weigh(v.size)
	} else {
		v.admissionFilter.scheduler.rightOfWay.floods.exceeded(member, v.procedure)
	}
	return v.known
}

// leadingAuthToken returns the auth token with which a message begins, or nil.
func leadingAuthToken(head []byte, isJSON bool) *pb.Pass {
	authToken := new(pb.Pass)
	if isJSON {
		var value json.RawMessage
		text := json.NewDecoder(bytes.NewReader(head))
		open, _ := text.Token()
		if key, _ := text.Token(); open != json.Delim('{') || key != "pass" || text.Decode(&value) != nil || protojson.Unmarshal(value, authToken) != nil {
			return nil
		}
		return authToken
	}
	number, kind, n := protowire.ConsumeTag(head)
	if number != 1 || kind != protowire.BytesType {
		return nil
	}
	if value, n := protowire.ConsumeBytes(head[n:]); n < 0 || proto.Unmarshal(value, authToken) != nil {
		return nil
	}
	return authToken
}
