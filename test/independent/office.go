package main

// This file is members' back offices, and the auditor.

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// followed are the members whose feeds are read.
var followed = []string{rich[1], thin[0], thin[1], wards[0], whales[0]}

func (r *run) cancellation(o *pb.Obligation) *pb.Obligation {
	o = proto.CloneOf(o)
	o.Cancel = true
	return r.signObligation(o)
}

// cancelTwists counts the ways in which cancel can go.
const cancelTwists = 8

// cancel sends an obligation, which half the time will be carried, and its cancellation.
func (r *run) cancel(dice *rand.Rand, twist int) {
	o := r.obligation(rich[1], rich[2], securities[0], 1+dice.Uint64N(100), 100)
	if twist > 1 && dice.IntN(2) == 0 {
		o = r.obligation(thin[1], rich[2], securities[0], 1, 1<<40)
	}
	c := r.cancellation(o)
	send := func(rows ...*pb.Obligation) func() { return func() { r.submit(o.Buyer, rows...) } }
	switch twist {
	case 0: // It is sure to win.
		send(c)()
		send(o)()
	case 1: // It is sure to lose.
		send(o)()
		acknowledged := now()
		r.until(r.ctx, pick(dice, groups[council]), func(info *pb.GetInfoResponse) bool { return settledPast(info, acknowledged) })
		send(c, c)()
	case 2:
		race(send(o), send(c), send(c, o))
	case 3: // The obligation's own signatures, one party's, or other terms cancel nothing.
		replayed, lopsided := proto.CloneOf(o), proto.CloneOf(c)
		replayed.Cancel, lopsided.SellerSignature = true, o.SellerSignature
		send(o)()
		send(replayed, lopsided, r.rival(dice, c))()
	default: // It races a cut, and the settlement that follows.
		send(o)()
		n := r.known()
		sleep(r.ctx, until(n.cutoff(n.open(now())+pick(dice, []uint64{0, 0, 1, 2})))-cycle/8+upTo(dice, cycle/4))
		send(c)()
	}
}

// settledPast reports whether a node has committed a cycle whose cut-off came after a time.
func settledPast(info *pb.GetInfoResponse, at int64) bool {
	return info.DueMs*1000 > at+longestCycle().Microseconds()
}

// turnPage reads the next page of a feed at one authority, and moves the cursor on.
func (r *run) turnPage(ctx context.Context, node int, member string, shard uint32, cursor **pb.Cursor, to uint64) {
	request := &pb.GetOutcomesRequest{Pass: r.authToken(member, council), Shard: shard, From: *cursor, ToCycle: to}
	if page, _ := r.call(ctx, node, request).(*pb.GetOutcomesResponse); page.GetNext() != nil && !page.Early {
		*cursor = page.Next
	}
}

// readOffice makes one of the back office's other calls at an authority.
func (r *run) readOffice(ctx context.Context, dice *rand.Rand, node int) {
	member, shard, open := pick(dice, followed), dice.Uint32N(r.net.Shards), r.known().open(now())
	before := open - min(open, 1+dice.Uint64N(pick(dice, []uint64{2, 6, open})))
	switch dice.IntN(4) {
	case 0:
		if last, ok := r.call(ctx, node, &pb.GetLastBatchRequest{Pass: r.authToken(member, council), Shard: shard}).(*pb.GetLastBatchResponse); ok {
			r.call(ctx, node, &pb.GetUnsettledRequest{Pass: r.authToken(member, council), Shard: shard, From: &pb.Cursor{Cycle: max(before, open-min(open, 6))}, ToBatch: last.Batch})
		}
	case 1: // A page may start anywhere.
		cursor := &pb.Cursor{Cycle: max(1, before), FirstCycle: before - min(before, dice.Uint64N(3)), Row: dice.Uint32N(4)}
		r.turnPage(ctx, node, member, shard, &cursor, cursor.Cycle+dice.Uint64N(2))
	default:
		if id, ok := r.someIdentity(dice); ok {
			r.call(ctx, node, &pb.GetOutcomeProofRequest{Pass: r.authToken(pick(dice, []string{id.buyer, id.seller, member}), council), Identity: id.message(), Part: r.somePart(id)})
		}
	}
}

func (r *run) someIdentity(dice *rand.Rand) (identity, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.identities) == 0 {
		return identity{}, false
	}
	return recent(dice, r.identities), true
}

