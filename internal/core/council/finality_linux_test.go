package council

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/core/netting/timetable"
	"korvane.example/korvane/internal/lab/books"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// A bareNetwork is a council and both ledgers, with no log, link or disk between them.
type bareNetwork struct {
	*cast.Cast
	c       *Council
	ledgers [len(protocol.Groups)]*ledger.Ledger
	height  uint64
	took    map[string]time.Duration
	// These are of the last cycle, at the ledger that had more.
	lockBytes, receiptBytes int
}

func newBareNetwork(b *testing.B, edits ...func(*protocol.Genesis)) *bareNetwork {
	n := &bareNetwork{Cast: cast.New(edits...), took: map[string]time.Duration{}}
	n.c = New(n.Net, newSpilledRecords(b))
	for _, group := range protocol.Ledgers {
		n.ledgers[group] = ledger.New(n.Net, group, machine.Memory{})
	}
	return n
}

func longest(bulletins []machine.Bulletin) (bytes int) {
	for _, b := range bulletins {
		bytes = max(bytes, len(slices.Concat(b.Items...)))
	}
	return bytes
}

func entriesOf(bulletins []machine.Bulletin) (entries []machine.Entry) {
	for _, b := range bulletins {
		entries = append(entries, machine.Entry{Attestation: protocol.Attestation{Claim: b.Claim}, Items: b.Items})
	}
	return entries
}

func (n *bareNetwork) toCouncil(bulletins ...machine.Bulletin) []machine.Bulletin {
	return n.c.Apply(n.height, entriesOf(bulletins))
}

func (n *bareNetwork) toLedgers(instructions []machine.Bulletin) (receipts []machine.Bulletin) {
	for _, e := range entriesOf(instructions) {
		l := n.ledgers[e.Claim.Stream]
		receipts = append(receipts, l.Apply(l.Version()+1, []machine.Entry{e})...)
	}
	return receipts
}

// exchange goes on until nobody has more to say.
func (n *bareNetwork) exchange(instructions []machine.Bulletin) {
	for len(instructions) > 0 {
		instructions = n.toCouncil(n.toLedgers(instructions)...)
	}
}

func (n *bareNetwork) vote(kind protocol.Kind) []machine.Bulletin {
	return n.toCouncil(machine.Bulletin{Claim: n.c.governance.ClockVote(kind, n.c.closed+1)})
}

// fund has the issuers mint and burn until the ledgers hold these funds.
func (n *bareNetwork) fund(held link.Funds) {
	changes := held.Minus(n.c.ledgers.Funds)
	for _, group := range protocol.Ledgers {
		postings, l := map[protocol.TransactionKind][]protocol.Posting{}, n.ledgers[group]
		for _, c := range legsOf(group, changes) {
			kind := protocol.Mint
			if c.Amount < 0 {
				kind = protocol.Burn
			}
			posting := protocol.Posting{Member: n.Net.MemberName(c.Account.Member()), Asset: n.Net.AssetName(c.Account.Asset()), Amount: uint64(max(c.Amount, -c.Amount))}
			postings[kind] = append(postings[kind], posting)
		}
		for kind, all := range postings {
			for some := range slices.Chunk(all, protocol.MaxPostings) {
				t := n.Transaction(protocol.Transaction{Ledger: group, Kind: kind, ID: strconv.FormatUint(l.Version(), 10), Postings: some})
				l.Apply(l.Version()+1, []machine.Entry{{Items: [][]byte{t.Append(nil)}}})
			}
		}
	}
}

// step times some work, and labels it in a profile.
func (n *bareNetwork) step(name string, work func()) {
	began := time.Now()
	pprof.Do(context.Background(), pprof.Labels("step", name, "cycle", strconv.FormatUint(n.c.Reported()+1, 10)), func(context.Context) { work() })
	n.took[name] = time.Since(began)
}

