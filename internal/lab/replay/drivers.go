package replay

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// Drivers say how a replay on a running cluster is shared between hosts. Driver 0 keeps the time, reads positions, and
// asks the council about its cycles.
//
// If the workload is divided, each driver has one share of it, plays all of that, and writes that share of the record.
// Otherwise each has the whole workload and plays a share of its trades. Driver 0 then also funds the accounts, plays
// the events, and writes the one record.
type Drivers struct {
	// Count is how many drivers there are, and Number which of them this is, from 0.
	Count, Number int
	// First is the host and port of driver 0, which listens on that port.
	First string
}

const (
	// joinTimeout is how long drivers wait for each other at the start. Loading a large workload takes minutes.
	joinTimeout = 15 * time.Minute
	// clockSamples is how often a driver asks for the first one's time. It keeps the quickest answer.
	clockSamples = 16
	// pageRows is how many rows go in one message.
	pageRows = 1 << 16
)

// The messages between drivers, in the order in which they are sent. They carry times and parts of the record,
// and nothing that tells a driver what to do.
type (
	hello struct {
		Count, Number int
		Workload      [sha256.Size]byte
		ShapeAbove    uint64
		Venues        float64
		OneSided      float64
	}
	welcome struct {
		TradeDate protocol.Date
		Problem   string
	}
	// unused says that the first driver found the cluster's accounts empty, so that shares may now be funded.
	unused struct{ Members int }
	// ready is sent by a driver that could begin. The first answers with a start, and so clockSamples times.
	ready struct {
		Sample int
		Opened [len(protocol.Groups)]uint64
	}
	start struct {
		CyclesBefore uint64
		NowMs        float64
	}
	// A page has what came of the next rows of a driver's share. The last has no rows, and the rest of its account.
	page struct {
		Rows      []row
		Reasons   map[int32]string
		Parts     map[int32][]workload.Part
		LateMs    []float64
		LastCycle int64
		Failure   string
	}
	// receipt tells a driver that its pages have arrived.
	receipt struct{ Rows int }
	// A timeline is what every share of a divided record says of the cycles.
	timeline struct {
		Attempts    []workload.Attempt
		BoundCycles []workload.BoundCycle
	}
)

// A link joins the first driver and another, whose number it has.
type link struct {
	net.Conn
	number int
	in     *gob.Decoder
	out    *gob.Encoder
}

func newLink(conn net.Conn) *link {
	return &link{Conn: conn, in: gob.NewDecoder(conn), out: gob.NewEncoder(conn)}
}

// send and receive close the link if the context ends first.
func (l *link) send(ctx context.Context, message any) error {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	return l.out.Encode(message)
}

func (l *link) receive(ctx context.Context, message any) error {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	return l.in.Decode(message)
}

// ask sends one message and receives another.
func (l *link) ask(ctx context.Context, question, answer any) error {
	if err := l.send(ctx, question); err != nil {
		return err
	}
	return l.receive(ctx, answer)
}

func (d Drivers) check() error {
	if d.Number < 0 || d.Number >= max(d.Count, 1) {
		return fmt.Errorf("there is no driver %d among %d, as they are numbered from 0", d.Number, max(d.Count, 1))
	}
	if _, _, err := net.SplitHostPort(d.First); d.Count > 1 && err != nil {
		return fmt.Errorf("several drivers need the host and port of the first: %w", err)
	}
	return nil
}

// shares deals the indexes of the trades to the drivers. All rows with one trade id go to the same driver, so that
// a retry or a conflict is sent in its turn.
func shares(w *workload.Workload, drivers int) [][]int32 {
	all := make([][]int32, drivers)
	for d := range all {
		all[d] = make([]int32, 0, len(w.Trades)/drivers+len(w.Trades)/100)
	}
	var id []byte
	for i := range w.Trades {
		id = append(id[:0], w.TradeID(w.Trades[i].ID)...)
		d := workload.ShareOf(id, drivers)
		all[d] = append(all[d], int32(i))
	}
	return all
}