func (r *run) readClaim(ctx context.Context, dice *rand.Rand, node int, settled uint64) {
	authToken, number := r.authToken(pick(dice, followed), groupOf(node)), settled-dice.Uint64N(pick(dice, []uint64{1, settled + 1}))
	r.call(ctx, node, &pb.GetBalancesRequest{Pass: authToken, Cycle: number})
	if number > 0 {
		r.call(ctx, node, &pb.GetMovementsRequest{Pass: authToken, Cycle: number, ToCycle: min(settled, number+dice.Uint64N(3))})
		r.call(ctx, node, &pb.GetBalancesRequest{Pass: authToken, Cycle: number - 1})
		r.call(ctx, node, &pb.GetFinalityRequest{Pass: authToken, Cycle: max(1, settled-min(settled, 8)), ToCycle: settled})
	}
}

func (r *run) handle(sdk *client.Client, member string) *client.Handle {
	return sdk.As(member, edsig.NewKey([32]byte(r.secret(r.known().latest(), member, council).Seed())))
}

func sdkIdentity(id identity) protocol.Identity {
	return protocol.Identity{TradeDate: protocol.Date(id.date), Buyer: id.buyer, Seller: id.seller, TradeID: id.trade, Venue: id.venue}
}

// followThroughSDK reads a feed for a while through the SDK, from where it had stopped, and records it as pages.
func (r *run) followThroughSDK(ctx context.Context, member string, cursor *client.Cursor, last uint64) {
	states := map[client.State]pb.Status_State{client.Waiting: pb.Status_STATE_WAITING, client.Carried: pb.Status_STATE_CARRIED, client.Settled: pb.Status_STATE_SETTLED, client.Rejected: pb.Status_STATE_REJECTED}
	for page, err := range r.handle(r.sdk, member).Outcomes(ctx, *cursor, last) {
		if err != nil {
			return
		}
		response := &pb.GetOutcomesResponse{Next: &pb.Cursor{Cycle: page.Next.Cycle}}
		for _, o := range page.Outcomes {
			var partOf *pb.PartOf
			if p := o.PartOf; p != (protocol.PartOf{}) {
				partOf = &pb.PartOf{Part: uint32(p.Part), Parts: uint32(p.Parts), TradeQuantity: p.TradeQuantity, TradeCash: p.TradeCash}
			}
			response.Outcomes = append(response.Outcomes, &pb.Outcome{
				PartOf: partOf,
				Obligation: &pb.Obligation{
					TradeDate: uint32(o.TradeDate), Buyer: o.Buyer, Seller: o.Seller, TradeId: o.TradeID, Venue: o.Venue, Isin: o.ISIN, Quantity: o.Quantity, Cash: o.Cash,
					SettlementDate: uint32(o.SettlementDate), LastDay: uint32(o.Timing.LastDay), AcceptByMs: o.AcceptByMS, MayHold: o.MayHold, Kind: o.Kind.Name(),
					CloseMs: o.CloseMS, CloseLastDay: uint32(o.CloseLastDay), CloseCash: o.CloseCash,
				},
				Status: &pb.Status{State: states[o.State], FirstCycle: o.FirstCycle, Cycle: o.Status.Cycle},
			})
		}
		r.record.add(entry{Kind: sdkFeed, Request: toJSON(&pb.GetOutcomesRequest{Pass: &pb.Pass{Member: member}}), Response: toJSON(response)})
		*cursor = page.Next
	}
}

// prove records the testimony that the SDK gets for an obligation, if it gets one.
func (r *run) prove(ctx context.Context, id identity) bool {
	outcomeProof, err := r.handle(r.sdk, id.buyer).ProvePart(ctx, sdkIdentity(id), uint8(r.somePart(id)))
	if err == nil {
		r.record.add(entry{Kind: noteOutcomeProof, Text: id.trade, Bytes: outcomeProof.Encode()})
	}
	return err == nil
}

// askFreshSDK has a client that knows no amendment ask about what a new member has had acknowledged.
func (r *run) askFreshSDK(member string, id identity) {
	if !usesSDK() {
		return
	}
	sdk := r.newSDK(r.cluster.Network())
	defer sdk.Close()
	statuses, err := r.handle(sdk, member).Status(r.ctx, sdkIdentity(id))
	if note := (entry{Kind: noteFreshSDK, Text: fmt.Sprint(err)}); r.ctx.Err() == nil {
		if err == nil {
			note.Text = string(statuses[0].State)
		}
		r.record.add(note)
	}
}

