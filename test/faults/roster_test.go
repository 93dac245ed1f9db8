//go:build long

package faults

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

func withOutsiders(g *protocol.Genesis, _ *localnet.Options) { addOutsiders(g, 2) }

func (s *story) replace(id protocol.NodeID) { s.must(s.Local.Replace(s.ctx, s.client, id)) }

// nominate starts a successor, and has its seat enacted.
func (s *story) nominate(id protocol.NodeID) *localnet.Successor {
	successor, err := s.Local.Nominate(id)
	s.must(err)
	s.must(successor.Start())
	s.must(s.Local.Enact(s.ctx, s.client, successor.Change))
	return successor
}

// genesis returns a network that has heard of no handover.
func (s *story) genesis() *protocol.Network {
	network, err := config.ReadGenesis(s.Local.GenesisPath())
	s.must(err)
	return network
}

// awaitRetired waits until a seat's former holders have stopped by themselves so many times.
func (s *story) awaitRetired(id protocol.NodeID, times int) {
	s.await(fmt.Sprint("the old ", id, " to stop"), func() bool {
		return len(slices.DeleteFunc(s.Local.Exits(), func(e localnet.Exit) bool {
			return e.Node != id || e.Worker != 0 || e.Code != localnet.RetiredCode || !strings.Contains(e.Log, "this node has been replaced")
		})) >= times
	})
}

// pledge makes a reservation between the two outsiders, and returns the function that draws it.
func (s *story) pledge(ledger protocol.Group) (draw func()) {
	member, beneficiary, asset := s.as(outsider(0)), s.as(outsider(1)), s.assetOf(ledger)
	s.issue(protocol.Transaction{Ledger: ledger, Kind: protocol.Mint, ID: "pledged", Postings: []protocol.Posting{{Member: outsider(0), Asset: asset, Amount: 7}}})
	request := func(by *client.Handle, q protocol.Request, want client.State) {
		s.must(by.SignRequest(&q))
		_, err := by.Reserve(s.ctx, q)
		s.must(err)
		s.await(fmt.Sprint("the reservation to be ", want), func() bool {
			r, err := member.Reservation(s.ctx, outsider(0), asset)
			s.must(err)
			return r.State == want
		})
	}
	q := protocol.Request{Action: protocol.Margin, ID: asset, Member: outsider(0), Beneficiary: outsider(1), Asset: asset, Amount: 7}
	request(member, q, client.Held)
	return func() {
		q.Action, q.ID, q.Reservation = protocol.Draw, "draw "+asset, asset
		request(beneficiary, q, client.Drawn)
		s.await("the beneficiary to have the amount", func() bool {
			got, err := beneficiary.LedgerPositions(s.ctx, ledger, client.Query{})
			s.must(err)
			return slices.Equal(got.Positions, []client.Position{{Asset: asset, Available: 7}})
		})
	}
}

func TestSeatsChangeHandsAndReservationsSurvive(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 14), withOutsiders, func(s *story) {
		drawBonds, drawCash := s.pledge(protocol.TitleNet), s.pledge(protocol.ReserveLedger)
		alive, dead := nodes{authorities[1], titleNet[2]}, nodes{authorities[4], reserve[0]}
		s.kill(dead...)
		// One successor comes late, and takes over the disk of the node before it.
		disk := s.Local.DataDir(dead[1])
		late, err := s.Local.Nominate(dead[1])
		s.must(err)
		s.must(s.Local.Enact(s.ctx, s.client, late.Change))
		s.must(late.Seat(s.ctx, s.client))
		s.must(os.Rename(disk, s.Local.DataDir(dead[1])))
		s.start(dead[1])
		for _, id := range slices.Concat(dead[:1], alive) {
			s.replace(id)
		}
		for _, id := range alive {
			s.awaitRetired(id, 1)
		}
		s.leanOn(slices.Concat(alive, dead), func() {
			drawBonds()
			drawCash()
		})
		if last := s.cycle(s.settled(authorities...)); last.Attempts[len(last.Attempts)-1].Epoch != 4 {
			s.failf("after four handovers a proposal has the epoch %d", last.Attempts[len(last.Attempts)-1].Epoch)
		}
	})
}

func TestWorkersFollowAHandover(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 8), func(g *protocol.Genesis, o *localnet.Options) { g.Shards, o.Workers = 2, 1 }, func(s *story) {
		first := s.sign(s.w.Trades[0])
		s.replace(authorities[2])
		s.await("the old worker to stop", func() bool {
			return slices.ContainsFunc(s.Local.Exits(), func(e localnet.Exit) bool { return e.Worker == 1 && e.Code == localnet.RetiredCode })
		})
		s.leanOn(authorities[2:3], func() {
			if a := s.submit([]protocol.Obligation{first})[0]; !a.Saved() || a.BuildProof().Epoch != 1 {
				s.failf("after the handover the answer is %+v", a)
			}
		})
	})
}

