package status

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// Destroying a key or a disk cannot be undone, so leave to do it takes a quorum of a group's present
// holders. Each answers over TLS, pinned to its key in the roster. The Byzantine nodes among them
// still leave more honest ones than a node that catches up needs to believe a block or a checkpoint.

// A Clearance says whether a key or a disk may be destroyed.
type Clearance struct {
	Yes bool `json:"yes"`
	// Reasons says why it may, or what it waits for.
	Reasons []string `json:"reasons"`
}

// String gives the answer, and then a line for each reason.
func (c Clearance) String() string {
	answer := "NOT YET"
	if c.Yes {
		answer = "YES"
	}
	return answer + "\n  " + strings.Join(c.Reasons, "\n  ") + "\n"
}

// objection says why a node's answers do not count, or nothing.
func (s *observations) objection(id protocol.NodeID) string {
	switch health := s.health(id); health {
	case Equivocated, Down, OtherGenesis:
		return string(health)
	}
	return ""
}

// poll counts the nodes of which objection has nothing to say, and describes the others.
func (s *observations) poll(ids []protocol.NodeID, objection func(protocol.NodeID) string) (count int, others []string) {
	for _, id := range ids {
		why := s.objection(id)
		if why == "" {
			why = objection(id)
		}
		if why == "" {
			count++
		} else {
			others = append(others, fmt.Sprintf("%s: %s", id, why))
		}
	}
	return count, others
}

// past counts the nodes of a group whose logs need no more votes from the key that was retired in an epoch.
func (s *observations) past(g protocol.Group, epoch uint32) (count int, others []string) {
	return s.poll(nodesOf(g, func(protocol.NodeID) bool { return true }), func(id protocol.NodeID) string {
		if s.infos[id].LogEpoch < epoch {
			return "its log is not past the handover"
		}
		return ""
	})
}

// addHandover warns while the key that was last retired from a group may still be needed.
func (r *Report) addHandover(s *observations, g protocol.Group) {
	seat := g.Node(0)
	for i := range g.Size() {
		if s.roster.Since(g.Node(i)) > s.roster.Since(seat) {
			seat = g.Node(i)
		}
	}
	epoch := s.roster.Since(seat)
	// A node that says nothing is reported as such, and is no sign of a handover that is stuck.
	stuck := nodesOf(g, func(id protocol.NodeID) bool { return s.ready(id) && s.infos[id].LogEpoch < epoch })
	if count, _ := s.past(g, epoch); count < g.Quorum() && len(stuck) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%s's log is not past the handover of %s. Keep the retired key. If this lasts, start the old %[2]s again.", titles[g], seat))
	}
}

func (r *Report) addArchives(s *observations, g protocol.Group) {
	var lacking []string
	for _, id := range nodesOf(g, s.answers) {
		if days := s.infos[id].MissingArchiveDays; days > 0 {
			lacking = append(lacking, fmt.Sprintf("%s (%d days)", id, days))
		}
	}
	if len(lacking) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("Archived history is missing at %s. Give up no disk of that group.", strings.Join(lacking, ", ")))
	}
}

// MayDestroyKey says whether a node's keys are retired, and no longer needed.
// The client must have been made from node.Network, which then learns the handovers.
func MayDestroyKey(ctx context.Context, c *client.Client, timeout time.Duration, node *config.Node) Clearance {
	s := look(ctx, c, timeout, nil)
	retiredIn, listed := node.HoldsSeat()
	switch {
	case !listed:
		return Clearance{Reasons: []string{fmt.Sprintf("No roster that is known here lists these keys for %s. A motion may yet give them the seat.", node.ID)}}
	case retiredIn == 0:
		return Clearance{Reasons: []string{fmt.Sprintf("These keys still hold the seat %s, by every node that answers. Keep the node running, even if a motion to replace it has been enacted.", node.ID)}}
	}
	return s.clearKey(node.ID, retiredIn)
}

// clearKey goes by the seat's own group. The other groups' logs order the handover without that key.
func (s *observations) clearKey(seat protocol.NodeID, retiredIn uint32) Clearance {
	g := seat.Group()
	count, others := s.past(g, retiredIn)
	if count >= g.Quorum() {
		return Clearance{Yes: true, Reasons: []string{fmt.Sprintf("These keys lost the seat %s in epoch %d, and %d of %s's %d nodes are past that handover.",
			seat, retiredIn, count, titles[g], g.Size())}}
	}
	reasons := []string{fmt.Sprintf("These keys lost the seat %s in epoch %d, but only %d of %s's nodes are past that handover, and it takes %d.",
		seat, retiredIn, count, titles[g], g.Quorum())}
	reasons = append(reasons, others...)
	reasons = append(reasons, "If this lasts, the log needs the old key's vote. Start the old node again: it stops by itself, with code 78, once it has voted.")
	return Clearance{Reasons: reasons}
}

