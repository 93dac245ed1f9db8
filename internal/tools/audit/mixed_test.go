//go:build long

package audit_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var (
	mixedSeeds     = flag.Uint64("mixed", 8, "how many seeds each test of random histories runs")
	firstMixedSeed = flag.Uint64("mixed-from", 0, "the first of those seeds")
)

// It mixes every kind of row with former keys, batches that are held back, retention, repairs, halts and changes of the rules.
// An oracle of its own judges the answers and the outcomes, and then the history is audited. With every other seed, each shard has a twin on the real archive.
func TestEveryKindOfRowAndChangeMixed(t *testing.T) {
	for seed := *firstMixedSeed; seed < *firstMixedSeed+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newMixedHistory(t, seed).play(seed%2 == 1)
		})
	}
}

// Two in three trades are free deliveries or payments alone, so their rows also meet those of sales under the same identities.
func TestMixedHistoriesWithEveryKindOfTradePass(t *testing.T) {
	for seed := *firstMixedSeed; seed < *firstMixedSeed+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newMixedHistory(t, seed)
			h.kinds = true
			h.play(seed%2 == 1)
		})
	}
}

// Half the trades are repos or loans. With every other pair of seeds the book is so small that they take turns, and are swept.
func TestMixedHistoriesWithReposPass(t *testing.T) {
	for seed := *firstMixedSeed; seed < *firstMixedSeed+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newMixedHistory(t, seed, func(g *protocol.Genesis) {
				g.Origin += int64(seed%3) * hourMS
				if seed%4 >= 2 {
					g.BookTotal = 4
				}
			})
			h.kinds = true
			h.repos = true
			h.play(seed%2 == 1)
		})
	}
}

func TestMixedHistoriesWithACalendarAndDefaultsPass(t *testing.T) {
	for seed := *firstMixedSeed; seed < *firstMixedSeed+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newMixedHistory(t, seed, func(g *protocol.Genesis) {
				if seed%4 >= 2 {
					g.BookTotal = 4
				}
			})
			h.kinds = true
			h.repos = true
			h.defaults = true
			h.play(seed%2 == 1)
		})
	}
}

// play writes a history, and has it judged and audited.
func (h *mixedHistory) play(withTwins bool) {
	for i := 0; withTwins && i < len(h.Shards); i++ {
		h.twins = append(h.twins, newDiskTwin(h.t, h.World, i))
	}
	h.deposit("ada", protocol.CashName, 20_000)
	h.deposit("bob", "GILT", 2000)
	for range 70 {
		h.randomBlock()
		h.randomProgress()
	}
	h.finish()
	h.oracle.judgeOutcomes()
	if report := exportOf(h.t, h.World).audit(); !report.Passed {
		h.t.Fatal(report)
	}
}

// An audit stages what the history says, and a node what it has fitted. Odd seeds begin with no funds, so that drafts have no legs.
func TestMixedHistoriesWithDraftsPass(t *testing.T) {
	for seed := *firstMixedSeed; seed < *firstMixedSeed+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newMixedHistory(t, seed)
			h.DraftEveryBook()
			h.urgentSides = true
			for step := range uint64(30) {
				if step == seed%2*15 {
					h.deposit("ada", protocol.CashName, 20_000)
					h.deposit("bob", "GILT", 2000)
				}
				h.randomBlock()
				for range h.IntN(6) {
					if next := h.Council.NextDraftStep(); next.Vote != (protocol.Claim{}) {
						h.Block(protocol.Council, h.ClockVote(protocol.Draft, next.Earliest))
					}
					if h.IntN(4) > 0 {
						h.Exchange()
					}
				}
				h.randomProgress()
			}
			h.finish()
			h.oracle.judgeOutcomes()
			if report := exportOf(t, h.World).audit(); !report.Passed {
				t.Fatal(report)
			}
		})
	}
}

