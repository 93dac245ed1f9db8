package main

// This file is the run of days. It begins in the past, and moves every node's clocks on by a cycle at a time until they reach the
// present, where the commands can export and audit. Meanwhile dates are forgotten, and history moves to the archive folders.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

const (
	day       = 24 * time.Hour
	longCycle = day / 2
	// calmDays pass before the first fault, so that there is an archive.
	calmDays = 6
	// fewestDays leaves a cycle or two for each fault.
	fewestDays = calmDays + 12
)

// firstShift puts the clocks back by at least so many days, to a fixed time of day. So the hour at which a run is made moves no cut-off to another date.
func firstShift(days int) time.Duration {
	const morning = 7 * time.Hour
	return time.Until(time.Now().Add(-morning).Truncate(day).Add(morning - time.Duration(days)*day))
}

func daysGenesis() protocol.Genesis {
	g := clerksGenesis()
	g.CycleMS, g.TradeDays = longCycle.Milliseconds(), 1
	g.DeadlineMS = protocol.DefaultGenesis("").DeadlineMS
	g.DatedLimit, g.DatedTotal = datedLimit, datedTotal
	g.Weights = map[string]int64{rich[8]: 6, rich[10]: 3}
	return g
}

// A calendar is the run of days, with all that has been acknowledged in it.
type calendar struct {
	*episode
	began time.Duration // the clocks' first shift
	saved []booking
}

// A booking is a trade that both parties signed, or whose two sides matched, and the cycle of its acknowledgement.
type booking struct {
	deal
	sides bool
	cycle uint64
}

type dayFault struct {
	name    string
	inflict func(*calendar)
}

// hostDayFaults need real files or real commands.
var hostDayFaults = []string{"the archive folders hang", "a data folder of another format, or node"}

var dayFaults = []dayFault{
	{"the archive folders are away", (*calendar).archivesAway},
	{"the archive folders come after the start", (*calendar).archivesLate},
	{"the archive folders hang", (*calendar).archivesHang},
	{"an authority replaced", (*calendar).handOver},
	{"five clocks ahead, and a repair of the schedule", (*calendar).repair},
	{"a league of members with dated trades", (*calendar).league},
	{"a data folder of another format, or node", (*calendar).strangeFolders},
	{"empty disks", func(c *calendar) { c.wipe(c.minority()) }},
	{"a minority away for two days", func(c *calendar) {
		away := c.minority()
		c.kill(away)
		c.pass(4, without(everyNode, away))
	}},
}

func (r *run) playDays(outer context.Context) error {
	ctx, abandon := context.WithCancel(outer)
	r.ctx = ctx
	defer func() {
		abandon()
		r.close()
		r.sdk.Close()
	}()
	c := &calendar{episode: &episode{run: r, dice: r.dice("days")}, began: shift()}
	c.pass(0, everyNode)
	c.within("the opening balances", r.endowClerks)
	var deck []int
	faults := slices.DeleteFunc(slices.Clone(dayFaults), func(f dayFault) bool { return r.world != nil && slices.Contains(hostDayFaults, f.name) })
	for shift() <= -longCycle && c.err == nil {
		c.within("a day's business", c.business)
		c.within("the answers to old trades", c.sendAgain)
		// The last days are calm too, so that no fault takes the clocks past the present.
		if passed := int((shift() - c.began) / day); passed >= calmDays && passed < r.days-2 && c.err == nil {
			if len(deck) == 0 {
				deck = c.dice.Perm(len(faults))
			}
			f := faults[deck[0]]
			deck = deck[1:]
			fmt.Fprintln(r.log, dateOf(clock()), f.name)
			r.record.add(entry{Kind: noteEpisode, Text: f.name})
			f.inflict(c)
			c.revive()
			c.within("every node to be ready, with all its history", func(ctx context.Context) {
				for node := range nodeCount {
					r.until(ctx, node, func(info *pb.GetInfoResponse) bool { return info.Ready && info.MissingArchiveDays == 0 })
				}
			})
		}
		c.pass(1, everyNode)
	}
	if r.world != nil && endsInDisaster(r.seed) && c.err == nil {
		c.within("the last business", c.business)
		d := r.newRescue(outer, abandon, protocol.Council) // A ledger's recovery would wait for a cut-off.
		d.strike()
		d.endRecord()
		return errors.Join(c.err, d.recover())
	}
	// What is left of a cycle may have no cut-off, so it has no business.
	if c.pass(1, everyNode); c.err == nil {
		c.err = r.closeBooks(r.known().open(now()) - 1)
	}
	return errors.Join(ignoreStall(c.err), outer.Err())
}