// ownRows returns the indexes of the trades that a driver plays.
func ownRows(w *workload.Workload, d Drivers) []int32 {
	if w.Share.Divided() {
		return shares(w, 1)[0]
	}
	return shares(w, max(d.Count, 1))[d.Number]
}

// commonDigest returns a hash of what all the drivers of a workload must have alike.
func commonDigest(w *workload.Workload) ([sha256.Size]byte, error) {
	if !w.Share.Divided() {
		return w.Digest()
	}
	spec := w.Spec
	spec.Share.Number = 0
	return workload.New(spec).Digest()
}

// linkKey returns the key by which drivers know each other. Only who holds an issuer's key can derive it.
func (r *replay) linkKey() (ed25519.PrivateKey, [32]byte, error) {
	secret, err := r.issuerKeys[protocol.TitleNet].Sign(sha256.Sum256(append([]byte("korvane replay drivers"), r.Network.ID[:]...)))
	seed := sha256.Sum256(secret[:])
	key := ed25519.NewKeyFromSeed(seed[:])
	return key, [32]byte(key.Public().(ed25519.PublicKey)), err
}

// join links the drivers, and makes sure that they have one workload and one trade date.
func (r *replay) join(ctx context.Context) error {
	if r.Drivers.Count < 2 {
		return nil
	}
	s := &step{name: "Joining drivers", total: r.Drivers.Count - 1, timeout: joinTimeout}
	if r.Drivers.Number > 0 {
		s.total = 1
	}
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		digest, errDigest := commonDigest(r.w)
		key, public, errKey := r.linkKey()
		if err := errors.Join(errDigest, errKey); err != nil {
			return err
		}
		own := hello{Count: r.Drivers.Count, Number: r.Drivers.Number, Workload: digest, ShapeAbove: r.ShapeAbove, Venues: r.Venues, OneSided: r.OneSided}
		if own.Number == 0 {
			return r.admit(ctx, s, own, tlspin.MutualServer(key, func(k [32]byte) bool { return k == public }))
		}
		return r.report(ctx, s, own, tlspin.MutualClient(key, public))
	})
}

// admit waits for all the other drivers.
func (r *replay) admit(ctx context.Context, s *step, own hello, config *tls.Config) error {
	_, port, _ := net.SplitHostPort(r.Drivers.First)
	listener, err := tls.Listen("tcp", ":"+port, config)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for len(r.links) < s.total {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		l := newLink(conn)
		theirs := hello{}
		answer := welcome{TradeDate: r.tradeDate}
		brief, cancel := context.WithTimeout(ctx, 5*nodeLimit)
		err = l.receive(brief, &theirs)
		cancel()
		if err != nil {
			l.Close() // It is a stranger, or a driver that will call again.
			continue
		}
		l.number = theirs.Number
		switch {
		case theirs.Workload != own.Workload:
			answer.Problem = fmt.Sprintf("driver %d has another workload than driver 0", l.number)
		case theirs.ShapeAbove != own.ShapeAbove:
			answer.Problem = fmt.Sprintf("driver %d shapes other rows than driver 0", l.number)
		case theirs.Venues != own.Venues:
			answer.Problem = fmt.Sprintf("driver %d sends other rows through venues than driver 0", l.number)
		case theirs.OneSided != own.OneSided:
			answer.Problem = fmt.Sprintf("driver %d sends other rows as sides than driver 0", l.number)
		case theirs.Count != own.Count:
			answer.Problem = fmt.Sprintf("driver %d counts %d drivers, and driver 0 counts %d", l.number, theirs.Count, own.Count)
		case slices.ContainsFunc(r.links, func(other *link) bool { return other.number == l.number }):
			answer.Problem = fmt.Sprintf("two drivers have the number %d", l.number)
		}
		r.links = append(r.links, l)
		if err := l.send(ctx, answer); err != nil {
			return err
		} else if answer.Problem != "" {
			return errors.New(answer.Problem)
		}
		s.done.Add(1)
	}
	return nil
}