// A proposal's tree and its commit's are made apart, and every authority would stop if they differed. Here all that bears on them meets:
// repos, holds, cancellations, motions, extra tries, a lack of places, mends, and the switch from version 3.
func TestMixedHistoriesWithOutagesAndMendsPass(t *testing.T) {
	for seed := *firstMixedSeed; seed < *firstMixedSeed+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newMixedHistory(t, seed, func(g *protocol.Genesis) {
				g.Origin += int64(seed%3) * hourMS
				g.CarryCycles = int(seed / 4 % 3)
				if seed%4 >= 2 {
					g.BookTotal = 4
				}
				if seed%5 == 0 {
					g.Version = 3
				}
				if seed%7 < 2 {
					g.ObligationTotal = 48
				}
			})
			h.kinds, h.repos, h.urgentSides = true, true, true
			drafts := seed%2 == 0
			if drafts {
				h.DraftEveryBook()
			}
			h.deposit("ada", protocol.CashName, 20_000)
			h.deposit("bob", "GILT", 2000)
			for step := range 60 {
				h.randomBlock()
				if step >= 20 && h.Council.Network().ProtocolVersion() == 3 {
					h.order(h.SwitchEntry(h.Motion(protocol.SetVersion{Version: 4})))
				}
				for range h.IntN(6) {
					h.randomVotes(drafts)
				}
				h.randomProgress()
			}
			h.finish()
			story.Want(t, "the version at the end", h.Council.Network().ProtocolVersion(), 4)
			h.oracle.judgeOutcomes()
			if report := exportOf(t, h.World).audit(); !report.Passed {
				t.Fatal(report)
			}
		})
	}
}

// randomVotes may call for a draft or a mend, and tell of an outage.
func (h *mixedHistory) randomVotes(drafts bool) {
	if next := h.Council.NextDraftStep(); drafts && next.Mend.Kind != 0 && h.IntN(2) == 0 {
		h.order(h.ClockVote(protocol.Mend, next.EarliestMend))
	} else if drafts && next.Vote.Kind != 0 {
		h.order(h.ClockVote(protocol.Draft, next.Earliest))
	}
	if h.IntN(12) == 0 {
		h.order(h.ClockVote(protocol.Away, h.Council.Closed()+1+h.Uint64N(2)))
	}
	if h.IntN(4) > 0 {
		h.Exchange()
	}
	h.makeUp()
}

// makeUp ends a cycle's wait for funding, and reports whether there was one.
func (h *mixedHistory) makeUp() bool {
	owed, _ := h.Council.Owed()
	if len(owed) > 0 {
		h.MakeUp()
	}
	return len(owed) > 0
}

// A mixedHistory is written at random, with few identities, so that rows of every kind meet.
type mixedHistory struct {
	*story.World
	*rand.Rand
	t      *testing.T
	oracle *mixedOracle
	twins  []*diskTwin

	urgentSides, kinds, repos bool
	// defaults adds those, requests to give up closes, and changes of the calendar.
	defaults bool

	serial   uint64
	rows     []protocol.Obligation
	keyNames map[protocol.Key]string // of the keys that motions have proposed
	heldBack [][]byte
}

func newMixedHistory(t *testing.T, seed uint64, edits ...func(*protocol.Genesis)) *mixedHistory {
	h := &mixedHistory{t: t, Rand: rand.New(rand.NewPCG(seed, 7)), keyNames: map[protocol.Key]string{}}
	h.World = story.New(t, cast.WithVenues, func(g *protocol.Genesis) {
		g.Shards = anyOf(h, 1, 3)
		g.CycleMS = anyOf[int64](h, 6, 12, 24) * hourMS
		g.TradeDays = anyOf(h, 1, 1, 2)
		g.CarryCycles = 2
		g.FailDays = anyOf(h, 0, 1, 3)
		g.ObligationLimit = anyOf[int64](h, 60, 10_000, 10_000)
		g.Effort = protocol.EffortQuick
		for _, edit := range edits {
			edit(g)
		}
	})
	h.oracle = newMixedOracle(t, h.World)
	return h
}

const hourMS = 3_600_000

func anyOf[T any](h *mixedHistory, choices ...T) T { return choices[h.IntN(len(choices))] }

