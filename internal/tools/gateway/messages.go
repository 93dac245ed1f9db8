package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/internal/tools/iso20022"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

const (
	// maxMessages is how many may come in one call, within maxRequest.
	maxMessages = 1000
	// answersAtOnce is how many of their answers may wait for the network or the disk together.
	answersAtOnce = 32
)

// A message is one of ISO 20022 in a call, on its way to its answer.
type message struct {
	text    []byte
	charset string
	read    iso20022.Instruction
	// err is an [*iso20022.Refusal], or says why it has no answer.
	err error
	// first is the entry that its reference had before, if any.
	first       *store.Entry
	instruction *gw.Instruction
	order       *order

	status int
	answer bytes.Buffer
}

// key names it among the refusals.
func (m *message) key() []byte { return append([]byte("message "), m.read.Fingerprint...) }

// takeMessages carries out one message, or the parts of a multipart body. It writes their answers, and returns the HTTP status to go with them.
func (g *Gateway) takeMessages(ctx context.Context, w *xmlReply, r *http.Request) (int, error) {
	query, err := parameters(r, "tolerance")
	if err != nil {
		return 0, err
	}
	if query.Has("tolerance") && query.Get("tolerance") == "" {
		return 0, refuse(badField, "tolerance must be an amount.")
	}
	messages, several, err := messagesIn(r)
	if err != nil {
		return 0, err
	}
	if err := g.carryOutMessages(ctx, messages, query.Get("tolerance")); err != nil {
		return 0, err
	}
	if m := messages[0]; !several {
		w.Buffer = m.answer
		return m.status, m.err
	}
	parts := multipart.NewWriter(w)
	w.contentType = "multipart/mixed; boundary=" + parts.Boundary()
	for _, m := range messages {
		kind := "application/xml"
		if m.err != nil {
			kind = "text/plain; charset=utf-8"
			m.status = http.StatusBadRequest
			if connect.CodeOf(coded(m.err)) == connect.CodeUnavailable {
				m.status = http.StatusServiceUnavailable
			}
			m.answer = *bytes.NewBufferString(coded(m.err).Error())
		}
		// Writing to a buffer cannot fail.
		part, _ := parts.CreatePart(textproto.MIMEHeader{"Content-Type": {kind}, "Korvane-Status": {strconv.Itoa(m.status)}})
		_, _ = m.answer.WriteTo(part)
	}
	return http.StatusOK, parts.Close()
}

// messagesIn reads the body of a request, and reports whether it has parts.
func messagesIn(r *http.Request) (messages []*message, several bool, _ error) {
	kind, options, err := mime.ParseMediaType(cmp.Or(r.Header.Get("Content-Type"), "application/xml"))
	if err != nil {
		return nil, false, refuse(badField, "Content-Type cannot be read: %v.", err)
	}
	if !strings.HasPrefix(kind, "multipart/") {
		text, err := io.ReadAll(io.LimitReader(r.Body, iso20022.MaxSize+1))
		return []*message{{text: text, charset: options["charset"]}}, false, err
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, maxRequest+1))
	if err != nil {
		return nil, true, err
	}
	if len(body) > maxRequest {
		return nil, true, refuse(protocol.TooLarge, "A call has at most %d bytes.", maxRequest)
	}
	for parts := multipart.NewReader(bytes.NewReader(body), options["boundary"]); len(messages) <= maxMessages; {
		m := new(message)
		part, err := parts.NextPart()
		if err == io.EOF && messages != nil { //nolint:errorlint // One that is wrapped says that the body is cut short.
			return messages, true, nil
		}
		if err == nil {
			m.text, err = io.ReadAll(part)
		}
		if err == nil {
			_, options, err = mime.ParseMediaType(cmp.Or(part.Header.Get("Content-Type"), "application/xml"))
		}
		if err != nil {
			return nil, true, refuse(badField, "Part %d of the body cannot be read: %.100v.", len(messages)+1, err)
		}
		m.charset = options["charset"]
		messages = append(messages, m)
	}
	return nil, true, refuse(protocol.TooLarge, "A call has at most %d messages.", maxMessages)
}

