package audit

import (
	"errors"
	"fmt"
	"iter"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// chunkRows is how many of a cycle's obligations the audit of a shard holds before it writes them to its report.
const chunkRows = 1 << 14

// keySaved begins the audit's own record of an identity.
const keySaved = 'S'

// A trade is a saved obligation in the audit's own books.
type trade struct {
	buyer, seller  protocol.Member
	security       protocol.Asset
	quantity, cash int64
	venue          protocol.Venue  // in whose bundle it came, or zero
	timing         protocol.Timing // without the time for acceptance and the kind
	leg            protocol.RepoLeg
}

// A shardAudit holds a shard to its acknowledgements: each identity is saved once, for the open cycle, and
// the council is handed just the terms that were signed.
type shardAudit struct {
	*replayedLog
	*intake.Shard
	index uint16
	out   *shardReportWriter
	// before counts the closed cycles that the report leaves out, and cycles has the offset there of each later one.
	before uint64
	cycles []int64
	// governed has the hash of the amendments and mandates at each of their cuts.
	governed []protocol.Key
	// unsettled is set only in a result. It has the parts of the report to which the offsets then refer.
	unsettled []byte

	mandates mandateBook
	// givenIn has the configuration version in which each of those was given.
	givenIn           map[mandateKey]uint32
	provisos          map[provisoName]bookedProviso
	open              openCycle
	saved, signatures uint64
	told              toldTime
}

// An openCycle is the shard's contribution so far, as its answers said.
type openCycle struct {
	offset int64 // in the report
	// written counts the items of the state machine's contribution that are in the report. Trades has those that follow.
	written   int
	trades    []trade
	cancelled []intake.Ref
	modified  []intake.Modification // that are not yet in the report
}

func newShard(r *replayedLog, index int, out *shardReportWriter) *shardAudit {
	r.cycle = 1
	r.vetter = &vetter{governance: governance.New(r.audit.genesis)}
	return &shardAudit{
		replayedLog: r, Shard: intake.NewShard(r.audit.genesis, index, r.records),
		index: uint16(index), out: out, mandates: mandateBook{}, givenIn: map[mandateKey]uint32{}, open: openCycle{offset: out.offset},
	}
}

func describe(o *protocol.Obligation) string {
	return fmt.Sprintf("trade %q of %d, in which %q buys from %q", o.TradeID, o.TradeDate, o.Buyer, o.Seller)
}

func (s *shardAudit) play(b *loaded) error {
	before := s.Network()
	answered := s.Apply(b.Height, b.entries)
	for i, e := range b.entries {
		s.told.take(e.Claim, before)
		switch {
		case e.Claim.Kind == protocol.Cut:
			for s.cycle <= b.cuts[0].closed {
				if err := s.cut(b.cuts[0].governed); err != nil {
					return err
				}
			}
			b.cuts = b.cuts[1:]
		case e.Claim.Kind == protocol.Mandates:
			for _, m := range s.mandates.take(e) {
				s.givenIn[mandateKey{member: m.Member, venue: m.Venue}] = s.Network().ConfigVersionOf(s.cycle)
			}
		case len(answered) > 0 && answered[0].Batch == e.Claim.Root:
			if err := s.book(b.batches[i], answered[0].Answers); err != nil {
				return err
			}
			answered = answered[1:]
		}
		for j := range b.batches[i] {
			if o := &b.batches[i][j]; o.OneSided() {
				s.signatures++
			} else if !o.FromVenue() {
				s.signatures += 2
			}
		}
	}
	for len(s.open.trades) >= chunkRows {
		if _, err := s.writeChunk(); err != nil {
			return err
		}
	}
	return nil
}

// nextRef returns the position of the next obligation to be saved.
func (s *shardAudit) nextRef() intake.Ref {
	return intake.Ref{Cycle: s.cycle, Shard: s.index, Index: uint32(s.open.written + len(s.open.trades))}
}

func (s *shardAudit) book(obligations []protocol.Obligation, answers []protocol.Answer) error {
	net, buffer := s.Network(), make([]byte, 0, 256)
	encoded, rules := make([]byte, 0, 128), net.ForCycle(s.cycle, nil)
	for i, answer := range answers {
		kind := obligations[i].RowKind()
		matched, hasTerms := kind == protocol.SideRow, kind.HasTerms()
		o, err := s.consent(&obligations[i], answer)
		if err != nil {
			return err
		}
		if o == nil {
			continue
		}
		key := o.Identity.Append(append(buffer, keySaved))
		saved, known := machine.Lookup(s.notes(), key, readSavedTrade)
		ref := intake.Ref{Cycle: saved.cycle, Shard: s.index, Index: saved.index}
		switch {
		case answer.Reason != protocol.OK:
			continue
		case known && !o.Cancel && answer.Cycle != ref.Cycle:
			return fmt.Errorf("%s is acknowledged for cycle %d, and again for cycle %d", describe(o), ref.Cycle, answer.Cycle)
		case known && hasTerms && saved.terms != hashOfTerms(&o.Terms, encoded):
			return fmt.Errorf("%s is acknowledged with other terms than were saved", describe(o))
		case known:
		case answer.Cycle != s.cycle:
			return fmt.Errorf("%s is acknowledged for cycle %d, which is not the open one", describe(o), answer.Cycle)
		case o.AcceptByMS != 0 && o.AcceptByMS < s.told.earliestMS(net, s.cycle):
			return fmt.Errorf("%s is acknowledged for a cycle that closes after its time for acceptance", describe(o))
		case o.Kind != protocol.Sale && (o.Venue != "" || !rules.TakesKinds()):
			return fmt.Errorf("%s is acknowledged with the kind %s, which needs version 4 and both parties' signatures", describe(o), o.Kind)
		case o.HasClose() && (o.Venue != "" || !rules.TakesCloses()):
			return fmt.Errorf("%s is acknowledged with a close, which needs version 4 and both parties' signatures", describe(o))
		case !o.Cancel && o.Dated() && rules.ClosedDateIn(&o.Timing) != 0:
			return fmt.Errorf("%s is acknowledged with a settlement date or a last day that is closed", describe(o))
		case o.FromVenue() && !s.mandates.covers(o):
			return fmt.Errorf("%s is acknowledged without both parties' mandates for the venue %q", describe(o), o.Venue)
		case o.FromVenue() && (s.mandateEnded(o.Buyer, o.Venue) || s.mandateEnded(o.Seller, o.Venue)):
			return fmt.Errorf("%s is acknowledged under a mandate that ended with its member's key", describe(o))
		default:
			t := trade{timing: o.Timing}
			t.timing.AcceptByMS = 0
			t.timing.Kind = protocol.Sale
			t.timing.MayHold = o.MayHold || matched
			t.buyer, _ = net.Member(o.Buyer)
			t.seller, _ = net.Member(o.Seller)
			t.security, _ = net.Asset(o.ISIN)
			if o.FromVenue() {
				t.venue, _ = net.Venue(o.Venue)
			}
			ref = s.nextRef()
			value := append(wire.AppendUint(wire.AppendUint(key[len(key):], ref.Cycle), ref.Index), o.Shape)
			value = wire.AppendUint(wire.AppendBool(value, t.timing.MayHold), t.timing.SettlementDate)
			s.notes().Put(key, wire.AppendUint(value, hashOfTerms(&o.Terms, encoded)))
			trades, whole := obligationsOf(s.open.trades, t, &o.Terms)
			if !whole {
				return fmt.Errorf("%s is acknowledged, and its parts do not add up to its terms", describe(o))
			}
			s.saved += uint64(len(trades) - len(s.open.trades))
			s.open.trades = trades
			if !matched {
				if err := s.heedProvisos(o, ref); err != nil {
					return err
				}
			}
		}
		for part := 0; o.Cancel && part < max(1, int(o.Shape)); part++ { // It does not name the close of a repo.
			s.open.cancelled = append(s.open.cancelled, intake.PartRef(ref, part))
		}
	}
	return nil
}

// mandateEnded reports whether a member has another key in the open cycle than when it gave a venue its last mandate.
// The shard is at the end of the block, which may have gone on to cut that cycle.
func (s *shardAudit) mandateEnded(name, venue string) bool {
	net := s.Network()
	given, now := s.givenIn[mandateKey{member: name, venue: venue}], net.ConfigVersionOf(s.cycle)
	if given == now {
		return false
	}
	member, _ := net.Member(name)
	return !net.SameKey(member, given, now)
}

// addsUp reports whether a trade has the parts that were signed for, each with just the amounts of its kind, which together are the trade.
func addsUp(parts []protocol.Terms, whole protocol.Terms) bool {
	for _, part := range parts {
		if (part.Quantity > 0) != whole.Kind.HasQuantity() || part.Quantity > whole.Quantity || (part.Cash > 0) != whole.Kind.HasCash() || part.Cash > whole.Cash {
			return false
		}
		whole.Quantity -= part.Quantity
		whole.Cash -= part.Cash
	}
	return len(parts) == whole.PartCount() && whole.Quantity == 0 && whole.Cash == 0
}

func (s *shardAudit) cut(governed protocol.Hash) error {
	for last := false; !last; {
		var err error
		last, err = s.writeChunk()
		if err != nil {
			return err
		}
	}
	s.out.part(wire.AppendList(nil, s.open.cancelled, intake.Ref.Append))
	s.governed = append(s.governed, governed)
	s.cycles = append(s.cycles, s.open.offset)
	s.cycle++
	s.open = openCycle{offset: s.out.offset}
	return nil
}

// writeOpenCycle ends the report with the rest of the open cycle's obligations, which count against the mandates of a backlog. It returns that cycle's offset.
func (s *shardAudit) writeOpenCycle() int64 {
	chunk, _ := s.Contribution(s.cycle).Chunk(s.records, s.open.written, len(s.open.trades)) // If it has fewer, the council's audit fails.
	chunk.Last = true
	s.out.part(chunk.Encode())
	return s.open.offset
}

// writeChunk puts the next chunk of the state machine's contribution in the report. It holds the chunk, as it will be read
// back, against the audit's own books. So the audit of the council can use the report's terms for its own sums.
func (s *shardAudit) writeChunk() (last bool, _ error) {
	chunk, ok := s.Contribution(s.cycle).Chunk(s.records, s.open.written, chunkRows)
	data := chunk.Encode()
	chunk, err := wire.Parse(data, intake.ReadChunk)
	want := s.open.trades[:min(len(s.open.trades), chunkRows)]
	if !ok || err != nil || len(chunk.Terms) != len(want) {
		return false, errors.New("the council is not handed as many obligations as were acknowledged")
	}
	for i, t := range tradesIn(chunk) {
		if t != want[i] {
			ref := intake.Ref{Cycle: s.cycle, Shard: s.index, Index: uint32(s.open.written + i)}
			return false, fmt.Errorf("%s is handed to the council with other terms than were signed", describeRef(ref))
		}
	}
	if err := s.open.matchModifications(chunk); err != nil {
		return false, err
	}
	s.out.part(data)
	s.open.written += chunk.Len()
	s.open.trades = append(s.open.trades[:0], s.open.trades[len(want):]...)
	return chunk.Last, nil
}

// tradesIn yields each obligation of a chunk, with its index there.
func tradesIn(chunk intake.Chunk) iter.Seq2[int, trade] {
	return func(yield func(int, trade) bool) {
		i := 0
		for _, run := range chunk.Runs {
			for end := i + run.Count; i < end; i++ {
				o := &chunk.Terms[i]
				if !yield(i, trade{buyer: o.Buyer, seller: o.Seller, security: o.Security, quantity: o.Quantity, cash: o.Cash, venue: run.Venue, timing: run.Timing, leg: run.Leg}) {
					return
				}
			}
		}
	}
}
