//go:build long

package governance

import (
	"context"
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

func either[T any](enacted bool, before, after T) T {
	if enacted {
		return after
	}
	return before
}

// try has four approve a change, and probes that it has done nothing, even after two cuts and a fault.
// Then a fifth approves, and it probes again.
func (c *cluster) try(change protocol.Change, stop func(protocol.NodeID) error, hit []protocol.NodeID, probe func(enacted bool)) {
	c.Log(change)
	m := protocol.Motion{Mover: 2, Lapses: time.Now().Add(time.Hour).UnixMilli(), Changes: []protocol.Change{change}}
	digest, configVersion := c.Network().MotionDigest(m), c.client.Network().ConfigVersion
	mover, err := c.Operator(c.client, 2)
	c.must(err)

	c.must(c.Approve(c.ctx, c.client, m, 2, 0, 4, 5, 0, 2))
	c.restart(stop, hit...)
	c.cuts()
	d, err := mover.Motion(c.ctx, digest)
	c.must(err)
	c.must(c.client.Refresh(c.ctx))
	c.want(fmt.Sprint(d.State, d.Approvers, c.client.Network().ConfigVersion), fmt.Sprint(client.Open, []int{0, 2, 4, 5}, configVersion))
	probe(false)

	configVersion = c.client.Network().ConfigVersion // A probe may enact motions of its own.
	c.must(c.Approve(c.ctx, c.client, m, 3))
	d, err = mover.Await(c.ctx, digest)
	c.must(err)
	c.want(fmt.Sprint(d.State, d.Cycle+1, c.client.Network().ConfigVersion), fmt.Sprint(client.Enacted, c.client.Network().Since, configVersion+1))
	probe(true)
}

// withOnly leaves just a quorum of each group running, so that all of those must do their part.
func (c *cluster) withOnly(do func()) {
	spare := []protocol.NodeID{protocol.Council.Node(0), protocol.Council.Node(2), protocol.TitleNet.Node(0), protocol.ReserveLedger.Node(0)}
	for _, id := range spare {
		c.must(c.Kill(id))
	}
	do()
	c.restart(c.Kill, spare...)
}

// betweenCycles does something while no attempt is undecided and both ledgers have reported the last verdict.
// A ledger that stops before that report keeps the council from making another attempt.
func (c *cluster) betweenCycles(do func()) {
	c.must(c.Enact(c.ctx, c.client, protocol.Halt{}))
	// Each ledger answers in order. So the first two margins are held after the answers to any lock, and the next two after the reports of its verdict.
	for _, asset := range []string{cash, bond, cash, bond} {
		margin := protocol.Request{Action: protocol.Margin, ID: c.id(), Member: "bank", Beneficiary: "robbed", Asset: asset, Amount: 1}
		c.must(c.as("bank").SignRequest(&margin))
		results, err := c.as("bank").Reserve(c.ctx, margin)
		c.must(err)
		c.want(results[0].Applied(), true)
	}
	do()
	c.must(c.Enact(c.ctx, c.client, protocol.Resume{}))
}

// some names an authority and a replica of each ledger.
func some(authority, replica int) []protocol.NodeID {
	return []protocol.NodeID{protocol.Council.Node(authority), protocol.TitleNet.Node(replica), protocol.ReserveLedger.Node(replica)}
}

func TestChangesOfMembersAndSecurities(t *testing.T) {
	t.Parallel()
	c := start(t)
	finish := c.load()

	c.keys["newcomer"] = newKey("newcomer")
	c.try(protocol.Admit{Member: "newcomer", Key: c.keys["newcomer"].Public()}, c.Kill, some(3, 1), func(enacted bool) {
		c.want(c.mint("newcomer", cash, 100), either(enacted, protocol.UnknownMember, protocol.OK))
		o := c.trade("newcomer", "bank", bond, 1, 10)
		c.want(c.submit(o).Reason, either(enacted, protocol.UnknownMember, protocol.OK))
		_, err := c.newClient().As("newcomer", c.keys["newcomer"]).Positions(c.ctx, client.Query{})
		if c.want(refusal(err), either(enacted, protocol.BadPass, protocol.OK)); enacted {
			c.want(c.after(0, o).State, client.Settled)
		}
	})
	c.try(protocol.List{ISIN: newBond, FaceValue: 100}, c.Wipe, some(1, 2), func(enacted bool) {
		c.want(c.mint("bank", newBond, 100), either(enacted, protocol.UnknownSecurity, protocol.OK))
		o := c.trade("newcomer", "bank", newBond, 1, 10)
		if c.want(c.submit(o).Reason, either(enacted, protocol.UnknownSecurity, protocol.OK)); enacted {
			c.want(c.after(0, o).State, client.Settled)
		}
	})

	c.want(c.mint("suspect", cash, 100), protocol.OK)
	unpaid := c.trade("suspect", "bank", bond, 1, wealth)
	acknowledgement := c.submit(unpaid)
	suspended := func(is bool) {
		c.settles()
		c.want(c.submit(c.trade("suspect", "bank", bond, 1, 1)).Reason, either(is, protocol.OK, protocol.MemberSuspended))
		c.want(c.pay(c.as("suspect"), c.id()), either(is, protocol.OK, protocol.MemberSuspended))
		c.want(c.submit(unpaid), acknowledgement)
	}
	c.try(protocol.Suspend{Member: "suspect"}, c.Kill, localnet.All(), func(enacted bool) {
		suspended(enacted)
		s := c.after(c.client.Network().Since, unpaid)
		c.want(fmt.Sprint(s.State, s.Reason), either(enacted, fmt.Sprint(client.Carried, protocol.OK), fmt.Sprint(client.Rejected, protocol.MemberSuspended)))
	})
	c.try(protocol.Reinstate{Member: "suspect"}, c.Wipe, some(4, 3), func(enacted bool) {
		suspended(!enacted)
		c.want(c.after(0, unpaid).Reason, protocol.MemberSuspended)
	})

	undelivered := c.save(c.trade("bank", "poor", doomedBond, 1, 1))
	delisted := func(is bool) {
		c.settles()
		c.want(c.submit(c.trade("bank", "robbed", doomedBond, 1, 1)).Reason, either(is, protocol.OK, protocol.SecurityDelisted))
		c.want(c.mint("bank", doomedBond, 1), either(is, protocol.OK, protocol.SecurityDelisted))
		c.want(c.after(c.client.Network().Since, undelivered).Reason, either(is, protocol.OK, protocol.SecurityDelisted))
	}
	c.try(protocol.Delist{ISIN: doomedBond}, c.Kill, some(5, 2), delisted)

	thief, owner := c.as("robbed"), c.client.As("robbed", newKey("robbed"))
	honest := c.trade("robbed", "bank", bond, 1, 1)
	first := c.submit(honest)
	c.want(c.pay(thief, "before"), protocol.OK)
	rekeyed := func(is bool) {
		if is {
			c.keys["robbed"] = newKey("robbed")
		}
		c.settles()
		stolen := c.trade("bank", "robbed", bond, 1, 1)
		c.must(thief.SignObligation(&stolen))
		c.want(c.submit(stolen).Reason, either(is, protocol.OK, protocol.KeyReplaced))
		c.want(c.pay(thief, c.id()), either(is, protocol.OK, protocol.KeyReplaced))
		c.want(c.pay(owner, c.id()), either(is, protocol.BadSignature, protocol.OK))
		c.want(c.submit(honest), first)
		c.want(c.pay(thief, "before"), protocol.OK)
	}
	c.try(protocol.ReplaceKey{Member: "robbed", Key: newKey("robbed").Public()}, c.Wipe, some(5, 1), rekeyed)

	c.restart(c.Wipe, some(6, 2)...)
	c.withOnly(func() {
		rekeyed(true)
		delisted(true)
		c.want(c.after(0, c.save(c.trade("newcomer", "bank", newBond, 1, 10))).State, client.Settled)
	})
	finish()
	c.audit()
}

func TestChangesOfRules(t *testing.T) {
	t.Parallel()
	c := start(t)
	finish := c.load()

	c.try(protocol.SetCycle{MS: 300}, c.Kill, some(3, 1), func(enacted bool) {
		n := c.cuts()
		c.want(c.cycle(n+1).Cutoff.Sub(c.cycle(n).Cutoff), either(enacted, 250*time.Millisecond, 300*time.Millisecond))
		if time.Now().Before(c.cycle(n + 1).Cutoff) {
			c.Fatalf("cycle %d was cut before its time", n+1)
		}
	})

	c.want(c.mint("short", cash, 100), protocol.OK)
	unpaid := c.save(c.trade("short", "bank", bond, 1, wealth))
	c.try(protocol.SetExclusion{Rule: protocol.ExcludeMember}, c.Wipe, some(1, 2), func(enacted bool) {
		c.want(c.after(0, c.save(c.trade("short", "bank", bond, 1, 1))).State, either(enacted, client.Settled, client.Carried))
	})
	c.try(protocol.SetCarry{Cycles: 0}, c.Kill, some(5, 3), func(enacted bool) {
		c.want(c.after(c.timelyFrom(c.settles()), unpaid).Reason, either(enacted, protocol.OK, protocol.Shortfall))
	})

	var waiting protocol.Obligation
	halted := func(is bool) {
		if !is {
			c.settles()
			return
		}
		waiting = c.save(c.trade("bank", "robbed", bond, 1, 1))
		c.want(len(c.cycle(c.cuts()).Attempts), 0)
		c.want(c.status(waiting).State, client.Pending)
		c.want(c.pay(c.as("robbed"), c.id()), protocol.OK)
	}
	c.try(protocol.Halt{}, c.Kill, some(4, 1), halted)
	c.restart(c.Wipe, some(6, 3)...)
	c.withOnly(func() { halted(true) })
	c.try(protocol.Resume{}, c.Kill, localnet.All(), func(enacted bool) {
		if halted(!enacted); enacted {
			c.want(c.after(0, waiting).State, client.Settled)
		}
	})

	retired, err := c.Operator(c.client, 6)
	c.must(err)
	successor := c.client.AsOperator(6, newKey("successor"))
	c.try(protocol.ReplaceOperator{Authority: 6, Key: newKey("successor").Public()}, c.Wipe, some(5, 1), func(enacted bool) {
		m := protocol.Motion{Mover: 6, Lapses: time.Now().Add(time.Hour).UnixMilli(), Changes: []protocol.Change{protocol.Halt{}}}
		c.want(refusal(retired.Approve(c.ctx, m)), either(enacted, protocol.OK, protocol.BadPass))
		c.want(refusal(successor.Approve(c.ctx, m)), either(enacted, protocol.BadPass, protocol.OK))
	})

	// With a ledger away, the first cycle that finds it so stays undecided for an hour, or else is aborted.
	away := []protocol.NodeID{protocol.ReserveLedger.Node(1), protocol.ReserveLedger.Node(2)}
	c.try(protocol.SetDeadline{MS: 200}, c.Kill, some(3, 2), func(enacted bool) {
		from := c.settles() + 1
		c.betweenCycles(func() {
			c.must(c.Kill(away[0]))
			c.must(c.Kill(away[1]))
		})
		last := c.cuts()
		aborted := func() bool {
			for n := from; n <= last; n++ {
				for _, a := range c.cycle(n).Attempts {
					if a.Cause == "deadline" {
						return true
					}
				}
			}
			return false
		}
		if enacted {
			c.until(aborted)
		} else {
			c.want(aborted(), false)
		}
		c.restart(c.Kill, away...)
	})

	c.lapse()
	finish()
	c.audit()
}

// lapse has four approve the replacement of an authority, and the fifth come too late.
func (c *cluster) lapse() {
	m := protocol.Motion{Changes: []protocol.Change{protocol.ReplaceNode{Node: 3, Info: protocol.NodeInfo{
		AttestKey: newKey("attest").Public(), VoteKey: newKey("vote").Public(), LinkKey: newKey("link").Public(),
		PeerAddress: "127.0.0.1:1", APIAddress: "127.0.0.1:2",
	}}}}
	// On a slow host the four may need a longer life.
	for life := time.Second; ; life *= 2 {
		m.Lapses = time.Now().Add(life).UnixMilli()
		if err := c.Approve(c.ctx, c.client, m, 0, 1, 2, 3); refusal(err) != protocol.MotionClosed {
			c.must(err)
			break
		}
	}
	c.must(c.client.Network().Allows(m))
	configVersion := c.client.Network().ConfigVersion
	mover, err := c.Operator(c.client, 0)
	c.must(err)
	d, err := mover.Await(c.ctx, c.Network().MotionDigest(m))
	c.must(err)
	c.want(d.State, client.Lapsed)
	c.want(refusal(c.Approve(c.ctx, c.client, m, 4)), protocol.MotionClosed)
	c.want(refusal(c.Approve(c.ctx, c.client, m, 0)), protocol.MotionClosed)
	c.cuts()
	c.must(c.client.Refresh(c.ctx))
	c.want(c.client.Network().ConfigVersion, configVersion)
	c.want(c.client.Network().Epoch(), uint32(0))
}

func TestAReplayOutlivesAnAdmission(t *testing.T) {
	t.Parallel()
	harness.Play(t, harness.Workload(t, generate.Messy, nil), harness.Options{Options: replay.Options{
		Shards: 2,
		During: func(ctx context.Context, s *replay.Stage) error {
			connections, key := client.New(s.Network), newKey("newcomer")
			defer connections.Close()
			time.Sleep(time.Until(s.At(1500)))
			if err := s.Local.Enact(ctx, connections, protocol.Admit{Member: "newcomer", Key: key.Public()}, protocol.List{ISIN: newBond, FaceValue: 100}); err != nil {
				return err
			}
			_, err := connections.As("newcomer", key).Positions(ctx, client.Query{Assets: []string{newBond}})
			return err
		},
	}})
}