// carryOutMessages gives each message its answer, or its error.
func (g *Gateway) carryOutMessages(ctx context.Context, messages []*message, tolerance string) error {
	_ = g.catchUp(ctx) // Another host may have refused one of them. If the council is away, nothing is answered.
	s, directory, err := g.statement(ctx)
	if err != nil {
		return err
	}
	s.Network = g.readMessages(ctx, messages, directory)
	if _, err := store.View(ctx, g.store, func(tx *store.Tx) struct{} {
		for _, m := range messages {
			g.recall(tx, m)
		}
		return struct{}{}
	}); err != nil {
		return err
	}

	good := slices.DeleteFunc(slices.Clone(messages), func(m *message) bool { return m.err != nil })
	if len(good) > 0 {
		var instructions []*gw.Instruction
		var sources []string
		for _, m := range good {
			m.instruction = g.instructionIn(s.Network, m, tolerance)
			instructions = append(instructions, m.instruction)
			sources = append(sources, fmt.Sprintf("%s\nOnly noted: %s", bytes.TrimSpace(textfile.Decode(m.text)), strings.Join(m.read.Noted, " ")))
		}
		orders, err := g.instruct(ctx, instructions, sources)
		if err != nil {
			return err
		}
		for i, m := range good {
			m.order = orders[i]
		}
	}

	var answers errgroup.Group
	answers.SetLimit(answersAtOnce)
	for _, m := range messages {
		answers.Go(func() error {
			a, own := g.as(m.instruction.GetAccount()), addressed(s, &m.read)
			own.Source = a.firm
			m.status, m.err = a.answerMessage(ctx, m, own)
			return nil
		})
	}
	return answers.Wait()
}

// addressed returns a statement whose messages go to the branch that asked, with a header if it sent one.
func addressed(s *statement.Statement, read *iso20022.Instruction) *statement.Statement {
	own := *s
	for name, bic := range read.BICs {
		if s.BICs[name] != bic {
			own.BICs = maps.Clone(s.BICs)
			maps.Copy(own.BICs, read.BICs)
			break
		}
	}
	if read.MessageID != "" {
		own.Header = &statement.Header{ID: rand.Text(), Created: time.Now()}
	}
	return &own
}

// readMessages returns the configuration version by which it has read them last.
func (g *Gateway) readMessages(ctx context.Context, messages []*message, directory iso20022.Directory) *protocol.Network {
	reader := iso20022.Reader{Network: g.client.Network(), Member: g.firm.Name(), Directory: directory}
	var refreshed bool
	var stale error
	for _, m := range messages {
		reader.Charset = m.charset
		m.read, m.err = reader.Read(m.text)
		// It may name a member or a security that is new.
		fault, ok := errors.AsType[*iso20022.Refusal](m.err)
		doubted := ok && fault.Path != ""
		closed := m.err == nil && reader.Network.ClosedDateIn(&m.read.Side.Timing) != 0 // The day may have been opened again.
		if (doubted || closed) && !refreshed {
			refreshed = true
			stale = g.client.Refresh(ctx)
			reader.Network = g.client.Network()
			m.read, m.err = reader.Read(m.text)
		}
		if doubted && stale != nil {
			m.err = fmt.Errorf("%s, unless an amendment has changed that: %w", fault.Error(), stale)
		}
		if m.err == nil {
			m.read, m.err = g.asFirstRead(ctx, reader, m.text, m.read)
		}
	}
	return reader.Network
}

// recall looks a sese.023 up in the folder, and refuses a new one that was refused before or is too old.
func (g *Gateway) recall(tx *store.Tx, m *message) {
	if m.err != nil || m.read.Change.Kind != "" {
		return
	}
	m.first = tx.Entry(m.read.Reference())
	if m.first == nil {
		m.err = cmp.Or(refusedBefore(tx, m.key(), m.read.Reference()), g.checkDates(&m.read.Side))
	}
}

func (g *Gateway) instructionIn(net *protocol.Network, m *message, tolerance string) *gw.Instruction {
	in := &gw.Instruction{Reference: m.read.Reference(), Account: m.read.Account}
	switch change, target := m.read.Change, (&gw.Target{Reference: m.read.Change.Target}); {
	case change.Kind == iso20022.CancellationRequest:
		in.Kind = &gw.Instruction_Cancel{Cancel: target}
	case change.Kind == iso20022.ModificationRequest && change.Hold:
		in.Kind = &gw.Instruction_Hold{Hold: target}
	case change.Kind == iso20022.ModificationRequest:
		in.Kind = &gw.Instruction_Release{Release: target}
	default:
		side := &m.read.Side
		t := tradeOf(net, side.Identity, side.Terms)
		t.Hold = side.Side.Hold
		if side.Side.From == protocol.BuyerParty && side.Kind.HasCash() {
			t.Tolerance = tolerance
			if tolerance == "" {
				g.giveDefaultTolerance(t, side.Cash, m.first)
			}
		}
		in.Kind = &gw.Instruction_Side{Side: t}
	}
	return in
}

