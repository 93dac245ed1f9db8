//go:build long

package watch

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

var (
	intentSeed     = flag.Uint64("intent-seed", 1, "`seed` of the instructions and faults that TestAGatewayKeepsToTheFirmsIntent deals")
	gatewayProgram = flag.String("gateway-program", "", "`path` of the last release's korvane, for that test's gateway")
)

// A story is one trade, payment or venue of which the firm keeps changing its mind. The seed decides what it says, and the host when that arrives.
type story interface {
	// step says one thing more. It may use the network directly unless that is in trouble.
	step(trouble bool)
	// judge compares the network with what the firm meant and was told, once all is answered.
	judge()
	desk() *desk
}

// A word is one call of a story.
type word struct {
	method, reference, kind, body string
	// result is the last answer, and nil while the call may not even be recorded.
	result *gw.Result
	// told has every outcome and reason that it was given.
	told []string
	// inDoubt says that it may be in the folder of one host alone.
	inDoubt bool
}

func (w *word) wasTold(prefix string) bool {
	return slices.ContainsFunc(w.told, func(told string) bool { return strings.HasPrefix(told, prefix) })
}

// A desk says a story's words as the manual tells it to.
type desk struct {
	*rand.Rand
	g *gateway
	// other is the gateway on another host, to which the desk may turn.
	other *gateway
	hosts *rand.Rand
	name  string
	words []*word
	diary []string
}

func (d *desk) desk() *desk { return d }

func (d *desk) require(ok bool, format string, args ...any) {
	if !ok {
		d.g.t.Errorf("%s: %s, after:\n%s", d.name, fmt.Sprintf(format, args...), strings.Join(d.diary, "\n"))
	}
}

func (d *desk) instruct(kind, fields string) *word {
	reference := fmt.Sprint(d.name, "-", len(d.words))
	return d.add(&word{method: "Instruct", reference: reference, kind: kind, body: instruction(reference, kind, fields)})
}

func (d *desk) decide(method string, on *word) *word {
	return d.add(&word{method: method, reference: on.reference, kind: method, body: named(on.reference)})
}

func (d *desk) add(w *word) *word {
	d.words = append(d.words, w)
	d.say(w)
	return w
}

func (d *desk) say(w *word) {
	r, err := d.call(w)
	if err != nil && strings.Contains(err.Error(), "NOT_AWAITING_APPROVAL") {
		r = &gw.Result{Outcome: "too late"}
	}
	d.diary = append(d.diary, fmt.Sprintf("%s %s -> %v %v", w.method, w.body, r, err))
	if r == nil {
		return
	}
	ended := slices.ContainsFunc([]string{"refused", "cancelled", "declined"}, w.wasTold)
	w.result = r
	w.told = append(w.told, r.Outcome+" "+r.Reason)
	d.require(!w.wasTold("saved") || !ended && (r.Outcome == "saved" || r.Outcome == "unknown"), "%s was told both %q", w.reference, w.told)
}

func (d *desk) isInDoubt() bool {
	return slices.ContainsFunc(d.words, func(w *word) bool { return w.inDoubt })
}

func (d *desk) call(w *word) (*gw.Result, error) {
	// Each host keeps the order of the words that it has, but two that cannot reach the council know nothing of each other's.
	if !d.isInDoubt() && d.hosts.IntN(2) == 0 {
		d.g, d.other = d.other, d.g
	}
	r, err := w.sayTo(*d.g)
	w.inDoubt = r.GetReason() == "NOT_SEALED" || err != nil && !strings.Contains(err.Error(), "NOT_AWAITING_APPROVAL")
	return r, err
}

func (w *word) sayTo(g gateway) (*gw.Result, error) {
	switch w.method {
	case "Approve":
		answer, err := try[gw.ApproveResponse](g.by("chief"), w.body)
		return answer.GetResult(), err
	case "Decline":
		answer, err := try[gw.DeclineResponse](g.by("chief"), w.body)
		return answer.GetResult(), err
	}
	answer, err := try[gw.InstructResponse](g, w.body)
	return append(answer.GetResults(), nil)[0], err
}