// within does something that must come to an end, unless the run has failed already.
func (c *calendar) within(what string, f func(context.Context)) {
	if c.err == nil {
		c.err = errors.Join(c.await(what, f), c.err)
	}
}

// setClocks puts some nodes' wall clocks so far ahead of the run's.
func (r *run) setClocks(ahead time.Duration, nodes []int) error {
	return r.clocks(shift()+ahead, shift()+time.Duration(r.days+1)*day, ids(nodes)...)
}

// pass lets so many cut-offs pass, and waits until some nodes have settled them. The next is then half a cycle away, unless the present is reached first.
func (c *calendar) pass(cycles int, nodes []int) {
	clockShift.Add(int64(min(time.Duration(cycles)*longCycle, -shift())))
	c.today = clock()
	c.sdk.Close()
	c.sdk = c.newSDK(c.sdk.Network())
	c.err = errors.Join(c.err, c.setClocks(0, everyNode))
	c.awaitSettled(c.known().open(now())-1, nodes)
}

func (c *calendar) awaitSettled(number uint64, nodes []int) {
	c.within(fmt.Sprint("cycle ", number), func(ctx context.Context) {
		for _, node := range nodes {
			c.until(ctx, node, func(info *pb.GetInfoResponse) bool { return info.SettledCycle >= number })
		}
	})
}

// business makes a trade for now, two for later days, and one from sides for a later day. It also makes a deposit.
func (c *calendar) business(ctx context.Context) {
	for i := range 4 {
		b := booking{deal: c.purchase(trader, 1+c.dice.Uint64N(100), 1+c.dice.Uint64N(10_000)), sides: i == 3}
		if wait := 1 + c.dice.IntN(5); i > 0 && shift() < -time.Duration(wait+2)*day {
			b.Due = daysAfter(b.Date, wait)
			b.LastDay = daysAfter(b.Due, 1)
		}
		answer, err := c.sendBooking(ctx, b)
		if c.observe(sdkReads, "the SDK has a good trade acknowledged", answer.Saved(), b, answer.Reason, err) {
			b.cycle = answer.Cycle
			c.saved = append(c.saved, b)
			c.believe(outlivesDays, "a trade settles once, though days pass and nodes are rebuilt", b.deal, settles)
		}
	}
	c.deposit(ctx, trader, cash, 1+c.dice.Uint64N(100))
}

func (c *calendar) sendBooking(ctx context.Context, b booking) (answer client.Answer, _ error) {
	if !b.sides {
		return c.book(ctx, c.handle(c.sdk, b.Buyer), b.obligation())
	}
	for _, party := range []string{b.Buyer, b.Seller} {
		side := b.obligation()
		side.Side.Reference = party + b.ID
		answers, err := c.handle(c.sdk, party).SendSides(ctx, side)
		if err != nil {
			return answer, err
		}
		answer = answers[0]
	}
	return answer, nil
}

// sendAgain repeats some trades of any age, and all those that still wait for a date beyond their trade date's retention.
func (c *calendar) sendAgain(ctx context.Context) {
	today := dateOf(clock())
	for _, b := range c.saved {
		retained, open := daysAfter(b.Date, c.net.TradeDays) >= today, b.LastDay != 0 && daysAfter(b.LastDay, 1) >= today
		if (retained || !open) && c.dice.IntN(len(c.saved)) >= 3 || b.Due < today && c.dice.IntN(2) == 0 {
			continue
		}
		answer, err := c.sendBooking(ctx, b)
		same := answer.Saved() && answer.Cycle == b.cycle
		switch {
		case retained:
			c.observe(retriesSame, "a retry gets its first answer while its trade date is kept", same, b, answer.Answer, err)
		case open:
			c.observe(outlivesDays, "a dated trade, signed or matched, keeps its retry answer until a day after its last day", same, b, "on", today, answer.Answer, err)
		default:
			c.observe(retriesSame, "an old trade gets its first answer, or is called forgotten", same || answer.Forgotten(), b, answer.Answer, err)
		}
		if answer.Forgotten() {
			c.observe(retriesSame, "seen: a forgotten date", true)
		}
	}
}

