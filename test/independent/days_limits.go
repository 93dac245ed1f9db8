package main

// This file has the episodes of the run of days that meet a limit: a league's dated trades, and a data folder that is not the node's.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// The daily business stays far below these.
const datedLimit, datedTotal = 100, 400

// league has pairs of members sign more dated trades than their limits and the total allow. An outsider must still have its portion.
func (c *calendar) league() {
	var all []*pb.Obligation
	// open returns how many of each pair's new trades are acknowledged. Each pair sends enough to fill its limit in every shard.
	open := func(pairs ...[]string) (counts []int) {
		saved := make([][]*pb.Obligation, len(pairs))
		for i, pair := range pairs {
			var rows []*pb.Obligation
			for inShard := make([]int, c.net.Shards); slices.Min(inShard) <= datedLimit/len(inShard); {
				o := c.timed(c.obligation(pair[0], pair[1], securities[0], 1, 1), func(o *pb.Obligation) { o.SettlementDate = c.day(20) })
				inShard[c.net.shard(identityOf(o))]++
				rows = append(rows, o)
			}
			c.within("a league's trades", func(ctx context.Context) {
				response, _ := c.insist(ctx, groups[council], 1, 1, &pb.SubmitRequest{Pass: c.authToken(rich[0], council), Obligations: rows}).(*pb.SubmitResponse)
				for row, a := range response.GetAnswers() {
					if a.Refusal == nil {
						saved[i] = append(saved[i], rows[row])
					} else {
						c.observe(datedBounded, "what is over a limit is put off, and told why", a.Refusal.Reason == "OBLIGATION_LIMIT", a)
					}
				}
			})
		}
		c.pass(1, everyNode)
		for i, trades := range saved {
			request := &pb.GetStatusRequest{Pass: c.authToken(pairs[i][0], council)}
			for _, o := range trades {
				request.Identities = append(request.Identities, identityOf(o).message())
			}
			var statuses []*pb.Status
			c.within("a league's statuses", func(ctx context.Context) {
				for len(trades) > 0 && (statuses == nil || statuses[0].Cycle == 0) && sleep(ctx, cycle/10) {
					response, _ := c.insist(ctx, groups[council], 1, 1, request).(*pb.GetStatusResponse)
					statuses = response.GetStatuses()
				}
			})
			for _, s := range statuses {
				c.observe(datedBounded, "no limit rejects what was acknowledged", s.State == pb.Status_STATE_WAITING, s)
			}
			counts = append(counts, len(trades))
			all = append(all, trades...)
		}
		return counts
	}
	first := open(rich[:2])[0]
	c.observe(datedBounded, "a member has exactly its limit open, if it signs more", first == datedLimit, first)
	shards := uint64(c.net.Shards)
	portionOf := func(member string) int { return int(shards * max(1, c.net.portions(datedTotal / shards)[member])) }
	portion := portionOf(rich[0])
	counts := open(rich[2:4], rich[4:6], rich[6:8], rich[8:10], rich[10:12])
	more := counts[0] + counts[1] + counts[2]
	c.observe(totalsHold, "a league has no more open than the common half, and its members' portions", more > 0 && first+more <= datedTotal/2+8*portion, first, more)
	// The league has the common half, so others have only their portions. Those of a pair's lighter party add nothing.
	want := []int{portionOf(rich[8]), portionOf(rich[10])}
	c.observe(portionsKept, "beside a league, members have exactly the portions of their weights", slices.Equal(counts[3:], want), counts[3:], "of", want)

	d := c.purchase(canceller, 1, 1)
	d.Due = daysAfter(d.Date, 1)
	c.believe(portionsKept, "a member's dated trade settles though a league has taken the common half", d, settles)
	c.within("an outsider's trade", func(ctx context.Context) { _, _ = c.book(ctx, c.handle(c.sdk, canceller), d.obligation()) })
	c.pass(1, everyNode)
	request := &pb.SubmitRequest{Pass: c.authToken(rich[0], council)}
	for _, o := range all {
		request.Obligations = append(request.Obligations, c.cancellation(o))
	}
	c.within("a league's cancellations", func(ctx context.Context) { c.insist(ctx, groups[council], 1, 1, request) })
}

// strangeFolders starts a node on a data folder that says it is of another format, and on one that says it is another node's.
func (c *calendar) strangeFolders() {
	nodes := some(c.dice, groups[council], 2)
	c.kill(nodes[:1])
	path := func(node int) string { return filepath.Join(c.cluster.DataDir(protocol.NodeID(node)), "owner") }
	own, err := os.ReadFile(path(nodes[0]))
	others, errOthers := os.ReadFile(path(nodes[1]))
	if c.err = errors.Join(c.err, err, errOthers); c.err != nil {
		return
	}
	// The file is a sentence and its hash.
	older := regexp.MustCompile(`format \d+`).ReplaceAll(own[:len(own)-sha256.Size], []byte("format 1"))
	sum := sha256.Sum256(older)
	for named, owner := range map[string][]byte{"format 1": append(older, sum[:]...), nodeName(nodes[1]): others} {
		c.err = errors.Join(c.err, os.WriteFile(path(nodes[0]), owner, 0o600))
		c.within("a node to refuse its folder", func(ctx context.Context) {
			cmd := exec.CommandContext(ctx, c.binary, "node", "--config", c.cluster.ConfigPath(protocol.NodeID(nodes[0])))
			said, _ := cmd.CombinedOutput()
			after, _ := os.ReadFile(path(nodes[0]))
			c.observe(otherVersions, "a node refuses a folder of another format, or of another node, with exit code 1 and a message, and does not claim it",
				cmd.ProcessState.ExitCode() == 1 && bytes.Contains(said, []byte(named)) && bytes.Equal(after, owner), string(said))
		})
	}
	c.err = errors.Join(c.err, os.WriteFile(path(nodes[0]), own, 0o600))
}