// catchUp says again, in order, what the gateway may not have. It reports whether all is then recorded.
func (d *desk) catchUp() bool {
	for _, w := range d.words {
		if w.result == nil {
			d.say(w)
		}
		if w.result == nil {
			return false
		}
	}
	return true
}

// repeatAll says everything again in any order, until the network has answered it.
func (d *desk) repeatAll() {
	for range 3 { // An answer can reopen another, as a correction does.
		for _, i := range d.Perm(len(d.words)) {
			d.say(d.words[i])
		}
	}
	for _, w := range d.words {
		d.require(w.result != nil && w.result.Outcome != "unknown", "%s stays unknown", w.reference)
	}
}

func (d *desk) last(kinds ...string) *word {
	for _, w := range slices.Backward(d.words) {
		if slices.Contains(kinds, w.kind) {
			return w
		}
	}
	return nil
}

func (d *desk) anyTold(kind, prefix string) bool {
	return slices.ContainsFunc(d.words, func(w *word) bool { return w.kind == kind && w.wasTold(prefix) })
}

// toldEnded reports whether the firm has been told that its first instruction can never take effect.
func (d *desk) toldEnded() bool {
	return d.anyTold("cancel", "noted") || d.anyTold("cancel", "saved SIDE_WITHDRAWN") || d.anyTold("Decline", "declined") ||
		slices.ContainsFunc([]string{"cancelled", "declined", "refused"}, d.words[0].wasTold)
}

func TestAGatewayKeepsToTheFirmsIntent(t *testing.T) {
	t.Parallel()
	const trades, payments, venues = 40, 12, 8
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
		for i := range venues {
			g.Venues = append(g.Venues, protocol.VenueInfo{Name: fmt.Sprint("V", i), Limit: 10})
		}
	})
	c.start(0)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 1_000_000_00)
	m := plainMarket(c)
	m.program = *gatewayProgram
	m.admin(ada, "sums", "--cash", "1000.00", "--face", "unlimited")

	var g, twin gateway
	var stories []story
	at := func(prefix string, i int) *desk {
		return &desk{Rand: rand.New(rand.NewPCG(*intentSeed, uint64(len(stories)+1))), g: &g, other: &twin,
			hosts: rand.New(rand.NewPCG(*intentSeed, uint64(len(stories)+1000))), name: fmt.Sprint(prefix, i)}
	}
	for i := range trades {
		stories = append(stories, &tradeStory{clerk: at("T", i), quantity: i + 1})
	}
	for i := range payments {
		stories = append(stories, &paymentStory{clerk: at("P", i)})
	}
	for i := range venues {
		stories = append(stories, &mandateStory{clerk: at("V", i)})
	}
	together := func(do func(story)) {
		var running sync.WaitGroup
		for _, s := range stories {
			running.Go(func() { do(s) })
		}
		running.Wait()
	}

	dice, hosts := rand.New(rand.NewPCG(*intentSeed, 0)), rand.New(rand.NewPCG(*intentSeed, 999))
	faults := slices.Concat(slices.Repeat([]string{"none"}, 5), slices.Repeat([]string{"kill", "outage"}, 4), []string{"restore", "restore"})
	dice.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	// Words are in doubt at each restore, and so in the backup that the second puts back. A kill hits both hosts, and is followed by one that spares either.
	faults = strings.Split(strings.NewReplacer("restore", "no council,restore", "kill", "kill,kill one").Replace(strings.Join(faults, ",")), ",")
	second := m
	if m.program == "" { // The last release has no journal, so its two gateways share a folder.
		second.desk = "-second"
		m.tool("cp", "-a", ada, ada+second.desk)
	}
	folders, older := []string{ada, ada + second.desk}, ada+"-older"
	m.tool("cp", "-a", ada, older)
	for _, fault := range append([]string{"none"}, faults...) {
		timeout, away := hung, []protocol.NodeID(nil)
		switch fault {
		case "restore":
			if m.program != "" {
				break
			}
			m.whileLocked(older, func(late gateway) { together(func(s story) { s.desk().replayInVain(late) }) })
			// Both hosts go back to the last backup, and the first one's folder is the next.
			together(func(s story) { s.desk().loseDoubts() })
			m.tool("mv", ada, ada+"-next")
			for _, folder := range folders {
				check(t, os.RemoveAll(filepath.Join(c.dir, folder)))
				m.tool("cp", "-a", older, folder)
			}
			check(t, errors.Join(os.RemoveAll(filepath.Join(c.dir, older)), os.Rename(filepath.Join(c.dir, ada+"-next"), filepath.Join(c.dir, older))))
		case "outage":
			timeout = time.Second
			away = [][]protocol.NodeID{localnet.All()[:3], localnet.All()[:5], reserve[:2]}[dice.IntN(3)]
		case "no council":
			timeout = time.Second
			away = localnet.All()[:3]
		}
		together(func(s story) { s.desk().diary = append(s.desk().diary, "fault: "+fault) })
		g, twin = m.gatewayWith(ada, timeout), second.gatewayWith(ada, timeout)
		victims := map[string][]gateway{"kill": {g, twin}, "kill one": {[]gateway{g, twin}[hosts.IntN(2)]}}[fault]
		var faulting sync.WaitGroup
		delay := time.Duration(dice.IntN(150)) * time.Millisecond
		faulting.Go(func() {
			time.Sleep(delay)
			for _, id := range away {
				if err := m.Pause(id); err != nil {
					t.Error(err)
				}
			}
			for _, victim := range victims {
				_ = victim.process.Process.Kill() // The round's end waits for it.
			}
		})
		switch fault {
		case "no council":
			faulting.Wait()
		case "restore":
			together(func(s story) { s.desk().replay() })
		}
		together(func(s story) {
			for d, turn := s.desk(), 0; turn < 2 && d.catchUp(); turn++ {
				if d.words != nil && d.IntN(3) == 0 {
					d.say(d.words[d.IntN(len(d.words))])
				} else if d.words == nil || d.IntN(2) == 0 {
					s.step(away != nil)
				}
			}
		})
		faulting.Wait()
		g.kill()
		twin.kill()
		m.each(m.Resume, away...)
		if fault == "no council" && m.program == "" && !slices.ContainsFunc(stories, func(s story) bool { return s.desk().isInDoubt() }) {
			t.Error("no word is in doubt, though the council was away")
		}
	}
	g, twin = m.gatewayWith(ada, hung), second.gatewayWith(ada, hung)
	together(func(s story) {
		s.desk().require(s.desk().catchUp(), "a call gets no answer")
		s.judge()
	})
}