// lately returns one of the last few of a list, or now and then any.
func lately[T any](h *mixedHistory, list []T) T {
	return list[len(list)-1-h.IntN(min(len(list), anyOf(h, 4, 30, 1000)))]
}

// keyOf names a signer's present key, or now and then a former one.
func (h *mixedHistory) keyOf(signer string) string {
	net := h.Council.Network()
	member, isMember := net.Member(signer)
	if !isMember {
		return signer
	}
	version := net.ConfigVersion
	if h.IntN(6) == 0 {
		version = h.Uint32N(version + 1)
	}
	if name, proposed := h.keyNames[net.MemberKeyAt(member, version).Bytes()]; proposed {
		return name
	}
	return signer
}

func (h *mixedHistory) sign(o protocol.Obligation) protocol.Obligation {
	for _, party := range []protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if !o.FromVenue() && o.Side.From != party.Other() {
			*o.Signature(party) = h.SignAs(h.keyOf(o.Name(party)), h.Net.ObligationDigest(&o))
		}
	}
	return o
}

func (h *mixedHistory) trade() (o protocol.Obligation) {
	o.TradeDate = h.Today().AddDays(anyOf(h, 0, 0, 0, 0, 1, -1, -2, 2))
	o.Buyer = anyOf(h, "ada", "ada", "cyd", "bob", "fay")
	o.Seller = anyOf(h, "bob", "bob", "ada", "cyd")
	o.TradeID = fmt.Sprint(h.IntN(30))
	o.ISIN = anyOf(h, "GILT", "GILT", "GILT", "BUND")
	o.Quantity = anyOf[uint64](h, 16, 16, 16, 300, 17, math.MaxInt64)
	o.Cash = anyOf[uint64](h, 100, 100, 101, 4096, 4095, 9000, math.MaxInt64)
	o.Shape = anyOf[uint8](h, 0, 0, 0, 2, 5)
	o.MayHold = h.IntN(2) == 0
	if h.IntN(2) == 0 {
		o.SettlementDate = o.TradeDate.AddDays(anyOf(h, 0, 1, 2, 3, 6))
	}
	if h.IntN(3) == 0 {
		o.LastDay = max(o.TradeDate, o.SettlementDate).AddDays(anyOf(h, 0, 1, 2, 6))
	}
	if h.IntN(8) == 0 {
		o.AcceptByMS = uint64(h.Council.Network().Cutoff(h.Council.Closed()+1+h.Uint64N(3)).UnixMilli()) - h.Uint64N(2)
	}
	if h.kinds {
		o.Kind = anyOf(h, protocol.Sale, protocol.FreeDelivery, protocol.PaymentAlone)
	}
	if !o.Kind.HasCash() {
		o.Cash = 0
	}
	if !o.Kind.HasQuantity() {
		o.Quantity = 0
		o.Shape = 0
	}
	if h.repos && h.IntN(2) == 0 {
		h.giveClose(&o)
	}
	return o
}

func (h *mixedHistory) giveClose(o *protocol.Obligation) {
	o.Shape = 0
	o.CloseCash = anyOf(h, o.Cash, o.Cash, o.Cash, min(o.Cash, 5000), o.Cash/2)
	atCutoff := h.Council.Network().Cutoff(h.Council.Closed() + 1 + h.Uint64N(6))
	atMidnight := max(o.TradeDate, o.SettlementDate).AddDays(h.IntN(4)).Midnight()
	o.CloseMS = uint64(anyOf(h, atCutoff, atMidnight).UnixMilli() + anyOf[int64](h, 0, 0, 1, -1))
	if h.IntN(8) > 0 {
		o.CloseLastDay = o.CloseDay().AddDays(anyOf(h, 1, 1, 2, 5))
	}
}

// The kinds of row.
const (
	signedRow = iota
	venueRow
	cancellationRow
	sideRow
	withdrawalRow
	requestRow
	modificationRow
)

