package authority

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/protocol"
)

// arrearsPause is how long a count of the arrears sleeps before it looks again whether a cycle is being settled.
const arrearsPause = 20 * time.Millisecond

// An arrearsCounter works out who must deposit what for the carried obligations to settle. It works
// only when an operator has asked, once for each cycle, and no call waits for it.
type arrearsCounter struct {
	*service
	asked  chan struct{}
	latest atomic.Pointer[pb.Unfunded]
}

func newArrearsCounter(s *service) *arrearsCounter {
	a := &arrearsCounter{service: s, asked: make(chan struct{}, 1)}
	s.node.Go(a.run)
	return a
}

// answer returns the latest count, if there is one, and has a newer one made if a cycle has settled since.
func (a *arrearsCounter) answer() *pb.Unfunded {
	select {
	case a.asked <- struct{}{}:
	default:
	}
	return a.latest.Load()
}

func (a *arrearsCounter) run(ctx context.Context) error {
	for {
		select {
		case <-a.asked:
		case <-ctx.Done():
			return nil
		}
		if o, _, _ := a.watch.Now(); o.Settled == a.latest.Load().GetCycle() {
			continue
		}
		if unfunded, whole := a.count(ctx); whole {
			a.latest.Store(unfunded)
		}
	}
}

// count gives up if another cycle is committed, since the balances are then that cycle's.
func (a *arrearsCounter) count(ctx context.Context) (_ *pb.Unfunded, whole bool) {
	var arrears council.Arrears
	a.council.View(func(c *council.Council) { arrears = c.Arrears() })
	whole = true
	pause := func() bool {
		a.giveWay(ctx)
		o, _, _ := a.watch.Now()
		whole = whole && ctx.Err() == nil && o.Settled <= arrears.Cycle
		return whole
	}
	var largest largestLacks
	for needs := range arrears.Needs(pause) {
		balances := make([]int64, len(needs))
		a.council.View(func(c *council.Council) {
			whole = whole && c.Settled() == arrears.Cycle
			for i, need := range needs {
				balances[i] = c.Balance(need.Account)
			}
		})
		for i, need := range needs {
			largest.add(lack{account: need.Account, short: new(big.Int).Sub(need.Needed, big.NewInt(balances[i]))})
		}
	}
	return largest.describe(arrears.Network, arrears.Cycle), whole
}

// giveWay waits from just before a cut-off until that cycle is final. One that is late by half a cycle waits for something other than a core.
func (a *arrearsCounter) giveWay(ctx context.Context) {
	for {
		net := a.node.Net()
		_, final, _ := a.watch.Now()
		lead, _ := api.GivingWay(net.CycleMS)
		limit := time.Duration(net.CycleMS) * time.Millisecond / 2
		if since := a.node.Now().Sub(net.Cutoff(final + 1)); since < -lead || since > limit || idle.For(ctx, arrearsPause) != nil {
			return
		}
	}
}

type lack struct {
	account protocol.Account
	short   *big.Int
}

// largestLacks keeps the largest of each ledger apart, since cash and securities do not compare.
type largestLacks struct {
	byLedger [len(protocol.Groups)][]lack
	total    uint64
}

func (l *largestLacks) add(one lack) {
	if one.short.Sign() <= 0 {
		return
	}
	l.total++
	list := &l.byLedger[one.account.Asset().Ledger()]
	at, _ := slices.BinarySearchFunc(*list, one, func(a, b lack) int { return cmp.Or(b.short.Cmp(a.short), cmp.Compare(a.account, b.account)) })
	if at < maxListed {
		*list = slices.Insert((*list)[:min(len(*list), maxListed-1)], at, one)
	}
}

func (l *largestLacks) describe(net *protocol.Network, cycle uint64) *pb.Unfunded {
	m := &pb.Unfunded{Cycle: cycle, Total: l.total}
	for _, one := range slices.Concat(l.byLedger[protocol.ReserveLedger], l.byLedger[protocol.TitleNet]) {
		m.Accounts = append(m.Accounts, &pb.UnfundedAccount{
			Member: net.MemberName(one.account.Member()), Asset: net.AssetName(one.account.Asset()), Short: one.short.String(),
		})
	}
	return m
}