// After three changes no quorum is left that could have signed anything of the first cycle.
func TestThePastIsProvedAfterThreeSeatsHaveChanged(t *testing.T) {
	t.Parallel()
	tellPruned(t, 15, func(p *past) {
		first := p.CyclesBefore + 1
		attempts := p.cycle(first).Attempts
		old := attempts[len(attempts)-1]
		absent, sleeper := authorities[5], client.New(p.genesis())
		defer sleeper.Close()
		history := filepath.Join(t.TempDir(), "history")
		p.must(audit.Export(p.ctx, p.client, history, audit.AllParts(p.Local.GenesisPath()), hung, nil))
		p.kill(absent)
		for _, id := range slices.Concat(authorities[:3], titleNet[:2]) {
			p.replace(id)
		}
		p.start(absent)
		p.prune()
		wiped := nodes{authorities[6], titleNet[3]}
		p.each(p.Local.Wipe, wiped...)
		p.start(wiped...)
		p.kill(authorities[3:5]...)
		p.kill(titleNet[2])
		p.settles()
		p.recall()

		key, err := config.ReadKey(p.Local.MemberKeyPath(outsider(0)))
		p.must(err)
		again, err := sleeper.As(outsider(0), key).Cycle(p.ctx, first)
		p.must(err)
		certificate, fresh := protocol.Certificate{Digest: old.Digest, Verdict: protocol.Commit}, again.Attempts[len(attempts)-1].Certificate
		if old.Certificate.Epoch != 0 || fresh.Epoch != 5 || fresh.Claim != old.Certificate.Claim {
			p.failf("the certificate was %+v, and is now %+v", old.Certificate.Attestation, fresh.Attestation)
		}
		p.must(sleeper.Network().VerifyCertificate(certificate, fresh))
		p.must(sleeper.Network().Verify(old.Certificate.Attestation))
		// A reader who knows the handovers needs three of the old signers to be seated still, or else a path to a handover.
		seated := slices.DeleteFunc(slices.Clone(old.Certificate.Shares), func(s protocol.SignatureShare) bool { return s.Signer < 3 })
		if err := sleeper.Network().VerifyCertificate(certificate, old.Certificate); (err == nil) != (len(seated) >= 3) {
			p.failf("the old certificate has %d signers who are not retired, and gives %v", len(seated), err)
		}
		commit, err := sleeper.As(outsider(0), key).ProveCommit(p.ctx, first)
		p.must(err)
		p.must(sleeper.Network().VerifyCommit(commit))
		if commit.Handover != 1 || commit.Proposal != old.Proposal {
			p.failf("the commit of the first cycle is proved by %+v", commit)
		}
		kept := &protocol.OutcomeProof{Commits: []protocol.CommitProof{{Proposal: old.Proposal, Certificate: old.Certificate}}}
		anchored, err := sleeper.Anchor(p.ctx, kept)
		if p.must(err); !anchored.Permanent() || sleeper.Network().VerifyCommit(&anchored.Commits[0]) != nil {
			p.failf("without a key, the old certificate leads to %+v", anchored.Commits[0])
		}
		kept.Commits[0].Proposal.Legs++
		_, err = sleeper.Anchor(p.ctx, kept)
		if _, forged := errors.AsType[*client.FalseProofError](err); !forged {
			p.failf("a commit that never was gives %v", err)
		}
		p.must(p.genesis().VerifyCertificate(certificate, old.Certificate))
		p.start(authorities[3], authorities[4], titleNet[2])

		for _, name := range slices.Concat(auditlog.Names(p.Network, protocol.Council)[:2], auditlog.Names(p.Network, protocol.TitleNet)) {
			file, err := os.Open(filepath.Join(history, name.File()))
			p.must(err)
			blocks, err := auditlog.NewReader(file, p.genesis(), name)
			p.must(errors.Join(err, file.Close()))
			var shard *uint32
			if name == auditlog.Shard(0) {
				shard = new(uint32)
			}
			end := blocks.SignedHead.Claim
			p.await("the nodes to confirm the old "+name.File(), func() bool { return sleeper.CheckAuditLog(p.ctx, end, shard) == nil })
			end.Root[0]++
			if err := sleeper.CheckAuditLog(p.ctx, end, shard); err == nil {
				p.failf("a forged %s is confirmed", name.File())
			}
		}
	})
}