// row returns a replay, or a row about a saved trade, about an earlier row, or about a new trade.
func (h *mixedHistory) row() protocol.Obligation {
	if len(h.rows) > 0 && h.IntN(8) == 0 {
		return anyOf(h, h.rows...)
	}
	o, saved := h.trade(), &mixedTrade{first: intake.Ref{Cycle: h.Council.Closed() + 1}}
	kind := anyOf(h, signedRow, signedRow, venueRow, venueRow, cancellationRow, withdrawalRow, requestRow, modificationRow, sideRow, sideRow, sideRow, sideRow, sideRow, sideRow)
	if len(h.oracle.saved) > 0 && h.IntN(3) == 0 {
		saved = lately(h, h.oracle.saved)
		o = saved.Obligation
		kind = anyOf(h, signedRow, cancellationRow, sideRow, withdrawalRow, requestRow, requestRow, modificationRow, modificationRow, modificationRow, modificationRow, modificationRow)
	} else if len(h.rows) > 0 && h.IntN(2) == 0 {
		earlier := lately(h, h.rows)
		o.Identity = earlier.Identity
		if earlier.Terms != (protocol.Terms{}) && h.IntN(8) > 0 {
			o.Terms = earlier.Terms
		}
	}
	o = h.asKind(o, kind, saved)
	if h.IntN(12) == 0 {
		h.bend(&o)
	}
	return h.sign(o)
}

func (h *mixedHistory) asKind(o protocol.Obligation, kind int, saved *mixedTrade) protocol.Obligation {
	party, reference := anyOf(h, protocol.BuyerParty, protocol.SellerParty), fmt.Sprint(h.IntN(4))
	switch kind {
	case signedRow:
		o.Venue = ""
	case venueRow:
		o.Venue = "XAMS"
	case cancellationRow:
		return o.Cancellation()
	case withdrawalRow:
		return (&protocol.SideID{Identity: o.Identity, From: party, Reference: reference}).Withdrawal()
	case requestRow:
		if h.defaults && h.IntN(4) > 0 {
			return o.RequestToGiveUp(party, saved.first.Cycle)
		}
		return o.CancellationRequest(party, saved.first.Cycle)
	case modificationRow:
		version := saved.versionOf(party) + anyOf[uint64](h, 0, 0, 0, 0, 1, math.MaxUint64)
		return o.Modification(party, reference, protocol.Conditions{Version: version, Hold: h.IntN(2) == 0, Urgent: h.IntN(2) == 0})
	case sideRow:
		o.Venue = ""
		o.TradeID = anyOf(h, o.TradeID, o.TradeID, "")
		o.Cash -= min(o.Cash, anyOf[uint64](h, 0, 0, 1))
		o = o.AsSide(party, reference)
		o.Side.Hold = anyOf(h, true, false, false, false, false)
		o.Side.Urgent = h.urgentSides && h.IntN(3) == 0
		if party == protocol.BuyerParty {
			o.Side.Tolerance = anyOf[uint64](h, 0, protocol.MaxTolerance)
		}
	}
	return o
}

// bend gives a row a field of another kind of row.
func (h *mixedHistory) bend(o *protocol.Obligation) {
	anyOf(h,
		func() { o.Cancel = !o.Cancel },
		func() { o.Side.Withdraw = !o.Side.Withdraw },
		func() { o.Side.Modify = !o.Side.Modify },
		func() { o.Side.Hold = true },
		func() { o.Side.Tolerance = 1 },
		func() { o.Side.FirstCycle++ },
		func() { o.Side.Reference = "" },
		func() { o.Side.From = anyOf[protocol.Party](h, 0, 1, 2, 3) },
		func() { o.Venue = "XAMS" },
		func() { o.ISIN = anyOf(h, protocol.CashName, "", "GILT") },
		func() { o.TradeID = anyOf(h, "", protocol.PairID("0", "1")) },
		func() { o.Shape = anyOf[uint8](h, 1, 2, 17) },
		func() { o.Terms = protocol.Terms{} },
	)()
}