// play settles a book, of which all but the last few blocks are drafted.
func (n *bareNetwork) play(s streamedBook, held link.Funds) {
	c := n.c
	clear(n.took)
	n.fund(held)
	n.height = uint64(s.blocks() - s.lateBlocks() - 1)
	n.toCouncil()
	tally := c.NewTally()
	tally.Heed(c.Marks())
	n.step("begin", func() { tally.Begin(tally.Backlog().Open(c.records)) })
	late, _ := s.streamEarly(tally)
	n.draft(tally)
	if len(late) > leastLate {
		late = n.rush(tally, late)
	}
	n.exchange(n.vote(protocol.BalanceCheckDue))
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // Three nodes share this heap, so its collections would be like none of theirs.

	var said []machine.Bulletin
	var job *Job
	n.step("tally", func() {
		n.vote(protocol.Cut)
		tally.Heed(c.Marks())
		s.finish(tally, late)
	})
	n.step("propose", func() {
		job = c.Job()
		job.Run(tally)
		said = c.Resume(job)
	})
	n.step("record", func() {
		auditlog.New("council", machine.Memory{}).Record(n.height, 0, make([]machine.Entry, 1), nil, c.Choice()...)
	})
	n.lockBytes = longest(said)
	n.step("lock", func() { said = n.toLedgers(said) })
	n.receiptBytes = longest(said)
	n.step("decide", func() {
		n.toCouncil(said...)
		job = c.Job()
	})
	n.step("apply", func() { said = n.toLedgers(job.Issued()) })
	n.took["path"] = n.took["overrun"] + n.took["tally"] + n.took["propose"] + max(n.took["record"], n.took["lock"]) + n.took["decide"] + n.took["apply"]
	n.step("conclude", func() {
		job.Run(nil)
		c.Resume(job)
	})
	n.step("book", func() { n.toCouncil(said...) })
	n.step("snapshot", func() { c.SnapshotParts() })
	c.records.(*spilledRecords).spill()
}

// fit has the tally fit its draft or mend at the mark that the council has just made.
func (n *bareNetwork) fit(tally *Tally) Draft {
	n.tell(tally)
	draft := tally.DraftDue()()
	tally.PassMark(draft)
	return draft
}

// tell lets the tally take all that it has been given up to the present block.
func (n *bareNetwork) tell(tally *Tally) {
	tally.Heed(n.c.Marks())
	for shard := range tally.shards {
		tally.Reached(shard, n.height)
	}
}

// draft checks the balances, fits a draft, and stages it.
func (n *bareNetwork) draft(tally *Tally) {
	var draft Draft
	n.step("draft", func() {
		n.exchange(n.toCouncil(machine.Bulletin{Claim: n.c.NextDraftStep().Vote}))
		draft = n.fit(tally)
	})
	n.step("stage", func() {
		n.toCouncil(machine.Bulletin{Claim: n.c.NextDraftStep().Vote})
		job := n.c.Job()
		job.Stage(draft)
		n.exchange(n.c.Resume(job))
	})
}

// In a rush a block comes every blockTime, a vote takes voteTime to be ordered, and intake leaves rushCores of an authority's eight.
const (
	blockTime, voteTime = 30 * time.Millisecond, 75 * time.Millisecond
	rushCores           = 3
)

// rush has blocks come at their pace up to the cut, and calls for mends and drafts as an authority does. Its clock goes on by the time that
// the work takes. What is still running when the cut has been ordered is the overrun. It returns the blocks that the tally lacks then.
func (n *bareNetwork) rush(tally *Tally, blocks [][]intake.Chunk) [][]intake.Chunk {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(rushCores, runtime.GOMAXPROCS(0))))
	const balanceCheck = 2 * voteTime
	var table timetable.Timetable
	left := time.Duration(len(blocks)) * blockTime
	table.Note(1, left, time.Second)
	spend := func(name string, work func()) time.Duration {
		before := n.took[name]
		n.step(name, work)
		took := n.took[name]
		left -= took
		n.took[name] += before
		return took
	}
	// await lets some time pass, in which the tally takes the blocks that come.
	await := func(wait time.Duration) {
		left -= wait
		count := max(0, len(blocks)-max(leastLate, int(left/blockTime)))
		left += min(wait, spend("rush-tally", func() {
			n.height += uint64(count)
			n.toCouncil()
			addBlocks(tally, blocks[:count]...)
			n.tell(tally)
		}))
		blocks = blocks[count:]
	}
	for left > 0 {
		opens, closes := table.Window(n.c.NextDraftStep().Drafts, tally.Unfitted(), 5*time.Minute, balanceCheck)
		switch {
		case left <= opens && left > closes:
			await(voteTime + balanceCheck)
			began := left
			spend("rush-drafts", func() { n.draft(tally) })
			table.Note(1, began, n.took["draft"])
			await(voteTime)
		case table.MendDue(tally.Unfitted(), left, balanceCheck):
			await(voteTime)
			began, rows := left, tally.Unfitted()
			n.toCouncil(machine.Bulletin{Claim: n.c.NextDraftStep().Mend})
			table.NoteMend(began, spend("mends", func() { n.fit(tally) }), rows)
		default:
			await(blockTime)
		}
	}
	n.took["overrun"] = max(0, -left-voteTime)
	return blocks
}