// readFirstCycle reads the oldest outcomes through the SDK. It may fail, but may not come back without them.
func (c *calendar) readFirstCycle(ctx context.Context) error {
	count := 0
	for page, err := range c.handle(c.sdk, trader).Outcomes(ctx, client.Cursor{}, 1) {
		if err != nil {
			return err
		}
		count += len(page.Outcomes)
	}
	want := slices.IndexFunc(c.saved, func(b booking) bool { return b.cycle > 1 })
	c.observe(feedsWhole, "an archived page is whole, or is not given", count == want, count, "of", want)
	return nil
}

// answers reports whether something succeeds in the time that a run waits. The run goes on either way.
func (c *calendar) answers(p promise, rule string, f func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	err := errors.Join(f(ctx), ctx.Err())
	return c.observe(p, rule, err == nil, err)
}

// serveToday has a member with no past do a cycle's business, and read all about it.
func (c *calendar) serveToday(p promise, when string) {
	d := c.purchase(matcher, 1, 1)
	var answer client.Answer
	c.believe(p, "a trade settles "+when, d, settles)
	c.answers(p, "a trade is acknowledged "+when, func(ctx context.Context) (err error) {
		answer, err = c.book(ctx, c.handle(c.sdk, matcher), d.obligation())
		return err
	})
	c.answers(p, "a funding read is answered "+when, func(ctx context.Context) error {
		_, err := c.handle(c.sdk, matcher).Funding(ctx, nil)
		return err
	})
	c.pass(1, everyNode)
	c.answers(p, "a new status and a new page of a feed are given "+when, func(ctx context.Context) error {
		_, err := c.handle(c.sdk, matcher).Status(ctx, d.obligation().Identity)
		for _, failure := range c.handle(c.sdk, matcher).Outcomes(ctx, client.Cursor{Cycle: answer.Cycle}, answer.Cycle) {
			err = errors.Join(err, failure)
		}
		return err
	})
}

// archives lists the archive folders of some nodes' processes. In a simulation, the paths hold until those next end.
func (c *calendar) archives(nodes []int) (folders []string) {
	for _, node := range nodes {
		for _, number := range c.processes(node) {
			c.err = errors.Join(c.err, c.onProcess(node, number, func(p localnet.Process) error {
				folders = append(folders, filepath.Join(c.onDisk(p.DataDir()), "archive"))
				return nil
			}))
		}
	}
	return folders
}

// restartCouncil empties the authorities' caches. What it is given happens while they are down.
func (c *calendar) restartCouncil(meanwhile func()) {
	c.kill(groups[council])
	meanwhile()
	c.each("start", groups[council], c.start)
	c.awaitSettled(0, groups[council])
}

// takeAway does to archive folders what a lost mount does, and loses no data.
func (c *calendar) takeAway(nodes []int) (bringBack func()) {
	c.note("take the archive away", nodes)
	folders := slices.DeleteFunc(c.archives(nodes), func(folder string) bool { return vfs.Rename(folder, folder+".away") != nil })
	c.observe(archiveApart, "the run has made archive folders", len(folders) > 0)
	return func() {
		for _, folder := range c.archives(nodes) {
			// A node that was wiped meanwhile has lost this one too.
			if _, err := vfs.Stat(folder + ".away"); err == nil {
				c.err = errors.Join(c.err, vfs.RemoveAll(folder), vfs.Rename(folder+".away", folder))
			}
		}
	}
}