// examine does with a row what an honest origin does. A venue's trade gets a bundle that omits two others.
func (h *mixedHistory) examine(o protocol.Obligation) (*protocol.Bundle, protocol.Finding) {
	net := h.Council.Network()
	if !o.FromVenue() {
		return nil, net.ExamineObligations([]protocol.Obligation{o})[0]
	}
	h.serial++
	signed, leaves := h.Bundle(o.Venue, h.serial, []protocol.Obligation{o, o, o})
	found := net.ExamineBundle(&signed, leaves)
	if found.Reason == protocol.OK {
		found.Reason = net.CheckBundled(&signed, &o)
	}
	return new(signed.Keep(leaves, []int{h.IntN(3)})), found
}

// batches stores some new rows, and returns the entries that order them.
func (h *mixedHistory) batches() (entries [][]byte) {
	net := h.Council.Network()
	var batches []*intake.Batch
	for range anyOf(h, 1, 10, 40, 100) {
		o := api.ToObligation(api.FromObligation(new(h.row())))
		bundle, found := h.examine(o)
		if found.Reason != protocol.OK {
			continue
		}
		alone := intake.Batch{Header: intake.Header{Shard: net.Shard(&o.Identity), Nonce: h.Uint64(), Cycle: h.Council.Closed() + 1, ConfigVersion: found.ConfigVersion}}
		alone.Add(net, bundle, o)
		if parsed, err := intake.ParseBatch(net, alone.Encode()); err != nil || parsed.Check(net) != protocol.OK {
			h.t.Fatalf("an origin takes %+v, and a verifier does not: %v", o, err)
		}
		if i := slices.IndexFunc(batches, func(b *intake.Batch) bool { return b.Shard == alone.Shard && b.ConfigVersion == alone.ConfigVersion }); i >= 0 {
			batches[i].Add(net, bundle, o)
		} else {
			batches = append(batches, &alone)
		}
		h.rows = append(h.rows, o)
	}
	for _, b := range batches {
		h.oracle.sent[sha256.Sum256(b.Encode())] = b.Obligations(net)
		entries = append(entries, h.Store(b))
	}
	return entries
}

func (h *mixedHistory) change() protocol.Change {
	net, open := h.Council.Network(), h.Council.Closed()+1
	if h.defaults && h.IntN(2) == 0 {
		if cyd, _ := net.Member("cyd"); net.Suspended(cyd) {
			return anyOf[protocol.Change](h, protocol.DeclareDefault{Member: "cyd"}, protocol.Reinstate{Member: "cyd"})
		}
		day := h.Today().AddDays(h.IntN(4))
		return anyOf[protocol.Change](h, protocol.Suspend{Member: "cyd"}, protocol.SetWeekend{Days: 1 << h.IntN(7)}, protocol.SetHoliday{Day: day, Closed: net.IsOpenDay(day)})
	}
	switch h.IntN(16) {
	case 0, 1, 2:
		return anyOf[protocol.Change](h, protocol.Suspend{Member: "cyd"}, protocol.Reinstate{Member: "cyd"}, protocol.Reinstate{Member: "cyd"})
	case 3:
		name := fmt.Sprint("key ", len(h.keyNames))
		h.keyNames[cast.Key(name)] = name
		return protocol.ReplaceKey{Member: anyOf(h, "ada", "bob", "cyd"), Key: cast.Key(name)}
	case 4:
		return protocol.SetCarry{Cycles: h.IntN(6)}
	case 5:
		return protocol.SetFailDays{Days: h.IntN(5)}
	case 6:
		return protocol.SetCycle{MS: anyOf[int64](h, 3, 5, 8, 17, 24) * hourMS}
	case 7:
		if !net.Halted {
			return protocol.Halt{}
		}
	case 8, 9:
		return anyOf[protocol.Change](h, protocol.Delist{ISIN: "BUND"}, protocol.List{ISIN: "BUND", FaceValue: 100})
	case 10:
		return protocol.Admit{Member: "fay", Key: cast.Key("fay")}
	case 11:
		return protocol.SetExclusion{Rule: anyOf(h, protocol.ExcludeMember, protocol.ExcludeObligation, protocol.ExcludeObligation)}
	case 12:
		return anyOf[protocol.Change](h, protocol.SuspendVenue{Venue: "XAMS"}, protocol.ReinstateVenue{Venue: "XAMS"}, protocol.ReinstateVenue{Venue: "XAMS"})
	case 13, 14:
		if ms := net.Cutoff(open).UnixMilli() - anyOf[int64](h, 1, 7, 24, 50, 100)*hourMS; open > 1 && ms > net.Origin {
			return protocol.RepairSchedule{Cycle: open, CutoffMS: ms}
		}
	}
	if net.Halted {
		return protocol.Resume{}
	}
	return protocol.SetDatedLimit{Obligations: anyOf[int64](h, 10, 10_000, 10_000)}
}

