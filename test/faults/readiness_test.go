//go:build long

package faults

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// readyz returns what a node's probe answers, as in "503 it is behind".
func (s *story) readyz(id protocol.NodeID) string {
	response, err := http.Get("http://" + s.Local.DebugAddress(id) + "/readyz")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	why, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(why))
}

func (s *story) awaitReadyz(id protocol.NodeID, prefix string) {
	s.await(fmt.Sprintf("/readyz at %s to say %q", id, prefix), func() bool { return strings.HasPrefix(s.readyz(id), prefix) })
}

// operate runs a command of the program, and returns its exit code and its output, as in "3 NOT YET".
func (s *story) operate(program string, args ...string) string {
	cmd := exec.CommandContext(s.ctx, program, args...)
	out, _ := cmd.CombinedOutput()
	return fmt.Sprint(cmd.ProcessState.ExitCode(), " ", string(out))
}

func (s *story) wantText(text, prefix string, phrases ...string) {
	if !strings.HasPrefix(text, prefix) || slices.ContainsFunc(phrases, func(phrase string) bool { return !strings.Contains(text, phrase) }) {
		s.failf("want %q and %q in: %s", prefix, phrases, text)
	}
}

// strandHandover leaves a ledger with a handover to order, its old holder stopped, and another replica down.
func (s *story) strandHandover(seat, down protocol.NodeID, mayDestroyKey func(...string) string) *localnet.Successor {
	s.kill(down)
	// The handover waits for both ledgers, so TitleNet's absence holds open the moment in which the operator acts.
	s.must(s.Local.Partition(titleNet...))
	successor, err := s.Local.Nominate(seat)
	s.must(err)
	s.must(s.Local.Enact(s.ctx, s.client, successor.Change))
	s.await("ReserveLedger's receipt for the amendment", func() bool { return s.answeredAmendment(protocol.ReserveLedger) })
	s.kill(seat)
	s.wantText(mayDestroyKey(), "3 NOT YET", "still hold the seat")

	s.Local.Heal()
	s.must(successor.Seat(s.ctx, s.client))
	return successor
}

func TestANewcomerGetsItsLogPastTheHandoverWithoutTheOldKey(t *testing.T) {
	t.Parallel()
	program := harness.Korvane(t)
	tell(t, cycles(t, generate.Margin, 10), nil, func(s *story) {
		seat, down := reserve[1], reserve[2]
		oldConfig := s.Local.ConfigPath(seat)
		mayDestroyKey := func(flags ...string) string {
			return s.operate(program, append([]string{"may-destroy", "key", "--config", oldConfig}, flags...)...)
		}
		s.strandHandover(seat, down, mayDestroyKey)
		for _, id := range without(reserve, down, seat) {
			s.awaitReadyz(id, "503 its log is not past the handover to epoch 1")
		}
		s.wantText(mayDestroyKey(), "3 NOT YET", "only 0 of ReserveLedger's nodes are past")
		s.start(seat)
		s.wantText(mayDestroyKey("--wait"), "0 YES")
		s.settles()
		s.start(down)
	})
}

