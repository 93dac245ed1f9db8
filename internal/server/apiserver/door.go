package apiserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/protocol"
)

const (
	// headSize is enough of a request for any pass, however it is written.
	headSize = 1 << 10
	// envelopeSize is what gRPC and Connect's streams put before a message.
	envelopeSize = 5

	// These bound the bytes of the requests in progress: of all members, of one, and
	// of callers who have not shown a pass. A call counts for callBytes more, for its
	// headers, buffers and goroutine.
	allMembersBytes = 256 << 20
	oneMemberBytes  = 20 << 20
	strangersBytes  = 32 << 20
	callBytes       = 16 << 10
)

// A door decides, from the start of a request, whose memory it is to take up.
//
// Encoders put the pass first, so a member's call is nearly always known before its
// body is read, and refused there if the pass is bad or the member has too much under
// way. Any other call is a stranger's until a [Gate] has seen its pass, and may be
// pushed out by newer ones.
type door struct {
	next      http.Handler
	check     func(*pb.Pass) protocol.Reason
	refusals  *connecthttp.ErrorWriter
	members   *room
	strangers *crowd
	intake    *monitor.IntakeMeter
}

func newDoor(next http.Handler, check func(*pb.Pass) protocol.Reason, intake *monitor.IntakeMeter) *door {
	members := newRoom(allMembersBytes)
	members.share = oneMemberBytes
	return &door{next: next, check: check, refusals: connecthttp.NewErrorWriter(), members: members, strangers: newCrowd(strangersBytes), intake: intake}
}

// A visit is one call, from its first byte until its response is sent.
type visit struct {
	door       *door
	connection *connection
	place      place // among the strangers
	size       int
	known      bool
	member     string
	admissions []*admission
}

type (
	visitKey      struct{}
	connectionKey struct{}
)

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	v := &visit{door: d, connection: r.Context().Value(connectionKey{}).(*connection)}
	v.place.evict = func() {
		past := time.Unix(1, 0)
		_, _ = control.SetReadDeadline(past), control.SetWriteDeadline(past) // they fail only if it has gone
	}
	d.strangers.join(&v.place, v.connection.address, callBytes)
	defer func() {
		if d.strangers.leave(&v.place); v.known {
			d.members.give(v.member, callBytes+v.size, time.Time{}, time.Time{})
		}
		v.responseSent()
	}()

	body, reason := v.begin(r)
	if reason == protocol.OK {
		r = r.WithContext(context.WithValue(r.Context(), visitKey{}, v))
		r.Body = http.MaxBytesReader(w, io.NopCloser(body), int64(v.size))
		d.next.ServeHTTP(w, r)
	} else {
		// An HTTP/1 client that is still writing would see a broken connection, and not the reason.
		if r.ProtoMajor == 1 {
			_, _ = io.CopyN(io.Discard, r.Body, 2*api.MaxRequestBytes)
		}
		_ = d.refusals.Write(w, r, api.Error(reason)) // it fails only if the caller has gone
	}
	// A caller that does not read must go on paying for its call. To wait here costs a
	// frame, which is spared where the number of connections is bound enough.
	// gRPC waits anyway, and HTTP/1 has only one call to a connection.
	if r.ProtoMajor > 1 && !(v.known && v.connection.usual) && !strings.HasPrefix(w.Header().Get("Content-Type"), "application/grpc") {
		_ = control.Flush()
	}
}

// begin reads the head of a request and finds room for it all. It returns the whole body.
func (v *visit) begin(r *http.Request) (io.Reader, protocol.Reason) {
	head := make([]byte, headSize)
	n, err := io.ReadFull(r.Body, head)
	head, kind := head[:n], strings.ToLower(r.Header.Get("Content-Type"))

	message, limit := head, api.MaxRequestBytes
	size := r.ContentLength
	if n >= envelopeSize && (strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "application/connect+")) {
		message, limit = head[envelopeSize:], limit+envelopeSize
		size = envelopeSize + int64(binary.BigEndian.Uint32(head[1:]))
	}
	switch {
	case size > int64(limit):
		return nil, protocol.TooLarge
	case err != nil: // That was all, or else the next read fails too.
		v.size = n
	case size < 0:
		v.size = limit
	default:
		v.size = int(size)
	}

	if m := leadingPass(message, strings.Contains(kind, "json")); m == nil {
		v.door.strangers.join(&v.place, v.connection.address, callBytes+v.size)
	} else if reason := v.door.check(m); reason != protocol.OK {
		return nil, reason
	} else if !v.identify(m.Member) {
		if r.URL.Path == korvanev1connect.ClearingServiceSubmitProcedure {
			v.door.intake.Refuse(m.Member)
		}
		return nil, protocol.RetryLater
	}
	return io.MultiReader(bytes.NewReader(head), r.Body), protocol.OK
}

// identify charges the call to a member with a good pass, and reports whether there was room.
func (v *visit) identify(member string) bool {
	if v.known {
		return true
	}
	v.connection.belongsTo(member)
	if v.known = v.door.members.take(member, callBytes+v.size); v.known {
		v.member = member
		v.door.strangers.leave(&v.place)
	}
	return v.known
}

// leadingPass returns the pass with which a message begins, or nil.
func leadingPass(head []byte, isJSON bool) *pb.Pass {
	pass := new(pb.Pass)
	if isJSON {
		var value json.RawMessage
		text := json.NewDecoder(bytes.NewReader(head))
		open, _ := text.Token()
		if key, _ := text.Token(); open != json.Delim('{') || key != "pass" || text.Decode(&value) != nil || protojson.Unmarshal(value, pass) != nil {
			return nil
		}
		return pass
	}
	number, kind, n := protowire.ConsumeTag(head)
	if number != 1 || kind != protowire.BytesType {
		return nil
	}
	if value, n := protowire.ConsumeBytes(head[n:]); n < 0 || proto.Unmarshal(value, pass) != nil {
		return nil
	}
	return pass
}