func (h *mixedHistory) mandate() []byte {
	limit := func() uint64 { return anyOf[uint64](h, 500, 20_000, protocol.NoLimit, protocol.NoLimit) }
	m := h.NextMandate(anyOf(h, "ada", "bob", "cyd"), "XAMS", limit(), limit())
	m.Signature = h.SignAs(h.keyOf(m.Member), h.Net.MandateDigest(&m))
	return machine.MandatesEntry(m).Encode()
}

func (h *mixedHistory) randomBlock() {
	var entries [][]byte
	for range 1 + h.IntN(4) {
		switch h.IntN(12) {
		case 0, 1:
			entries = append(entries, h.ClockVote(protocol.Cut, h.Council.Closed()+1+anyOf[uint64](h, 0, 0, 0, 0, 1, 3)))
		case 2, 3:
			_, due := h.Council.RetentionCutoff()
			entries = append(entries, h.ClockVote(protocol.RetentionCutoff, uint64(due)))
		case 4:
			entries = append(entries, h.mandate())
		case 5:
			entries = append(entries, h.ClockVote(protocol.BalanceCheckDue, h.Council.Closed()+1))
		case 6:
			h.heldBack = append(h.heldBack, h.batches()...)
		case 7:
			entries = append(entries, h.heldBack...)
			h.heldBack = nil
		default:
			entries = append(entries, h.batches()...)
		}
	}
	h.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	if h.IntN(4) == 0 {
		entries = slices.Insert(entries, h.IntN(len(entries)+1), h.Ballots(h.Motion(h.change()), 0, 1, 2, 3, 4)...)
	}
	h.order(entries...)
}

// order gives the council's log a block, and has the twins and the oracle follow it.
func (h *mixedHistory) order(entries ...[]byte) {
	before := len(h.Answered)
	h.Block(protocol.Council, entries...)
	for _, twin := range h.twins {
		twin.follow(h.Rand, entries, h.Answered[before:])
	}
	for _, answered := range h.Answered[before:] {
		h.oracle.judgeAnswers(answered)
	}
}

func (h *mixedHistory) Run() { h.RunTellingShards(h.order) }

// randomProgress may let settlement go on for a step, or to its end, or run into its deadline.
func (h *mixedHistory) randomProgress() {
	switch h.IntN(12) {
	case 0:
		h.deposit(anyOf(h, "ada", "bob", "cyd"), anyOf(h, protocol.CashName, "GILT"), anyOf[uint64](h, 100, 3000))
	case 1, 2, 3:
		h.Exchange()
	case 4, 5, 6:
		h.Run()
	case 7:
		if _, _, undecided := h.Council.Undecided(); undecided {
			h.Expire()
		}
	}
}

func (h *mixedHistory) deposit(member, asset string, amount uint64) {
	if h.Place(h.NewTransaction(protocol.Mint, "", member, asset, amount)) == protocol.OK {
		h.oracle.balances[holding{member: member, asset: asset}] += int64(amount)
	}
}

// finish ends any halt, and settles cycles until every trade should have ended.
func (h *mixedHistory) finish() {
	cut := func() { h.order(h.ClockVote(protocol.Cut, h.Council.Closed()+1)) }
	cut()
	if h.Council.Network().Halted {
		h.order(h.Ballots(h.Motion(protocol.Resume{}), 0, 1, 2, 3, 4)...)
	}
	for range 400 {
		cut()
		h.Run()
		for h.makeUp() {
			h.Run()
		}
		if !slices.ContainsFunc(h.oracle.saved, h.oracle.open) {
			return
		}
	}
}
