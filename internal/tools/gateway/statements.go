package gateway

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

const (
	maxStatement = 64 << 20
	// statementsPath is where a statement of any length is downloaded.
	statementsPath = "/statements/"
	// downloadBuffer is how much of one is made before any is sent. Until then an error can still be told.
	downloadBuffer = 256 << 10
)

// GetStatement implements the API.
func (g *Gateway) GetStatement(ctx context.Context, request *gw.GetStatementRequest) (*gw.GetStatementResponse, error) {
	f := g.form()
	f.require(slices.Contains(statement.Formats, request.Format), "format", "must be one of "+strings.Join(statement.Formats, ", "))
	s, err := g.statementOf(ctx, f, request.GetDay(), request.GetCycle())
	if err != nil {
		return nil, err
	}
	response := &gw.GetStatementResponse{Files: map[string]string{}, Interim: s.Interim}
	text := &boundedText{left: maxStatement}
	s.Sink = func(name string, write func(io.Writer) error) error {
		text.Reset()
		err := write(text)
		response.Files[name] = text.String()
		return err
	}
	err = s.Write(ctx, request.Format)
	if text.left < 0 {
		return nil, refuse(protocol.TooLarge, "The statement is over 64 MiB. Download it with GET %sFILE, which has no limit.", statementsPath)
	} else if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("if the statement is long, download it with GET %sFILE: %w", statementsPath, err)
	}
	return response, err
}

// A boundedText fails once more than so many bytes have been written to it, however often it is reset.
type boundedText struct {
	text strings.Builder
	left int
}

func (b *boundedText) Reset()         { b.text.Reset() }
func (b *boundedText) String() string { return b.text.String() }

func (b *boundedText) Write(p []byte) (int, error) {
	b.left -= len(p)
	if b.left < 0 {
		return 0, io.ErrShortWrite
	}
	return b.text.Write(p)
}

// statementOf returns the statement of a day, or else of a cycle, unless the form has a fault.
func (g *Gateway) statementOf(ctx context.Context, f *form, dayText string, cycle uint64) (*statement.Statement, error) {
	day := f.date("day", dayText)
	f.require((day != 0) != (cycle != 0), "A statement", "needs a day or a cycle")
	f.require(!g.isVenue(), "A venue", "has no accounts, and so no statement")
	if f.err != nil {
		return nil, f.err
	}
	period, err := g.period(ctx, day, cycle)
	if err != nil {
		return nil, err
	}
	s, _, err := g.statement(ctx)
	s.Period = period
	s.Name = g.nameOutcomes
	return s, err
}

// downloads has the format of each file that can be downloaded. One with many messages is a tar archive.
var downloads = map[string]string{
	"outcomes.csv": "outcomes.csv", "accounts.csv": "accounts.csv", "camt.053.xml": "camt.053", "semt.002.xml": "semt.002",
	"sese.024.tar": "sese.024", "sese.025.tar": "sese.025", "secl.010.tar": "secl.010",
}

var contentTypes = map[string]string{".csv": "text/csv; charset=utf-8", ".xml": "application/xml", ".tar": "application/x-tar"}

// download sends one file of a statement as it is made. It has no time limit while the network answers and the caller reads.
// If it fails midway it breaks the stream, so that no client takes a part for the whole.
func (g *Gateway) download(w http.ResponseWriter, r *http.Request) {
	file := r.PathValue("file")
	var s *statement.Statement
	_, err := g.call(r.Context(), Read, nil, func(ctx context.Context) (err error) {
		s, err = g.askedFor(ctx, file, r)
		return err
	})
	if err != nil {
		_ = errorWriter.Write(w, r, err) // It fails only if the caller has gone.
		return
	}

	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	out := &download{to: w, stalled: time.AfterFunc(g.timeout, cancel), patience: g.timeout, recheck: func() error { return g.callers.check(callerOf(ctx)) }}
	defer out.stalled.Stop()
	out.begin = func() {
		w.Header().Set("Content-Type", contentTypes[path.Ext(file)])
		w.Header().Set("Korvane-Cycles", fmt.Sprintf("%d-%d", s.First, s.Last))
		w.Header().Set("Korvane-Interim", strconv.FormatBool(s.Interim))
	}
	// These fail only on a closed connection.
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{})
	_ = http.NewResponseController(w).SetWriteDeadline(time.Time{})
	ctx = client.WithProgress(g.withPoints(ctx), func() { out.stalled.Reset(g.timeout) })
	err = writeDownload(ctx, s, file, out)
	switch {
	case err == nil:
	case out.begin == nil:
		g.log.Warn("a statement was broken off", "file", file, "error", err)
		panic(http.ErrAbortHandler)
	default:
		_ = errorWriter.Write(w, r, coded(err)) // As above.
	}
}