// answerMessage writes a message's answer, and returns the HTTP status to go with it.
func (g *Gateway) answerMessage(ctx context.Context, m *message, s *statement.Statement) (int, error) {
	w := &m.answer
	fault, isRefused := errors.AsType[*iso20022.Refusal](m.err)
	switch {
	case isRefused && m.read.Change.Kind != "":
		g.store.Later(ctx, func(tx *store.Tx) { tx.Log(callerOf(ctx).Name, store.TurnedAway, "", fault.Error()) })
		return http.StatusUnprocessableEntity, s.AdviseChange(w, &m.read, statement.Rejected, fault.Code, fault.Error())
	case isRefused:
		return http.StatusUnprocessableEntity, g.refuseMessage(ctx, w, s, m.key(), fault)
	case m.err != nil:
		return 0, m.err
	case m.read.Change.Kind != "":
		return adviseChange(w, s, &m.read, m.order.result)
	case m.order.result.Outcome != saved:
		return adviseUnsaved(w, s, g.finalIfStale(m.instruction.GetSide(), m.order.result))
	}
	if side, now, told := g.justSaved(m.order); told {
		return http.StatusOK, s.AdviseSide(w, side, now)
	}

	found, record, err := g.find(ctx, target{own: m.read.Reference()})
	switch {
	case err != nil:
		return 0, err
	case record.Result.Outcome != saved:
		return adviseUnsaved(w, s, record.Result)
	case found.forgotten():
		return 0, check(protocol.Forgotten)
	}
	// The answer to an instruction is always a sese.024, and one message speaks for all the parts of a shaped trade.
	o, parts := g.outcomeOf(found), found.trade.Parts
	if parts != nil && !slices.ContainsFunc(parts, func(p client.PartStatus) bool { return p.State != client.Rejected }) {
		o.Status = parts[len(parts)-1].Status
		if found.trade.IsRepo() {
			o.Status = parts[0].Status // That says why.
		}
	}
	if o.State == client.Rejected {
		return http.StatusOK, s.AdviseOutcome(w, o, time.Time{})
	}
	return http.StatusOK, s.AdviseSide(w, found.side, found.standing())
}

// justSaved returns how a side stands that this call has been the first to send, if the network's answer tells that. No read is then needed.
func (g *Gateway) justSaved(o *order) (side client.SideStatus, now client.Status, told bool) {
	a := o.answer
	if !o.fresh || o.amended || a == (protocol.Answer{}) || o.result.Reason != string(a.Reason) {
		return side, now, false
	}
	side = client.SideStatus{SideID: o.row.SideID(), State: client.Unmatched, Terms: o.row.Terms, Differs: a.Differs}
	if a.Reason == protocol.Unmatched {
		if o.entry.Hold {
			now.OnHoldBy = side.From
		}
		return side, now, true
	}
	side.State = client.Matched
	side.Match = a.Match
	side.Trade = o.row.Trade(a.Match).Identity
	// A hold's code says whether the counterparty holds it too. And a trade of an earlier cycle was made by another desk, and may have ended.
	return side, now, a.Reason == protocol.OK && !o.entry.Hold && a.Cycle > g.client.Network().Due(g.now())
}

// adviseChange writes the answer to a sese.020 or a sese.030.
func adviseChange(w io.Writer, s *statement.Statement, in *iso20022.Instruction, r *gw.Result) (int, error) {
	status, standing := http.StatusOK, statement.Done
	code := ""
	switch reason := protocol.Reason(r.Reason); {
	case reason == alreadyEnded && r.Outcome == saved:
		standing = statement.TooLate
	case reason == alreadyEnded:
		status = http.StatusUnprocessableEntity
		standing = statement.TooLate
	case r.Outcome == saved && reason == protocol.CancellationRequested:
		standing = statement.AwaitsCounterparty
	case r.Outcome == saved, r.Outcome == noted:
	case r.Outcome == forgotten:
		return 0, check(protocol.Forgotten)
	case r.Outcome == refused, r.Outcome == declined, r.Outcome == cancelled:
		status = http.StatusUnprocessableEntity
		standing = statement.Rejected
		if reason == referenceReused {
			code = duplicateCode
		}
	default:
		status = cmp.Or(map[string]int{store.Closed: http.StatusConflict, store.AwaitingApproval: http.StatusAccepted}[r.Outcome], http.StatusServiceUnavailable)
		standing = statement.Undecided
	}
	return status, s.AdviseChange(w, in, standing, code, clauses(r.Outcome, r.Reason, r.Advice))
}