// steps are those of a cycle, in order.
var steps = strings.Fields("begin draft stage rush-tally rush-drafts mends overrun tally propose record lock decide apply path conclude book snapshot")

// BenchmarkCutToFinality gives the work of the three state machines in a market that is 3% short, once three cycles' failures are carried.
// In the fourth cycle one row in 250 follows the draft, and in the fifth a third of the rows, in the last 10 s. An outage
// disturbs the sixth. The path is from the cut to finality: the
// steps that are listed ahead of the overrun come before it, and those behind the path after. Give it -benchtime 1x, and -v to see each cycle.
func BenchmarkCutToFinality(b *testing.B) {
	const members, securities, rushCycle, rushBlocks = 6000, 100_000, 5, 333
	for _, rows := range []int{3e6, 30e6} {
		shards := rows / 1e6
		b.Run(strconv.Itoa(rows/1e6)+"M", func(b *testing.B) {
			n := newBareNetwork(b, cast.WithSize(members, securities), func(g *protocol.Genesis) { g.Shards = shards })
			market, fund := books.Short(rows, members, securities)
			for cycle := 1; cycle <= rushCycle+1; cycle++ {
				book := books.Stream{Rows: rows, Batch: func(number int) []netting.Obligation { return market.Batch(number + (cycle-1)*rows/batchRows) }}
				s := sharded(book, shards)
				if cycle == rushCycle {
					s.late = rushBlocks
				} else if cycle > rushCycle {
					n.toCouncil(machine.Bulletin{Claim: n.c.governance.ClockVote(protocol.Away, uint64(cycle))})
				}
				n.play(s, link.Funds(fund(book)))
				story := n.c.Cycle(uint64(cycle))
				if len(story.Attempts) != 1 || n.ledgers[protocol.TitleNet].Settled() != uint64(cycle) || story.Disturbed != (cycle > rushCycle) {
					b.Fatal("the first attempt did not commit")
				}
				b.Logf("cycle %d: %d failed, %d legs;%s", cycle, story.Carried+story.Rejected, story.Attempts[0].Proposal.Legs, n.times())
				if name := map[int]string{rushCycle - 1: "path-ms", rushCycle: "rush-path-ms", rushCycle + 1: "outage-path-ms"}[cycle]; name != "" {
					b.ReportMetric(n.took["path"].Seconds()*1000, name)
				}
			}
		})
	}
}

// BenchmarkFallingDue is the same for 600 members who make 40,000 trades a cycle, all for the next day. So 11.5 million fall due in one cycle.
// It reports the path of that cycle, of the one before, and of the third after it, which tries the failures again.
func BenchmarkFallingDue(b *testing.B) {
	n := newBareNetwork(b, cast.WithSize(calendarMembers, 3000), cast.DefaultLimits, func(g *protocol.Genesis) { g.Origin = cast.Today.Midnight().UnixMilli() - 1 })
	market, fund := books.Short(cyclesPerDay*cycleRows, calendarMembers, 3000)
	const dueCycle = cyclesPerDay + 1
	for cycle := 1; cycle <= dueCycle+3; cycle++ {
		s := streamedBook{rows: cycleRows, shards: 1, timing: protocol.Timing{SettlementDate: n.c.Day().AddDays(1)}}
		s.batch = func(number int) []netting.Obligation { return market.Batch(number + (cycle-1)*cycleRows/batchRows) }
		held := n.c.ledgers.Funds
		if cycle == dueCycle {
			held = link.Funds(fund(market))
		}
		n.play(s, held)
		if name, reported := map[int]string{dueCycle - 1: "waiting", dueCycle: "due", dueCycle + 3: "failing"}[cycle]; reported {
			story := n.c.Cycle(uint64(cycle))
			b.Logf("%s: %d settled, %d failed;%s", name, story.Settled, story.Carried+story.Rejected, n.times())
			b.ReportMetric(n.took["path"].Seconds()*1000, name+"-path-ms")
		}
	}
}

// times lists the milliseconds of the last cycle's steps.
func (n *bareNetwork) times() (list string) {
	for _, name := range steps {
		list += fmt.Sprintf(" %s %d", name, n.took[name].Milliseconds())
	}
	return list + fmt.Sprintf("; lock %d KB, receipt %d KB", n.lockBytes>>10, n.receiptBytes>>10)
}