// MayDestroyDisk says whether the rest of a seat's group can do without a disk of that seat, whose process
// last vouched for a batch while a cycle was the last one closed. They must have read all their history since the question was first asked,
// and have the disk's last block, which is looked for once the roster is known.
func MayDestroyDisk(ctx context.Context, c *client.Client, timeout time.Duration, node *config.Node, vouchedAfter uint64, asked time.Time, last func() protocol.Mark) Clearance {
	seat := node.ID
	// When an authority's batches expire depends on the schedule, which a motion may have changed.
	var unconfirmed error
	if seat.Group() == protocol.Council {
		refreshing, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		unconfirmed = c.Refresh(refreshing)
	}
	s := look(ctx, c, timeout, nil)
	s.archiveDays = uint32(node.ArchiveDays)
	answer := s.clearDisk(seat, vouchedAfter)
	if answer.Yes {
		block := last()
		answer = s.clearDiskAfresh(ctx, timeout, seat, vouchedAfter, func(ctx context.Context, id protocol.NodeID) (bool, error) {
			return c.UnconfirmedWholeSince(ctx, id, asked, block)
		})
	}
	if answer.Yes && unconfirmed != nil {
		return Clearance{Reasons: []string{fmt.Sprintf("The authorities do not confirm the present schedule: %v.", unconfirmed)}}
	}
	return answer
}

// clearDiskAfresh gives the other nodes some time to read their history again, since a file may have rotted since their last scrub.
func (s *observations) clearDiskAfresh(ctx context.Context, timeout time.Duration, seat protocol.NodeID, vouchedAfter uint64, isWhole func(context.Context, protocol.NodeID) (bool, error)) Clearance {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	unread := nodesOf(seat.Group(), func(id protocol.NodeID) bool { return id != seat && s.answers(id) })
	read := make(chan protocol.NodeID, len(unread))
	var lacking, earlier atomic.Bool
	for _, id := range unread {
		go func() {
			for ; ctx.Err() == nil; idle.For(ctx, 100*time.Millisecond) {
				whole, err := isWhole(ctx, id)
				if errors.Is(err, client.ErrLacksBlock) {
					lacking.Store(true)
				}
				if errors.Is(err, client.ErrCannotReread) {
					earlier.Store(true)
				}
				if whole {
					read <- id
					return
				}
			}
		}()
	}
	for {
		if answer := s.clearDisk(seat, vouchedAfter, unread...); answer.Yes || ctx.Err() != nil {
			if !answer.Yes && lacking.Load() {
				answer.Reasons = []string{"Other nodes lack this disk's last block, so it may have the only copy of some history. Keep it, or at least what 'korvane export --disk' makes of it."}
			} else if !answer.Yes && earlier.Load() {
				answer.Reasons = []string{"Other nodes run an earlier release, which cannot be asked whether their history is intact. Keep this disk until they are upgraded."}
			}
			return answer
		}
		select {
		case id := <-read:
			unread = slices.DeleteFunc(unread, func(other protocol.NodeID) bool { return other == id })
		case <-ctx.Done():
		}
	}
}

// clearDisk does not count the seat's own holder, which may be running on that very disk or archive folder.
func (s *observations) clearDisk(seat protocol.NodeID, vouchedAfter uint64, unread ...protocol.NodeID) Clearance {
	g := seat.Group()
	// An authority may have vouched for a batch that is not ordered yet, and be the last honest one to have it.
	var lapsedBy uint64
	if g == protocol.Council {
		lapsedBy = intake.LapsedBy(s.network, vouchedAfter)
	}
	count, others := s.poll(nodesOf(g, func(id protocol.NodeID) bool { return id != seat }), func(id protocol.NodeID) string {
		switch info := s.infos[id]; {
		case s.health(id) != Signing:
			return string(s.health(id))
		case info.MissingArchiveDays > 0:
			return fmt.Sprintf("it lacks %d days of archived history", info.MissingArchiveDays)
		case info.ArchiveDays != 0 && (s.archiveDays == 0 || info.ArchiveDays < s.archiveDays):
			return fmt.Sprintf("it keeps only %d days of archived history, and this disk more", info.ArchiveDays)
		case !info.Ready:
			return "not ready"
		case len(info.UnservedShards) > 0:
			return "no process answers for some of its shards"
		case info.StoredCycle < lapsedBy:
			return fmt.Sprintf("it may need a batch from this disk until cycle %d is cut, at %s", lapsedBy, s.network.Cutoff(lapsedBy).UTC().Format(time.RFC3339))
		case slices.Contains(unread, id):
			return "it is reading all its history again, for which --wait waits"
		}
		return ""
	})
	if count >= g.Quorum() {
		return Clearance{Yes: true, Reasons: []string{fmt.Sprintf("%d other nodes of %s are ready, and have all of its history.", count, titles[g])}}
	}
	reasons := []string{fmt.Sprintf("Only %d other nodes of %s can do without this disk, and it takes %d.", count, titles[g], g.Quorum())}
	return Clearance{Reasons: append(reasons, others...)}
}
