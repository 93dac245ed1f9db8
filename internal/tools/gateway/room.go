package gateway

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectgzip"
	"golang.org/x/sync/semaphore"

	"korvane.example/korvane/api/korvane/gateway/v1/gatewayv1connect"
	"korvane.example/korvane/protocol"
)

const (
	// requestRoom is the bytes of all requests under way. The first of each are not counted, so that a hold always gets in.
	requestRoom, smallRequest = 32 << 20, 16 << 10
	// maxInflating is how many compressed requests are unpacked at once.
	maxInflating  = 4
	maxStatements = 4
	// listRoom is the rows of all lists under way, beyond the first page of each.
	listRoom = 2 * maxListed
	// decodedRoom is the instructions of all requests under way, beyond the first fewInstructions of each.
	decodedRoom, fewInstructions = 10 * MaxInstructions, 16
)

func noRoom(what string) error {
	return connect.Errorf(connect.CodeUnavailable, "%s: too many %s are under way already", protocol.RetryLater, what)
}

// A room is what all calls under way may hold together.
type room struct{ requests, statements, lists, decoded *semaphore.Weighted }

func newRoom() room {
	return room{
		requests: semaphore.NewWeighted(requestRoom), statements: semaphore.NewWeighted(maxStatements),
		lists: semaphore.NewWeighted(listRoom), decoded: semaphore.NewWeighted(decodedRoom),
	}
}

// within turns away the calls that would need too much memory together. None waits, since an unread
// request would hold up the others on its connection.
func (all room) within(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == gatewayv1connect.GatewayServiceGetStatementProcedure || strings.HasPrefix(r.URL.Path, statementsPath) {
			if !all.statements.TryAcquire(1) {
				_ = errorWriter.Write(w, r, noRoom("statements")) // It fails only if the caller has gone.
				return
			}
			defer all.statements.Release(1)
		}
		rows := &callRows{request: lease{room: all.requests}, listed: lease{room: all.lists}, decoded: lease{room: all.decoded}}
		defer rows.request.end()
		defer rows.listed.end()
		defer rows.decoded.end()
		counted := r.WithContext(context.WithValue(r.Context(), rowsKey{}, rows))
		counted.Body = &countedBody{ReadCloser: r.Body, rows: rows}
		next.ServeHTTP(w, counted)
	}
}

// A lease is one call's part of a room, until its answer is written.
type lease struct {
	room  *semaphore.Weighted
	taken int64
}

// take reports whether there was room for more, which there is for none or less.
func (l *lease) take(more int64) bool {
	more = max(more, 0)
	if !l.room.TryAcquire(more) {
		return false
	}
	l.taken += more
	return true
}

func (l *lease) end() { l.room.Release(l.taken) }

// callRows are a call's leases: for the bytes of its request, the rows of its lists, and the rows of its request.
type callRows struct{ request, listed, decoded lease }

// fitRequest takes room for a request that has come to so many bytes.
func (c *callRows) fitRequest(size int64) error {
	if !c.request.take(min(size, maxRequest) - smallRequest - c.request.taken) {
		return noRoom("large requests")
	}
	return nil
}

type rowsKey struct{}

func rowsOf(ctx context.Context) *callRows { return ctx.Value(rowsKey{}).(*callRows) }

// listLimit returns how long each of a call's lists may be, and takes the room for them.
func listLimit(ctx context.Context, asked uint32, lists int64) (int, error) {
	if asked > maxListed {
		return 0, refuse(badField, "limit must be at most %d.", maxListed)
	}
	if !rowsOf(ctx).listed.take(lists * (int64(asked) - pageSize)) {
		return 0, noRoom("long lists")
	}
	return int(cmp.Or(asked, pageSize)), nil
}

// A countedBody takes room as it is read.
type countedBody struct {
	io.ReadCloser
	rows *callRows
	read int64
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read += int64(n)
	if err := b.rows.fitRequest(b.read); err != nil {
		return 0, err
	}
	return n, err
}

// An inflater unpacks only a few requests at once, since nobody knows their size until the codec takes room for it.
// A request waits here only after it has been read whole.
type inflater struct {
	connect.Compressor
	busy chan struct{}
}

func newInflater() inflater {
	return inflater{Compressor: connectgzip.New(), busy: make(chan struct{}, maxInflating)}
}

// Decompress implements connect.Compressor.
func (i inflater) Decompress(src io.Reader) (io.ReadCloser, error) {
	i.busy <- struct{}{}
	plain, err := i.Compressor.Decompress(src)
	if err != nil {
		<-i.busy
		return nil, err
	}
	return inflating{ReadCloser: plain, busy: i.busy}, nil
}

type inflating struct {
	io.ReadCloser
	busy <-chan struct{}
}

func (i inflating) Close() error {
	<-i.busy
	return i.ReadCloser.Close()
}