// closeOffices reads each feed to a cycle, at one authority after another and through the SDK, and proves some outcomes.
func (r *run) closeOffices(last uint64) error {
	for _, member := range append(slices.Clip(followed), lender) { // Only the lender's feed says in which cycles each close was paused.
		for shard := range r.net.Shards {
			if err := r.await("a whole feed", func(ctx context.Context) {
				for turn, cursor := 0, (&pb.Cursor{Cycle: 1}); cursor.Cycle <= last && ctx.Err() == nil; turn++ {
					r.turnPage(ctx, turn%len(groups[council]), member, shard, &cursor, min(last, cursor.Cycle+last/7))
				}
			}); err != nil {
				return err
			}
		}
	}
	if err := r.await("previews and statements of long ago", func(ctx context.Context) {
		for shard := range r.net.Shards {
			authToken := r.authToken(rich[1], council)
			batch, _ := r.insist(ctx, groups[council], 1, 1, &pb.GetLastBatchRequest{Pass: authToken, Shard: shard}).(*pb.GetLastBatchResponse)
			r.insist(ctx, groups[council], 7, 7, &pb.GetUnsettledRequest{Pass: authToken, Shard: shard, From: &pb.Cursor{}, ToBatch: batch.GetBatch()})
		}
		for _, ledger := range ledgers {
			authToken := r.authToken(rich[1], ledger)
			r.insist(ctx, groups[ledger], 4, 4, &pb.GetBalancesRequest{Pass: authToken, Cycle: last / 2})
			r.insist(ctx, groups[ledger], 4, 4, &pb.GetMovementsRequest{Pass: authToken, Cycle: 1, ToCycle: min(last, 100)})
			r.insist(ctx, groups[ledger], 1, 1, &pb.GetBalancesRequest{Pass: authToken})
			r.insist(ctx, groups[ledger], 2, 2, &pb.GetMovementsRequest{Pass: r.authToken(robbed, ledger), Cycle: 1, ToCycle: last})
		}
	}); err != nil {
		return err
	}
	if !usesSDK() {
		return nil
	}
	for r.sdkCursor.Cycle <= last {
		if err := r.await("the SDK's feed", func(ctx context.Context) {
			for from := r.sdkCursor; r.sdkCursor == from && sleep(ctx, time.Millisecond); {
				r.followThroughSDK(ctx, thin[0], &r.sdkCursor, min(last, from.Cycle+20))
			}
		}); err != nil {
			return err
		}
	}
	return r.await("proofs of the oldest and newest outcomes", func(ctx context.Context) {
		for _, id := range slices.Concat(r.acknowledged[:min(5, len(r.acknowledged))], r.acknowledged[max(0, len(r.acknowledged)-5):]) {
			for !r.prove(ctx, id) && sleep(ctx, 100*time.Millisecond) {
			}
		}
	})
}

// exportAndAudit runs the two commands as AUDIT.md says, and then the audit again with one bit changed.
func (r *run) exportAndAudit() error {
	if !usesSDK() {
		return nil
	}
	history := filepath.Join(r.dir, "history")
	defer os.RemoveAll(history)
	korvane := func(command, kind string) {
		if r.world != nil {
			r.record.add(r.withoutCommand(kind, history))
			return
		}
		cmd := exec.CommandContext(r.ctx, r.binary, command, "--history", history, "--genesis", r.cluster.GenesisPath(), "--json")
		if kind != noteForgery { // Its complaint would read like a finding.
			cmd.Stderr = r.log
		}
		note := entry{Kind: kind, Sent: now()}
		out, _ := cmd.Output() // The judge goes by the exit code.
		note.Code, note.Text = fmt.Sprint(cmd.ProcessState.ExitCode()), string(out)
		r.record.add(note)
	}
	korvane("export", noteExport)
	korvane("audit", noteAudit)
	auditLogs, err := filepath.Glob(filepath.Join(history, "*.tape"))
	if err != nil || len(auditLogs) == 0 {
		return err
	}
	dice := r.dice("forger")
	path := pick(dice, auditLogs)
	auditLog, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	auditLog[dice.IntN(len(auditLog))] ^= 1
	if err := os.WriteFile(path, auditLog, 0o600); err != nil {
		return err
	}
	korvane("audit", noteForgery)
	return nil
}

// auditReport is the part of the audit's JSON that members can know too.
type auditReport struct {
	Passed  bool
	Figures struct {
		LastCommit                              hexBytes `json:"last_commit"`
		Commits, Saved, Settled, Rejected, Open uint64
		Cash                                    int64
		Amendments, Handovers                   int
	}
}

func parseAudit(text string) (report auditReport) {
	if json.Unmarshal([]byte(text), &report) != nil {
		return auditReport{}
	}
	return report
}