func TestTheOldRosterServesUntilBothLedgersHaveLearned(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 10), withOutsiders, func(s *story) {
		s.must(s.Local.Partition(titleNet...))
		successor := s.nominate(authorities[0])
		// With two others down, nothing is signed without the outgoing authority.
		s.kill(authorities[5:]...)
		draw := s.pledge(protocol.ReserveLedger)
		if epoch := s.client.Network().Epoch(); epoch != 0 {
			s.failf("epoch %d began while TitleNet was cut off", epoch)
		}

		s.kill(everyone...)
		s.must(successor.Kill())
		s.Local.Heal()
		s.must(successor.Start())
		s.each(s.Local.StartNode, without(everyone, authorities[5:]...)...)
		s.must(successor.Seat(s.ctx, s.client))
		s.awaitRetired(authorities[0], 1)
		s.settles()
		draw()
		s.start(authorities[5:]...)
	})
}

// The handover is signed while TitleNet can order nothing, and then everything dies. One
// replica stays dead, so the last blocks of the epoch need the vote of the retired one.
func TestEverythingDiesBetweenAHandoverAndItsOrdering(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 10), nil, func(s *story) {
		outgoing, dead := titleNet[0], titleNet[3]
		s.must(s.Local.Partition(reserve...))
		successor := s.nominate(outgoing)
		s.await("TitleNet's receipt for the amendment", func() bool { return s.answeredAmendment(protocol.TitleNet) })
		s.cut(titleNet, titleNet)
		s.Local.Mend(reserve, authorities)
		s.Local.Mend(authorities, reserve)
		s.must(successor.Seat(s.ctx, s.client))
		s.await("a replica to hear of the handover", func() bool { return s.logged(titleNet[1], "a seat has changed hands") > 0 })
		if s.logged(titleNet[1], "the log has ordered a handover") > 0 {
			s.failf("TitleNet has ordered the handover already")
		}

		s.kill(everyone...)
		s.must(successor.Kill())
		s.Local.Heal()
		s.must(successor.Start()) // Now that is the predecessor.
		s.start(without(everyone, dead)...)
		s.awaitRetired(outgoing, 1)
		s.settles()
		s.start(dead)
	})
}

// Two changes of TitleNet's seats fall due together, while it can order nothing. The first seat's holder
// is dead, and its successor late. If the second were retired too, no quorum would be left to order either handover.
func TestASecondSeatWaitsUntilItsGroupHasPassedTheFirst(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 10), nil, func(s *story) {
		dead, outgoing := titleNet[3], titleNet[0]
		s.kill(dead)
		s.must(s.Local.Partition(reserve...))
		first, second := s.nominate(dead), s.nominate(outgoing)
		s.must(first.Kill())
		s.await("TitleNet's receipts for the amendments", func() bool { return s.answeredAmendment(protocol.TitleNet) })
		s.cut(titleNet, titleNet)
		s.Local.Mend(reserve, authorities)
		s.Local.Mend(authorities, reserve)
		s.await("the council to make the second handover, or to hold it back", func() bool {
			return s.handoversAt(authorities[0]) > 1 || s.logged(authorities[0], "a handover waits") > 0
		})
		if s.logged(titleNet[1], "the log has ordered a handover") > 0 {
			s.failf("TitleNet has ordered a handover already")
		}

		s.must(first.Seat(s.ctx, s.client))
		s.Local.Heal()
		s.settles()
		if s.handoversAt(authorities[0]) > 1 {
			s.failf("the second handover has not waited for the first newcomer")
		}
		s.start(dead)
		s.must(second.Seat(s.ctx, s.client))
		s.settles()
		s.awaitRetired(outgoing, 1)
	})
}

// Were the council to go on changing, TitleNet's log would count ever more retired keys, until a
// Byzantine replica could have it order an instruction that no honest authority had signed.
func TestTheCouncilChangesNoFasterThanTheLedgersFollow(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 10), nil, func(s *story) {
		s.must(s.Local.Partition(reserve...))
		first, second, observer := s.nominate(authorities[0]), s.nominate(authorities[1]), authorities[6]
		s.await("TitleNet's receipts for the amendments", func() bool { return s.answeredAmendment(protocol.TitleNet) })
		s.cut(titleNet, titleNet)
		s.Local.Mend(reserve, authorities)
		s.Local.Mend(authorities, reserve)
		s.must(first.Seat(s.ctx, s.client))
		s.await("the council to wait for TitleNet", func() bool {
			if s.handoversAt(observer) > 1 {
				s.failf("the council is two handovers ahead of TitleNet's log")
			}
			return s.logged(observer, "of=titlenet") > 0
		})
		s.Local.Heal()
		s.must(second.Seat(s.ctx, s.client))
		s.settles()
	})
}