// One replica is down, and another is stopped just after the motion to change its keys is enacted. The newcomer
// starts on the same folder. Before version 3 the log cannot order the handover without the old key, which must not be destroyed now.
func TestAKeyThatTheLogStillNeedsMayNotBeDestroyed(t *testing.T) {
	t.Parallel()
	program := harness.Korvane(t)
	tell(t, cycles(t, generate.Margin, 10), func(g *protocol.Genesis, _ *localnet.Options) { g.Version = 2 }, func(s *story) {
		seat, down := reserve[1], reserve[2]
		oldConfig, oldFolder := s.Local.ConfigPath(seat), s.Local.DataDir(seat)
		mayDestroyKey := func(flags ...string) string {
			return s.operate(program, append([]string{"may-destroy", "key", "--config", oldConfig}, flags...)...)
		}
		successor := s.strandHandover(seat, down, mayDestroyKey)
		newFolder := s.Local.DataDir(seat)
		s.must(os.Rename(oldFolder, newFolder))
		s.start(seat)
		for _, id := range without(reserve, down) {
			s.awaitReadyz(id, "503 its log is not past the handover to epoch 1")
		}
		s.wantText(mayDestroyKey(), "3 NOT YET", "only 0 of ReserveLedger's nodes are past", "Start the old node again")
		s.await("status to name the handover", func() bool {
			report := s.operate(program, "status", "--genesis", s.Local.GenesisPath())
			return strings.HasPrefix(report, "3 STALLED") && strings.Contains(report, "reserve/1 (no vote yet)") && strings.Contains(report, "start the old reserve/1 again")
		})

		// The operator does as told: stops the newcomer, and gives the folder back to the old key until that stops by itself.
		s.kill(seat)
		s.must(os.Rename(newFolder, oldFolder))
		s.must(successor.Start()) // Now that is the predecessor.
		s.awaitRetired(seat, 1)
		s.wantText(mayDestroyKey(), "3 NOT YET", "only 2 of ReserveLedger's nodes are past")
		s.must(os.Rename(oldFolder, newFolder))
		s.start(seat)
		s.wantText(mayDestroyKey("--wait"), "0 YES")
		s.must(os.Remove(filepath.Join(filepath.Dir(oldConfig), "node.key")))
		s.awaitReadyz(seat, "200")
		s.settles()
		s.start(down)
	})
}

func TestANodeThatFallsBehindIsNoLongerReady(t *testing.T) {
	t.Parallel()
	dropping := harness.Build(t, harness.DroppingProgram)
	tell(t, cycles(t, generate.Margin, 8), func(_ *protocol.Genesis, o *localnet.Options) { o.Binary = dropping }, func(s *story) {
		for _, id := range (nodes{authorities[2], titleNet[3]}) {
			s.awaitReadyz(id, "200")
			s.dropMessages("deaf", id)
			s.awaitReadyz(id, "503 it is behind: it has committed cycle")
			if info := s.infos(nodes{id})[0]; info.Ready || !info.Behind || !info.Signing {
				s.failf("cycles behind, %s says %+v", id, info)
			}
			s.dropMessages("", id)
			s.awaitReadyz(id, "200")
		}
		// A node that hears nobody cannot know how far behind it is.
		victim := reserve[0]
		s.must(s.Local.Partition(victim))
		s.awaitReadyz(victim, "503 it hears 0 of its peers")
		s.Local.Heal()
		s.awaitReadyz(victim, "200")
	})
}

// A Byzantine authority has a batch ordered whose last honest copy is on the disk of a worker that has been stopped.
// Nothing can settle without it. The nodes say that they are behind, the disk may not be destroyed, and a start mends it.
func TestTheDiskOfAStoppedWorkerIsKeptWhileItsBatchIsNeeded(t *testing.T) {
	t.Parallel()
	program := harness.Korvane(t)
	tell(t, cycles(t, generate.Margin, 4), oneShardAndNoWorkers, func(s *story) {
		mover, byzantine, target := authorities[0], authorities[3], authorities[6]
		_, err := s.Local.AddWorker(mover, 0)
		s.must(err)
		worker := s.processes(mover)[1]
		mayDestroyDisk := func() string {
			return s.operate(program, "may-destroy", "disk", "--config", filepath.Join(filepath.Dir(worker.DataDir()), "node.toml"))
		}
		s.must(worker.Start())
		s.awaitHolders(mover, 1)
		s.wantText(mayDestroyDisk(), "3 NOT YET", "A process is running")
		s.must(worker.Kill())
		s.awaitHolders(mover, 0)
		s.awaitCycle(s.CyclesBefore + 1)
		s.await("the disk to be kept for its batches", func() bool { return strings.Contains(mayDestroyDisk(), "may need a batch from this disk") })

		s.orderBatchThatIsOnlyAt(worker, byzantine, target)

		s.await("every honest authority to say that it is behind", func() bool {
			return !slices.ContainsFunc(s.infos(without(authorities, byzantine)), func(info client.Info) bool { return !info.Behind || info.Ready })
		})
		s.wantText(s.readyz(target), "503 it is behind")
		s.wantText(mayDestroyDisk(), "3 NOT YET", "authority/6: behind")
		s.must(worker.Start())
		s.settles()
		s.start(byzantine)
	})
}

