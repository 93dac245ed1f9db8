package main

// This file has the simulated faults that aim at one moment: a cut-off, a keeper's write, or a confirmation.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// aimAtMoment gives one fresh seed of the market in eight such a fault, in the place of its others. The fixed seeds stay as they are.
func (s *settings) aimAtMoment(dice *rand.Rand) {
	if s.seed < 1e7 || s.scene != market || dice.IntN(8) != 0 {
		return
	}
	s.standsBy = false
	switch dice.IntN(3) {
	case 0:
		s.faults = []fault{{"blips, one after another", (*episode).blips}}
	case 1:
		s.faults = []fault{{"all lose their power while heads are saved", (*episode).cutPowerInSlots}}
	default:
		s.faults = []fault{{"a group goes back as it confirms a write", (*episode).goBack}}
		s.agenda, s.switchesFrom = s.agenda[:0], 0 // The run ends with the fault, and could not learn its last amendment.
	}
}

// blips takes some group's quorum away for a second or two, again and again.
func (e *episode) blips() {
	for range 5 + e.dice.IntN(4) {
		nodes := some(e.dice, groups[council], 3)
		if e.dice.IntN(2) == 0 {
			nodes = some(e.dice, groups[pick(e.dice, ledgers)], 2)
		}
		pick(e.dice, []func([]int){e.pause, e.pause, e.partition, e.kill})(nodes)
		sleep(e.ctx, 1150*time.Millisecond+upTo(e.dice, pick(e.dice, []time.Duration{cycle / 4, cycle})))
		e.revive()
		sleep(e.ctx, cycle/2+upTo(e.dice, 3*cycle))
	}
}

// cutPowerInSlots has some keeper's write or sync of its heads be the last of the whole network.
func (e *episode) cutPowerInSlots() {
	for range 3 {
		e.cutPowerAtWrite(everyNode, regexp.MustCompile(`/heads\.slots`), 1+e.dice.IntN(60))
		sleep(e.ctx, 2*cycle)
		e.mendDisks(everyNode)
		e.kill(everyNode)
		e.each("start", everyNode, e.start)
		e.settle("settlement after the power cut")
	}
	e.rollback(e.minority())
}

// goBack cuts all power as a write is confirmed, and gives its whole group old disks. Some keepers get old disks too.
func (e *episode) goBack() {
	group := e.dice.IntN(len(groups))
	old := slices.Clone(groups[group])
	if e.dice.IntN(2) == 0 {
		old = append(old, without(e.minority(), groups[group])...)
	}
	e.settle("a start")
	e.each("backup", old, e.cluster.Backup)
	sleep(e.ctx, upTo(e.dice, pick(e.dice, []time.Duration{time.Millisecond, cycle})))
	var question proto.Message
	if group == council {
		o := e.obligation(rich[0], rich[1], securities[0], 1, 1)
		e.submit(rich[0], o)
		question = &pb.GetStatusRequest{Pass: e.authToken(rich[0], council), Identities: []*pb.Identity{identityOf(o).message()}}
	} else {
		e.place(e.ctx, group, e.transaction(pb.Order_KIND_MINT, "", rich[0], []string{titleNet: securities[0], reserve: cash}[group], 1))
		question = &pb.GetPositionsRequest{Pass: e.authToken(rich[0], group)}
	}
	e.cutPower(everyNode)
	e.each("rollback", old, e.cluster.Rollback)
	e.forgot(old)
	e.each("start", everyNode, e.start)
	for range 8 {
		var all sync.WaitGroup
		for _, node := range groups[group] {
			all.Go(func() {
				ctx, cancel := context.WithTimeout(e.ctx, cycle)
				defer cancel()
				answer := e.call(ctx, node, question)
				e.observe(ownDisks, "a group that went back answers nobody", answer == nil, node, fmt.Sprint(answer))
				<-ctx.Done()
			})
		}
		all.Wait()
	}
	e.record.add(entry{Kind: noteBeyondBudget, Nodes: groups[group]})
	e.err = errors.Join(e.err, errStalled)
}