// whileLocked runs a gateway on a copy of a backup, while the authorities lack the records by which that could catch up.
func (m market) whileLocked(backup string, do func(gateway)) {
	m.desk = "-late"
	m.tool("cp", "-a", backup, ada+m.desk)
	move := func(from, to string) {
		for _, id := range localnet.All()[:protocol.Authorities] {
			if err := os.Rename(filepath.Join(m.DataDir(id), from), filepath.Join(m.DataDir(id), to)); !errors.Is(err, os.ErrNotExist) {
				check(m.t, err)
			}
		}
	}
	move("journals", "journals-aside")
	late := m.gatewayWith(ada, hung)
	do(late)
	late.kill()
	move("journals-aside", "journals")
	check(m.t, os.RemoveAll(filepath.Join(m.dir, ada+m.desk)))
}

// replayInVain says everything again to a gateway whose folder cannot catch up.
func (d *desk) replayInVain(late gateway) {
	for _, w := range d.words {
		r, err := w.sayTo(late)
		d.require(r.GetOutcome() == "unknown" && r.Reason == "FOLDER_LOCKED", "a locked folder answers %s with %v: %v", w.body, r, err)
	}
}

// loseDoubts comes when the hosts' disks are lost. What was never sealed may be gone, so it is the first to be said again.
func (d *desk) loseDoubts() {
	for _, w := range d.words {
		if w.inDoubt {
			w.result = nil
		}
	}
}

// replay says everything again in any order, at either host.
func (d *desk) replay() {
	d.require(d.catchUp(), "a call gets no answer after a restore")
	for _, i := range d.hosts.Perm(len(d.words)) {
		d.say(d.words[i])
	}
}