func oneShardAndNoWorkers(g *protocol.Genesis, o *localnet.Options) {
	g.Shards = 1
	o.WorkersAt = map[protocol.NodeID]int{}
	for _, id := range authorities {
		o.WorkersAt[id] = 0
	}
}

// orderBatchThatIsOnlyAt puts a batch on a stopped worker's disk, and has one authority offer it to another with five signatures.
func (s *story) orderBatchThatIsOnlyAt(worker localnet.Process, byzantine, target protocol.NodeID) {
	// The batch names a cycle so far ahead that it cannot lapse, however slow this host is.
	batch := intake.Batch{Header: intake.Header{Origin: byzantine.Index(), Cycle: s.Network.LastCycle()}, Rows: intake.SignedRows(s.Network, s.sign(s.w.Trades[0]))}
	blobs, err := blob.Open(filepath.Join(worker.DataDir(), "blobs"))
	s.must(err)
	hashes, err := blobs.Put(batch.Encode())
	s.must(errors.Join(err, blobs.Close()))
	stored := protocol.Attestation{Claim: intake.StoredClaim(0, batch.Cycle, hashes[0])}
	for i, id := range authorities[:5] {
		signature, err := s.keysOf(id).Attest.Sign(s.Network.ClaimDigest(stored.Claim))
		s.must(err)
		stored.Shares = append(stored.Shares, protocol.SignatureShare{Signer: uint8(i), Signature: signature})
	}
	s.kill(byzantine)
	links := s.impersonate(byzantine, s.keysOf(byzantine), target)
	defer links.Close()
	const kindEntries = 2
	entry := machine.Entry{Attestation: stored}.Encode()
	s.await("the batch to be ordered", func() bool {
		links.Send(int(target), transport.Urgent, replica.TopicLog, append(binary.BigEndian.AppendUint32([]byte{kindEntries}, uint32(len(entry))), entry...))
		return slices.ContainsFunc(s.entries(protocol.Council), func(e machine.Entry) bool { return e.Claim == stored.Claim })
	})
	s.must(links.Close())
}

// metric returns the value of one of a node's metrics that has no labels, or nothing.
func (s *story) metric(id protocol.NodeID, name string) string {
	response, err := http.Get("http://" + s.Local.DebugAddress(id) + "/metrics")
	s.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	s.must(err)
	_, rest, _ := strings.Cut(string(text), "\n"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

func TestNoDiskIsGivenUpWhileANodeLacksArchivedHistory(t *testing.T) {
	t.Parallel()
	g, program := protocol.DefaultGenesis("archives"), harness.Korvane(t)
	g.TradeDays, g.Shards = 1, 1
	tellOverDays(t, g, 0, 0, func(s *story) {
		lacking, leaving, authority := titleNet[0], titleNet[1], authorities[0]
		mayDestroyDisk := func(id protocol.NodeID) string {
			return s.operate(program, "may-destroy", "disk", "--config", s.Local.ConfigPath(id))
		}
		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 9}}})
		s.skipTo(1)
		s.skipTo(2)
		s.kill(authority)
		// The disk has vouched for no batch since cycle 1, so its batches lapse with the cut of cycle 3.
		s.await("the disk to be kept for its batches", func() bool {
			answer := mayDestroyDisk(authority)
			s.wantText(answer, "3 NOT YET")
			return strings.Contains(answer, "until cycle 3 is cut")
		})
		s.passTime(3 * day)
		s.await("the batches to lapse", func() bool { return strings.HasPrefix(mayDestroyDisk(authority), "0 YES") })
		s.skipTo(8)
		s.skipTo(16)
		s.await("history to move to the archive folder", func() bool { return s.logged(lacking, "moved history") > 0 })

		// The archive folder is lost, and for a while the node cannot make another.
		s.kill(lacking)
		folder := filepath.Join(s.Local.DataDir(lacking), "archive")
		s.must(errors.Join(os.RemoveAll(folder), os.WriteFile(folder, nil, 0o600)))
		s.start(lacking)
		s.await("the node to fail to fetch its archive", func() bool { return s.logged(lacking, "cannot repair the archive folder") > 0 })
		if days := s.metric(lacking, "korvane_archive_missing_dates"); days == "" || days == "0" {
			s.failf("without its archive folder, %s lacks %q days", lacking, days)
		}
		// The command's own clock is days behind the nodes', so its verdict on the cycles says nothing here.
		s.wantText(s.operate(program, "status", "--genesis", s.Local.GenesisPath()), "", "! Archived history is missing at titlenet/0")
		s.kill(leaving)
		s.await("the disk to be kept for its history", func() bool {
			answer := mayDestroyDisk(leaving)
			s.wantText(answer, "3 NOT YET")
			return strings.Contains(answer, "titlenet/0: it lacks")
		})

		s.must(os.Remove(folder))
		s.await("the disk to be given up", func() bool { return strings.HasPrefix(mayDestroyDisk(leaving), "0 YES") })
		if days := s.metric(lacking, "korvane_archive_missing_dates"); days != "0" {
			s.failf("with its archive folder back, %s lacks %q days", lacking, days)
		}
	})
}