// report calls the first driver until it answers.
func (r *replay) report(ctx context.Context, s *step, own hello, config *tls.Config) error {
	var answer welcome
	return until(ctx, func() (bool, error) {
		conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", r.Drivers.First)
		if errors.Is(err, tlspin.ErrWrongKey) {
			return false, fmt.Errorf("%s is no driver of this cluster", r.Drivers.First)
		} else if err != nil {
			return false, nil
		}
		l := newLink(conn)
		if l.ask(ctx, own, &answer) != nil {
			l.Close()
			return false, nil
		}
		r.links = []*link{l}
		r.tradeDate = answer.TradeDate
		if answer.Problem != "" {
			return false, errors.New(answer.Problem)
		}
		s.done.Add(1)
		return true, nil
	})
}

// agreeUnused keeps the other drivers from funding accounts until the first has seen that they are all empty.
func (r *replay) agreeUnused(ctx context.Context) error {
	if r.first() {
		return r.onEachLink(ctx, func(ctx context.Context, l *link) error { return l.send(ctx, unused{Members: len(r.members)}) })
	}
	s := &step{name: "Waiting for driver 0", total: 1, timeout: joinTimeout}
	return s.run(ctx, r.Progress, func(ctx context.Context) error { return r.links[0].receive(ctx, new(unused)) })
}

// awaitReady waits until another driver could begin, and notes by when the accounts of its share were open.
func (r *replay) awaitReady(ctx context.Context, l *link) error {
	var theirs ready
	err := l.receive(ctx, &theirs)
	r.mu.Lock()
	defer r.mu.Unlock()
	for ledger, version := range theirs.Opened {
		r.opened[ledger] = max(r.opened[ledger], version)
	}
	return err
}

// startTogether waits until every driver is ready, and gives them all the first one's clock.
func (r *replay) startTogether(ctx context.Context) error {
	s := &step{name: "Waiting for drivers", total: len(r.links), timeout: joinTimeout}
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		if r.Drivers.Number > 0 {
			defer s.done.Add(1)
			return r.learnClock(ctx, r.links[0])
		}
		if err := r.onEachLink(ctx, r.awaitReady); err != nil {
			return err
		}
		r.setClock(2 * time.Second)
		return r.onEachLink(ctx, func(ctx context.Context, l *link) error {
			for range clockSamples - 1 {
				if err := l.ask(ctx, start{CyclesBefore: r.CyclesBefore, NowMs: r.clock.now()}, new(ready)); err != nil {
					return err
				}
			}
			s.done.Add(1)
			return l.send(ctx, start{CyclesBefore: r.CyclesBefore, NowMs: r.clock.now()})
		})
	})
}

// learnClock sets this driver's clock by the first one's, to within half a round trip, so that the record has one time.
func (r *replay) learnClock(ctx context.Context, l *link) error {
	quickest := time.Duration(math.MaxInt64)
	for sample := range clockSamples {
		var answer start
		asked := time.Now()
		if err := l.ask(ctx, ready{Sample: sample, Opened: r.opened}, &answer); err != nil {
			return fmt.Errorf("driver 0: %w", err)
		}
		if took := time.Since(asked); took < quickest {
			quickest = took
			r.CyclesBefore = answer.CyclesBefore
			r.clock = clock{zero: clock{zero: asked.Add(took / 2)}.at(-answer.NowMs)}
		}
	}
	return nil
}