// handoversAt counts those that a node has heard of. Its workers write to the same log, and are left out.
func (s *story) handoversAt(id protocol.NodeID) int {
	return s.logged(id, `"a seat has changed hands" node=`+id.String()+" ")
}

// answeredAmendment reports whether the council's log has a ledger's receipt for the latest amendment.
func (s *story) answeredAmendment(ledger protocol.Group) bool {
	net := s.client.Network()
	amendment := net.Amendments()[net.ConfigVersion-1].Append(nil)
	for _, e := range s.entries(ledger) {
		if slices.ContainsFunc(e.Items, func(item []byte) bool { return string(item) == string(amendment) }) {
			receipt := protocol.Slot{Kind: protocol.Receipt, Stream: uint16(ledger), Number: e.Claim.Number}
			return slices.ContainsFunc(s.entries(protocol.Council), func(e machine.Entry) bool { return e.Claim.Slot == receipt })
		}
	}
	return false
}

func (s *story) keysOf(id protocol.NodeID) config.Keys {
	keys, err := config.ReadNodeKeys(filepath.Join(filepath.Dir(s.Local.ConfigPath(id)), "node.key"))
	s.must(err)
	return keys
}

// impersonate dials one authority with the link key of another.
func (s *story) impersonate(self protocol.NodeID, keys config.Keys, target protocol.NodeID) *transport.Transport {
	peers := make([]transport.Peer, protocol.Nodes)
	peers[self].Key = keys.Info("", "").LinkKey
	peers[target] = transport.Peer{Key: s.Network.Node(target).LinkKey, Address: s.Network.Node(target).PeerAddress}
	links, err := transport.New(transport.Config{Self: int(self), Peers: peers, Key: keys.Link, Listen: "127.0.0.1:0", Genesis: s.Network.ID})
	s.must(err)
	s.must(links.Start())
	return links
}

// Three retired keys and two Byzantine nodes are a quorum of the genesis.
func TestRetiredKeysSignInVain(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 12), nil, func(s *story) {
		// The council awaits no seal of this configuration version, so the log may order one to no effect.
		sealed := func(root byte) (protocol.Claim, []byte) {
			a := protocol.Attestation{Claim: protocol.Claim{Slot: protocol.Slot{Kind: protocol.Enacted, Number: 1000}, Root: protocol.Hash{root}}}
			for i, id := range authorities[:5] {
				signature, err := s.keysOf(id).Attest.Sign(s.Network.ClaimDigest(a.Claim))
				s.must(err)
				a.Shares = append(a.Shares, protocol.SignatureShare{Signer: uint8(i), Signature: signature})
			}
			a.Epoch = s.client.Network().Epoch()
			s.must(s.client.Network().Verify(a))
			return a.Claim, machine.Entry{Attestation: a}.Encode()
		}
		forged, forgery := sealed(1)
		retiredKeys, byzantine, target := s.keysOf(authorities[0]), authorities[3], authorities[6]
		for _, id := range authorities[:3] {
			s.replace(id)
		}
		control, genuine := sealed(2)

		// The Byzantine node offers the forgery, and right behind it the like by the present keys.
		s.kill(byzantine)
		links := s.impersonate(byzantine, s.keysOf(byzantine), target)
		defer links.Close()
		const kindEntries = 2
		msg := []byte{kindEntries}
		for _, entry := range [][]byte{forgery, genuine} {
			msg = append(binary.BigEndian.AppendUint32(msg, uint32(len(entry))), entry...)
		}
		ordered := func(claim protocol.Claim) bool {
			return slices.ContainsFunc(s.entries(protocol.Council), func(e machine.Entry) bool { return e.Claim == claim })
		}
		s.await("the genuine entry to be ordered", func() bool {
			links.Send(int(target), transport.Urgent, replica.TopicLog, msg)
			return ordered(control)
		})
		if ordered(forged) {
			s.failf("the log ordered what retired keys had signed")
		}
		s.must(links.Close())
		s.start(byzantine)

		stranger := s.impersonate(authorities[0], retiredKeys, target)
		defer stranger.Close()
		s.await("the retired link key to be refused", func() bool {
			text, err := os.ReadFile(s.Local.LogPath(target))
			s.must(err)
			return strings.Contains(string(text), fmt.Sprintf("it showed %x", retiredKeys.Info("", "").LinkKey))
		})
	})
}