// The council process has twenty days of cuts in its own log, and no process of its authority runs the shard.
func TestACouncilProcessNetsArchivedCyclesWithoutItsWorkers(t *testing.T) {
	t.Parallel()
	const days = 20
	g := protocol.DefaultGenesis("archived cycles")
	g.Shards = 1
	tellOverDays(t, g, 1, days, func(s *story) {
		victim := authorities[4]
		s.awaitState(s.trade("old", s.Network.Day(1), 10), client.Forgotten)
		s.awaitCycle(days)
		s.kill(victim)
		own := s.processes(victim)[0]
		s.must(errors.Join(own.Wipe(), own.Start()))
		s.await("the council process to net the old cycles", func() bool { return s.settled(victim) == days })
		if s.logged(victim, "rebuilding from the peers' checkpoint") > 0 {
			s.failf("%s synced its state past the cycles, and did not net them", victim)
		}
	})
}

// What the others would need for a restart rots while they run, and the last sound copy is on a disk that is to be given up.
func TestNoDiskIsGivenUpWhileTheOthersCouldNotRestart(t *testing.T) {
	for name, files := range map[string]string{"blocks": "log/blocks/*.blocks", "checkpoints": "*/checkpoints/*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, program := protocol.DefaultGenesis("rot"), harness.Korvane(t)
			tellOverDays(t, g, 0, 0, func(s *story) {
				leaving, others := reserve[0], reserve[1:]
				mayDestroyDisk := func() string {
					return s.operate(program, "may-destroy", "disk", "--config", s.Local.ConfigPath(leaving))
				}
				s.pruneLogs(protocol.ReserveLedger)
				s.skipTo(2)
				mint := protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: []protocol.Posting{{Member: outsider(1), Asset: protocol.CashName, Amount: 4711}}}
				s.issue(mint)
				filesOf := func(id protocol.NodeID) []string {
					paths, err := filepath.Glob(filepath.Join(s.Local.DataDir(id), files))
					s.must(err)
					return slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".tmp") })
				}
				s.await("all to have the same files", func() bool {
					return !slices.ContainsFunc(others, func(id protocol.NodeID) bool {
						own, theirs := filesOf(leaving), filesOf(id)
						return s.height(id) != s.height(leaving) || len(own) == 0 || len(theirs) == 0 || filepath.Base(own[len(own)-1]) != filepath.Base(theirs[len(theirs)-1])
					})
				})
				s.kill(leaving)
				for _, id := range others {
					for _, path := range filesOf(id) {
						s.must(os.WriteFile(path, []byte("rot"), 0o600))
					}
				}
				if !strings.HasPrefix(mayDestroyDisk(), "0 YES") {
					s.start(leaving)
					asked := time.Now()
					for _, id := range others {
						s.await("the others to repair themselves", func() bool {
							whole, _ := s.client.UnconfirmedWholeSince(s.ctx, id, asked, protocol.Mark{})
							return whole
						})
					}
					s.kill(leaving)
					s.await("the disk to be given up", func() bool { return strings.HasPrefix(mayDestroyDisk(), "0 YES") })
				}
				s.kill(others...)
				s.must(s.processes(leaving)[0].Wipe())
				s.start(reserve...)
				s.await("the deposit to be read", func() bool {
					held, err := s.as(outsider(1)).UnconfirmedPositions(s.ctx, leaving, client.Query{})
					return err == nil && held.Of(protocol.CashName).Available == 4711
				})
			})
		})
	}
}