// askedFor reads the request for a download.
func (g *Gateway) askedFor(ctx context.Context, file string, r *http.Request) (*statement.Statement, error) {
	if !r.ProtoAtLeast(1, 1) {
		return nil, refuse(badField, "A download needs HTTP/1.1 or later, also from a proxy, since HTTP/1.0 cannot tell that it was broken off.")
	}
	query, err := parameters(r, "day", "cycle", "exceptions", "from", "account")
	from, badCursor := cursorIn[client.Cursor]("from", query.Get("from"))
	if err := cmp.Or(err, badCursor); err != nil {
		return nil, err
	}
	g, err = g.named(ctx, query.Get("account"))
	if err != nil {
		return nil, err
	}
	f := g.form()
	cycle, _ := strconv.ParseUint(query.Get("cycle"), 10, 63) // What is no number gives 0.
	exceptions, notBoolean := strconv.ParseBool(cmp.Or(query.Get("exceptions"), strconv.FormatBool(query.Has("exceptions"))))
	f.require(downloads[file] != "", "The file", "must be one of "+strings.Join(slices.Sorted(maps.Keys(downloads)), ", "))
	f.require(cycle != 0 || !query.Has("cycle"), "cycle", "must be the number of a cycle")
	f.require(notBoolean == nil && (!exceptions || file == "outcomes.csv" || file == "sese.025.tar"), "exceptions", "must be true or false, and is only for outcomes.csv and sese.025.tar")
	f.require(from == client.Cursor{} || file == "outcomes.csv", "from", "is only for outcomes.csv")
	s, err := g.statementOf(ctx, f, query.Get("day"), cycle)
	if err != nil {
		return nil, err
	}
	if from != (client.Cursor{}) && (from.Cycle < s.First || from.Cycle > s.Last) {
		return nil, refuse(badField, "from must be the next of a row in the same statement.")
	}
	s.From = from
	s.ExceptionsOnly = exceptions
	return s, nil
}

func writeDownload(ctx context.Context, s *statement.Statement, file string, to io.Writer) error {
	out := bufio.NewWriterSize(to, downloadBuffer)
	s.Sink = func(_ string, write func(io.Writer) error) error { return write(out) }
	finish := out.Flush
	if path.Ext(file) == ".tar" {
		archive, began := tar.NewWriter(out), time.Now().Truncate(time.Second)
		var message bytes.Buffer
		s.Sink = func(name string, write func(io.Writer) error) error {
			message.Reset()
			if err := write(&message); err != nil {
				return err
			}
			if err := archive.WriteHeader(&tar.Header{Name: name, Size: int64(message.Len()), Mode: 0o600, ModTime: began}); err != nil {
				return err
			}
			_, err := message.WriteTo(archive)
			return err
		}
		finish = func() error { return errors.Join(archive.Close(), out.Flush()) }
	}
	if err := s.Write(ctx, downloads[file]); err != nil {
		return err
	}
	return finish()
}

// A download is a response that may take any time, but no long pause.
type download struct {
	to http.ResponseWriter
	// begin sets the headers. It is nil once that is done.
	begin    func()
	stalled  *time.Timer
	patience time.Duration
	// recheck fails once the caller has lost its token.
	recheck func() error
}

func (d *download) Write(p []byte) (int, error) {
	if err := d.recheck(); err != nil {
		return 0, err
	}
	if d.begin != nil {
		d.begin()
		d.begin = nil
	}
	d.stalled.Reset(transferTime + d.patience)
	defer d.stalled.Reset(d.patience)
	stream := http.NewResponseController(d.to)
	_ = stream.SetWriteDeadline(time.Now().Add(transferTime)) // The write fails too if this does.
	defer stream.SetWriteDeadline(time.Time{})                //nolint:errcheck // So does the next.
	return d.to.Write(p)
}

// period returns the settled cycles of a day, or else one cycle.
func (g *Gateway) period(ctx context.Context, day protocol.Date, cycle uint64) (statement.Period, error) {
	period := statement.Period{First: cycle, Last: cycle}
	committed, err := g.client.LastCommitted(ctx)
	if err == nil {
		err = g.client.Refresh(ctx) // It comes second, so that no amendment of a committed cycle is missed.
	}
	if err != nil {
		return period, err
	}
	net := g.client.Network()
	ok := cycle <= max(committed, net.Due(time.Now()))
	if day != 0 {
		period, ok = statement.Day(net, day, committed)
	}
	if day != 0 && ok {
		early, err := period.MayMove(ctx, g.firm, net, committed, time.Now())
		if err != nil {
			return period, err
		}
		if early {
			return period, refuse(notSettled, "A cycle was cut before its time, so cycles may yet move between days. Ask by cycle, or later.")
		}
	}
	if !ok {
		return period, refuse(notSettled, "Nothing of that has settled. The last cycle that has is %d.", committed)
	}
	return period, nil
}