func (c *calendar) archivesAway() {
	c.restartCouncil(func() {})
	bringBack := c.takeAway(groups[council])
	asking, hangUp := context.WithTimeout(c.ctx, 3*time.Second)
	_ = c.readFirstCycle(asking) // It may fail.
	hangUp()
	c.serveToday(archiveApart, "while the archive folders are away")
	wiped := some(c.dice, groups[council], 1)
	c.wipe(wiped)
	c.each("start", wiped, c.start)
	c.answers(catchesUp, "an authority is rebuilt while its peers' archive folders are away", func(ctx context.Context) error {
		c.until(ctx, wiped[0], func(*pb.GetInfoResponse) bool { return true })
		return nil
	})
	bringBack()
	c.answers(archiveApart, "the past can be read once the archive folders are back", c.readFirstCycle)
}

func (c *calendar) archivesLate() {
	var bringBack func()
	c.restartCouncil(func() { bringBack = c.takeAway(groups[council]) })
	bringBack()
	c.answers(archiveApart, "the past can be read from archive folders that came after the start", c.readFirstCycle)
}

// archivesHang has one member ask every authority for archived cycles, on many calls at once, while no archived file can be opened.
func (c *calendar) archivesHang() {
	c.restartCouncil(func() {})
	c.note("hang the archive", groups[council])
	for _, folder := range c.archives(groups[council]) {
		defer hang(folder)()
	}
	reading, stop := context.WithCancel(c.ctx)
	var readers sync.WaitGroup
	for i := range 7 * 40 {
		c.every(reading, &readers, fmt.Sprint("historian", i), cycle/2, func(dice *rand.Rand) {
			c.call(reading, i%7, &pb.GetCycleRequest{Pass: c.authToken(rich[0], council), Cycle: 1 + dice.Uint64N(calmDays)})
		})
	}
	sleep(c.ctx, 2*cycle)
	c.serveToday(archiveApart, "while a member reads from archive folders that hang")
	stop()
	readers.Wait()
}

// move has five operators approve a motion.
func (c *calendar) move(changes ...change) motion {
	five := some(c.dice, groups[council], 5)
	m := c.motion(five[0], 10*day, changes...)
	m.repairs = c.known().latest().repairs
	c.within("five approvals", func(ctx context.Context) { c.approve(ctx, m, five) })
	return m
}

// hearOf waits until the run knows something that an authority can tell it.
func (c *calendar) hearOf(what string, known func(*network) bool) {
	c.within(what, func(ctx context.Context) {
		for !known(c.known()) && sleep(ctx, 50*time.Millisecond) {
			c.learn(ctx, pick(c.dice, groups[council]))
		}
	})
}

func (c *calendar) handOver() {
	node := pick(c.dice, groups[council])
	heir, replacement := c.nominate(node)
	if c.err != nil {
		return
	}
	c.move(replacement)
	c.pass(1, without(everyNode, []int{node}))
	c.hearOf("the handover", func(n *network) bool { return n.holder(node).Address == replacement.heir.Address })
	c.within("the new holder", func(ctx context.Context) {
		if err := heir.Seat(ctx, c.sdk); ctx.Err() == nil {
			c.err = errors.Join(err, heir.Kill())
		}
	})
}

// repair starts five authorities a day and a half ahead, lets them cut those cycles, and then follows the runbook.
func (c *calendar) repair() {
	wrong, open := some(c.dice, groups[council], 5), c.known().open(now())+3
	wrong = slices.Concat(wrong, groups[titleNet]) // Authorities cut nothing that no ledger's clocks bear out.
	for _, ahead := range []time.Duration{3 * longCycle, 0} {
		c.kill(wrong)
		c.err = errors.Join(c.err, c.setClocks(ahead, wrong))
		c.each("start", wrong, c.start)
		c.awaitSettled(open-1, everyNode)
	}
	m := c.move(change{kind: repairSchedule, number: open, cutoffMS: uint64(clock().Add(longCycle / 2).UnixMilli())})
	c.hearOf("the repair", func(n *network) bool { return n.enacting(n.motionDigest(m)) != nil })
	c.serveToday(repairHolds, "in the cycle that a repair has moved")
}