// onEachLink lets the work on one link go on when that on another fails.
func (r *replay) onEachLink(ctx context.Context, work func(context.Context, *link) error) error {
	var all errgroup.Group
	for _, l := range r.links {
		all.Go(func() error {
			if err := work(ctx, l); err != nil {
				return fmt.Errorf("driver %d: %w", l.number, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// handOver sends the first driver this one's part of the record, and the failure that cut it short, if any.
// A driver that keeps a record of its own sends no rows.
func (r *replay) handOver(ctx context.Context, failure error) error {
	rows := r.share
	if r.keepsRecord() {
		rows = nil
	}
	s, l := r.step("Handing over", len(rows)), r.links[0]
	s.quietUntil = time.Now().Add(r.longestWait())
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		for indexes := range slices.Chunk(rows, pageRows) {
			p := page{Rows: make([]row, len(indexes)), Reasons: map[int32]string{}, Parts: map[int32][]workload.Part{}}
			for j, i := range indexes {
				p.Rows[j] = r.rows[i]
				if r.reasons[i] != "" {
					p.Reasons[i] = r.reasons[i]
				}
				if r.parts[i] != nil {
					p.Parts[i] = r.parts[i]
				}
			}
			if err := l.send(ctx, p); err != nil {
				return err
			}
			s.done.Add(int64(len(indexes)))
		}
		last := page{LateMs: r.lateMs, LastCycle: r.lastCycleOfRows()}
		if failure != nil {
			last.Failure = failure.Error()
		}
		return l.ask(ctx, last, new(receipt))
	})
}

// longestWait bounds how long one driver may be busy after another has finished, while it carries its last rows
// through their cycles and reads their outcomes. A driver that is stuck gives up by itself well before that.
func (r *replay) longestWait() time.Duration {
	return time.Duration(r.w.CarryCycles+2)*r.timeout + joinTimeout
}

// gather takes in the other drivers' parts of the record.
func (r *replay) gather(ctx context.Context) error {
	if len(r.links) == 0 {
		return nil
	}
	all, s := make([][]int32, r.Drivers.Count), r.step("Gathering", len(r.rows)-len(r.share))
	if !r.w.Share.Divided() {
		all = shares(r.w, r.Drivers.Count)
	}
	if r.timeout > salvageTimeout {
		s.quietUntil = time.Now().Add(r.longestWait())
	}
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		return r.onEachLink(ctx, func(ctx context.Context, l *link) error {
			for left := all[l.number]; ; {
				var p page
				if err := l.receive(ctx, &p); err != nil {
					return err
				} else if len(p.Rows) > len(left) {
					return errors.New("it sent more rows than its share")
				}
				r.mu.Lock()
				for j, row := range p.Rows {
					r.rows[left[j]] = row
					if p.Reasons[left[j]] != "" {
						r.reasons[left[j]] = p.Reasons[left[j]]
					}
					if p.Parts[left[j]] != nil {
						r.parts[left[j]] = p.Parts[left[j]]
					}
				}
				r.lateMs = append(r.lateMs, p.LateMs...)
				r.lastNamed = max(r.lastNamed, p.LastCycle)
				left = left[len(p.Rows):]
				r.mu.Unlock()
				s.done.Add(int64(len(p.Rows)))
				if len(p.Rows) > 0 {
					continue
				}
				err := l.send(ctx, receipt{Rows: len(all[l.number]) - len(left)})
				if p.Failure != "" {
					return errors.New(p.Failure)
				}
				return err
			}
		})
	})
}

// lastCycleOfRows returns the last cycle in which one of this driver's rows or their parts ended.
func (r *replay) lastCycleOfRows() (last int64) {
	for i := range r.rows {
		last = max(last, int64(r.rows[i].Cycle))
	}
	for _, parts := range r.parts {
		for _, part := range parts {
			last = max(last, part.Cycle)
		}
	}
	return last
}

// tellCycles gives the drivers of the other shares the first one's account of the cycles. A check needs that beside each share's rows.
func (r *replay) tellCycles(ctx context.Context, rec *workload.Record) error {
	if !r.w.Share.Divided() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	return r.onEachLink(ctx, func(ctx context.Context, l *link) error {
		return l.send(ctx, timeline{Attempts: rec.Attempts, BoundCycles: rec.BoundCycles})
	})
}

// learnCycles takes what tellCycles sends, and waits until this driver has itself heard of the last of those cycles.
func (r *replay) learnCycles(ctx context.Context, rec *workload.Record) error {
	s := r.step("Waiting for driver 0", 1)
	if r.timeout > salvageTimeout {
		s.quietUntil = time.Now().Add(r.longestWait())
	}
	return s.run(ctx, r.Progress, func(ctx context.Context) error {
		var told timeline
		if err := r.links[0].receive(ctx, &told); err != nil || len(told.Attempts) == 0 {
			return err
		}
		rec.Attempts = told.Attempts
		rec.BoundCycles = told.BoundCycles
		last := told.Attempts[len(told.Attempts)-1].Cycle
		return until(ctx, func() (bool, error) { return r.recordCycle(r.finalCycle()) >= last, nil })
	})
}
