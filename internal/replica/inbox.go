package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"sync"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// maxInline leaves room in an entry for the attestation.
const maxInline = consensus.MaxEntry - 4<<10

// An Inbox brings one numbered stream from another group into this group's log,
// in order. Every node does the same, so none can hold anything back.
type Inbox struct {
	*Self
	attester *Attester
	fetcher  *Fetcher
	orderer  *Orderer

	stream  protocol.Slot
	records machine.Records
	fetch   chan protocol.Attestation // the next entry, when it takes slow work
	prepare func(items [][]byte) any  // see PrepareWith

	mu       sync.Mutex
	taken    uint64 // the last number that the state machine has taken
	limit    uint64 // the last number that the state machine could take
	offered  uint64 // the last number given to the log
	early    uint64 // the highest number that the log has ordered before its turn
	moved    time.Time
	contents map[protocol.Claim]*content
	expected []protocol.ReceiptLimit // of the receipts up to limit
	refused  protocol.Claim          // the last that was too long, or came too soon after another long one
	retryAt  time.Time               // when the refused claim may be fetched after all, or zero for never
	// A corrupt ledger can attest any number of receipts for one number, since the tally forgets. These
	// hold, by number, the claim whose chunks are stored, and the only one that peers may forward.
	storing   map[uint64]longClaim
	forwarded firstClaims
	// fragments is by the sender's place in its group.
	fragments [protocol.Authorities]fragment
	// fetching is the last claim whose items were looked for, and stopFetching ends that. stopped is the last for which it was called.
	fetching, stopped protocol.Claim
	stopFetching      func()
	preparation       preparation
}

// A long claim keeps out others for its number for firstLongWait, and each successor for twice as long, up to maxLongWait.
// Authorities that a corrupt ledger has given different receipts can so come to store the same one in the end.
const (
	firstLongWait = time.Minute
	maxLongWait   = time.Hour
)

// A longClaim is one whose chunks an inbox stores.
type longClaim struct {
	claim protocol.Claim
	since time.Time
	wait  time.Duration
}

// mayStore reports whether to store a claim's chunks now, and if so notes that. If not, it says when. It needs in.mu.
func (in *Inbox) mayStore(s protocol.Claim) (ok bool, later time.Time) {
	last := in.storing[s.Number]
	if last.claim == s {
		return true, time.Time{}
	}
	if until := last.since.Add(last.wait); time.Now().Before(until) {
		return false, until
	}
	in.storing[s.Number] = longClaim{claim: s, since: time.Now(), wait: min(max(2*last.wait, firstLongWait), maxLongWait)}
	return true, time.Time{}
}

// isRefused needs in.mu.
func (in *Inbox) isRefused(s protocol.Claim) bool {
	return in.refused == s && (in.retryAt.IsZero() || time.Now().Before(in.retryAt))
}

// firstClaims remembers one claim for each number of a stream.
type firstClaims map[uint64]protocol.Claim

// remember reports whether s is the first claim for its number, and remembers it if so.
func (f firstClaims) remember(s protocol.Claim) bool {
	if _, claimed := f[s.Number]; !claimed {
		f[s.Number] = s
	}
	return f[s.Number] == s
}

func (f firstClaims) forgetUpTo(last uint64) {
	maps.DeleteFunc(f, func(number uint64, _ protocol.Claim) bool { return number <= last })
}

// content is a claim's items, or the attestation that they are stored as blobs.
type content struct {
	items  [][]byte
	stored protocol.Claim
	// unattestedPayload is the share that brought the items, if they were not attested then.
	unattestedPayload []protocol.SignatureShare
}

// key returns the pool's key for the entry that is made of a claim and this content.
func (c *content) key(s protocol.Claim) protocol.Hash {
	if c.items == nil {
		return machine.AttestedKey(s, c.stored)
	}
	return machine.AttestedKey(s)
}

// Inbox starts to gather a stream for the state machine that keeps these records.
func (n *Node) Inbox(kind protocol.Kind, ledger protocol.Group, records machine.Records) *Inbox {
	in := &Inbox{
		Self: n.Self, attester: n.Attester, fetcher: n.Fetcher, orderer: n.Orderer,
		stream: protocol.Slot{Kind: kind, Stream: uint16(ledger)}, records: records, limit: math.MaxUint64,
		fetch: make(chan protocol.Attestation, 1), contents: map[protocol.Claim]*content{},
		storing: map[uint64]longClaim{}, forwarded: firstClaims{},
	}
	if kind == protocol.Receipt {
		in.limit = 0 // until Expect is called
	}
	n.Attester.inboxes[in.stream] = in
	n.Go(in.repair)
	n.Go(in.fetchLong)
	return in
}

func (in *Inbox) slot(number uint64) protocol.Slot {
	slot := in.stream
	slot.Number = number
	return slot
}

// InboxWindow is how many numbers of its stream an inbox gathers at once.
const InboxWindow = window

// Expect tells an inbox of receipts which ones the state machine has asked for after a number, and how long each may be. A
// corrupt ledger could otherwise keep the log busy with receipts that nobody asked for, or fill the disks with long ones.
func (in *Inbox) Expect(after uint64, limits []protocol.ReceiptLimit) {
	in.mu.Lock()
	number := after + uint64(len(limits))
	raised := number > in.limit
	in.limit = number
	in.expected = limits
	in.mu.Unlock()
	if raised {
		in.pump()
	}
}

// allows reports whether a claim's items may have so many bytes. It needs in.mu.
func (in *Inbox) allows(s protocol.Claim, bytes int) bool {
	if in.stream.Kind != protocol.Receipt {
		return bytes <= in.longestInstruction()
	}
	first := in.limit + 1 - uint64(len(in.expected))
	if s.Number < first {
		return true // The state machine has just taken that number, and the inbox is about to be told.
	}
	return s.Number <= in.limit && in.expected[s.Number-first].Allows(int(s.Count), bytes)
}

// longestManifests returns the most bytes to accept as the manifests of a claim's items. A manifest is
// a length, and then a short item itself or the hashes of a long one.
func (in *Inbox) longestManifests(s protocol.Claim) int {
	lengths := (int64(s.Count) + 1) * binary.MaxVarintLen64
	bytes := (int64(s.Count) + 1) * protocol.ChunkSize
	in.mu.Lock()
	defer in.mu.Unlock()
	if first := in.limit + 1 - uint64(len(in.expected)); len(in.expected) > 0 && first <= s.Number && s.Number <= in.limit {
		// The spare bytes let in the hashes of an item that is far too long, which can then be reported.
		const spare = 64 << 10
		bytes = min(bytes, int64(in.expected[s.Number-first].Bytes())+spare)
	}
	return int(min(transport.MaxReply, lengths+bytes))
}

// refuse turns down an attested claim that is too long, or is a further long one for its number. It does so
// until retryAt, or for good if that is zero. It needs in.mu.
func (in *Inbox) refuse(s protocol.Claim, bytes int, retryAt time.Time) {
	delete(in.contents, s)
	in.retryAt = retryAt
	if in.refused != s {
		in.refused = s
		in.Log.Error("a group has attested more than it was asked for, and that is not taken", "slot", s.Slot, "items", s.Count, "bytes", bytes)
	}
}

// Taken tells the inbox how far the state machine has come.
func (in *Inbox) Taken(number uint64) {
	in.mu.Lock()
	before := in.taken
	if number == before {
		in.mu.Unlock()
		return
	}
	in.taken = number
	in.offered = max(in.offered, number)
	in.moved = time.Now()
	for s, c := range in.contents {
		if s.Number <= number {
			in.orderer.log.Withdraw(c.key(s)) // After a restore, no block will do that.
			delete(in.contents, s)
		}
	}
	maps.DeleteFunc(in.storing, func(stored uint64, _ longClaim) bool { return stored <= number })
	in.forwarded.forgetUpTo(number)
	for signer, f := range in.fragments {
		if f.claim.Number <= number {
			in.fragments[signer] = fragment{}
		}
	}
	if in.preparation.claim.Number <= number {
		in.preparation = preparation{}
	}
	in.mu.Unlock()
	in.pump()

	// The log may have taken something other than what this node was sent.
	for number := min(number, before+window); number > before; number-- {
		if !in.heard(number) {
			continue
		}
		// After a restore the slot may be archived, and the state machine must not wait for it.
		in.attester.forMessage(in.attester.ID, 1, in.records, func(records machine.Records) {
			if a, ok := machine.Taken(records, in.slot(number)); ok {
				in.attester.compare(a)
			}
		})
	}
}

// heard reports whether the tally has any share for a number.
func (in *Inbox) heard(number uint64) bool {
	slot := in.slot(number)
	for signer := range slot.Speaker().Size() {
		if in.attester.heardFrom(slot, signer) {
			return true
		}
	}
	return false
}

// applied is told the entries of each block, after Taken. The state machine ignores one that comes
// before its turn, and so all that follow it. Unless they are offered again at once, a busy stream
// never gets back in step.
func (in *Inbox) applied(block *machine.Loaded) {
	var highest uint64
	in.mu.Lock()
	note := func(slot protocol.Slot) {
		// The slot of an unwanted entry may be forged, and nothing past the window has been offered.
		if streamOf(slot) == in.stream && slot.Number <= in.taken+window {
			highest = max(highest, slot.Number)
		}
	}
	for _, e := range block.Entries {
		note(e.Claim.Slot)
	}
	for _, slot := range block.Unwanted {
		note(slot)
	}
	early := highest > in.taken
	if early {
		in.early = max(in.early, highest)
		in.offered = in.taken
	}
	in.mu.Unlock()
	if early {
		in.pump()
	}
}

// receive takes a share, which has been verified if it is fresh, and any items with it.
func (in *Inbox) receive(e machine.Entry, fresh bool) {
	s := e.Claim
	if fresh {
		in.attester.count(e.Attestation)
	}
	attested, said := in.attester.backing(s, int(e.Shares[0].Signer))
	// Only items that are attested, or their sender's first word, may take up memory.
	credible := attested || said

	in.mu.Lock()
	old := s.Number <= in.taken
	wanted := !old && s.Number <= in.taken+window && in.contents[s] == nil
	in.mu.Unlock()

	if old && fresh {
		in.attester.forMessage(s.Speaker().Node(int(e.Shares[0].Signer)), 1, in.records, func(records machine.Records) {
			if taken, ok := machine.Taken(records, s.Slot); ok && taken.Claim != s {
				in.attester.evidence.Report(protocol.Evidence{A: taken, B: e.Attestation})
			}
		})
	}
	if wanted && credible && size(e.Items) <= maxAttached && machine.Lists(s, e.Items) && encodedSize(e.Items) <= maxInline {
		c := &content{items: e.Items}
		if !attested {
			c.unattestedPayload = e.Shares
		}
		in.keep(s, c)
	}
	if !old {
		in.pump()
	}
}

// encodedSize is at least what items take in an entry.
func encodedSize(items [][]byte) int { return size(items) + 3*len(items) }

func (in *Inbox) keep(s protocol.Claim, c *content) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if s.Number <= in.taken {
		return
	}
	// The tally forgets, so a Byzantine node can have many first words, and a corrupt ledger many attestations. Only the last is kept.
	maps.DeleteFunc(in.contents, func(other protocol.Claim, old *content) bool {
		return other.Number == s.Number && (c.unattestedPayload == nil || old.unattestedPayload != nil && old.unattestedPayload[0].Signer == c.unattestedPayload[0].Signer)
	})
	in.contents[s] = c
}

// receiptsAhead is how many receipts a peer may forward for instructions that this node has yet to issue.
// It may still be netting when its turn comes to propose them.
const receiptsAhead = 2

// welcomes reports whether to take an entry that a peer has forwarded. Such entries are urgent, so a
// corrupt ledger and one Byzantine authority could otherwise keep all batches out of honest proposers' blocks.
func (in *Inbox) welcomes(e machine.Entry) bool {
	s := e.Claim
	in.mu.Lock()
	defer in.mu.Unlock()
	switch issued := max(in.limit, in.taken); {
	case s.Number <= in.taken || s.Number > in.taken+window:
		return false
	case s.Number <= issued && !in.allows(s, size(e.Items)):
		return false
	case s.Number > issued && s.Number-issued > receiptsAhead:
		return false
	}
	return in.forwarded.remember(s)
}

// pump gives the log every entry that is complete and next in line.
func (in *Inbox) pump() {
	in.mu.Lock()
	defer in.mu.Unlock()
	for in.Ready() && in.offered < min(in.taken+window, in.limit) {
		a, ok := in.attester.attestationIn(in.slot(in.offered + 1))
		if !ok {
			return
		}
		e, c := machine.Entry{Attestation: a}, in.contents[a.Claim]
		// The number of items is in the claim, so too many are turned down with nothing fetched.
		bytes := 0
		if c != nil {
			bytes = size(c.items)
		}
		if in.isRefused(a.Claim) {
			delete(in.contents, a.Claim)
			return
		}
		if !in.allows(a.Claim, bytes) {
			in.refuse(a.Claim, bytes, time.Time{})
			return
		}
		if c == nil {
			// A share that brings the items may still be on its way in; fetchLong looks again.
			select {
			case in.fetch <- a:
			default:
			}
			return
		}
		e.Items = c.items
		if c.items == nil {
			stored, ok := in.attester.attested(c.stored)
			if !ok {
				return
			}
			e.Stored = &stored
		}
		if a.Claim.Number > in.early {
			in.orderer.submitCommon(e)
		} else if err := in.orderer.log.Resubmit(e.Encode()); err != nil {
			in.Log.Debug("the log did not take an entry again", "slot", a.Claim.Slot, "err", err)
		}
		if in.offered == in.taken {
			in.moved = time.Now()
		}
		in.offered++
	}
}

// fetchLong fetches items that did not come with the shares. If they are too long
// for the log it stores them, and says so: they are ordered once a quorum has them.
func (in *Inbox) fetchLong(ctx context.Context) error {
	for {
		select {
		case a := <-in.fetch:
			if err := in.fetchItems(ctx, a.Claim); err != nil {
				return err
			}
			in.pump()
		case <-ctx.Done():
			return nil
		}
	}
}

// needs reports whether a claim's items are still to be fetched.
func (in *Inbox) needs(s protocol.Claim) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return s.Number > in.taken && in.contents[s] == nil && !in.isRefused(s)
}

// whileNeeded returns a context that ends soon after a claim's items are no longer needed. Honest peers may not
// have them by then, and Byzantine ones could keep the fetch going for ever, while all later claims wait.
func (in *Inbox) whileNeeded(ctx context.Context, s protocol.Claim) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil && in.needs(s) {
			idle.For(ctx, RetryInterval)
		}
	}()
	return ctx, cancel
}

func (in *Inbox) fetchItems(ctx context.Context, s protocol.Claim) error {
	ctx, done := in.whileNeeded(ctx, s)
	defer done()
	ctx, stop := in.untilFragmented(ctx, s)
	defer stop()
	needed := func() bool { return ctx.Err() == nil && in.needs(s) }
	items, manifests := in.assemble(s)
	var blob []byte
	if items != nil {
		blob = manifests.Append(nil)
	}
	calls := transport.WithMaxReply(ctx, in.longestManifests(s))
	for blob == nil {
		if !needed() {
			return nil
		}
		in.fetcher.AskAround(calls, s.Speaker(), TopicItems, s.Slot.Append(nil), RetryInterval, func(reply []byte) bool {
			manifests, _ = wire.Parse(reply, machine.ReadManifests)
			if manifests.ListedBy(s) {
				blob = reply
			}
			return blob != nil
		})
	}
	// The manifests give the length of every item, so too long a list is turned down before any chunk is fetched.
	in.mu.Lock()
	inline := manifests.Size() <= maxInline && len(blob) <= maxInline
	allowed := len(blob) <= maxBlob && in.allows(s, manifests.Size())
	var retryAt time.Time
	if allowed && !inline {
		allowed, retryAt = in.mayStore(s)
	}
	if !allowed {
		in.refuse(s, manifests.Size(), retryAt)
	}
	in.mu.Unlock()
	if allowed && items != nil {
		in.beginPreparing(s, items)
	}
	switch {
	case !allowed:
		return nil
	case inline:
		items, _ = wire.Parse(blob, machine.ReadItems)
		in.keep(s, &content{items: items})
		return nil
	}

	for all := items != nil; !all; {
		if !needed() {
			return nil
		}
		var err error
		if all, err = in.fetcher.storeChunks(ctx, s, manifests); err != nil && !errors.Is(err, context.Canceled) {
			return err
		}
	}
	blobs := [][]byte{blob}
	for i, item := range items {
		for chunk := range manifests[i].Chunks() {
			blobs = append(blobs, protocol.Chunk(item, chunk))
		}
	}
	hashes, err := in.fetcher.Blobs.Put(blobs...)
	if err != nil {
		return err
	}
	in.attester.trace("stored", s.Slot, "bytes", manifests.Size())
	stored := machine.StoredClaim(in.Group, s.Slot, hashes[0])
	in.keep(s, &content{stored: stored})
	in.attester.SayToAll(stored)
	return nil
}

// repair makes up for lost messages: it offers again what the log has not
// taken, and asks the other group for the first shares that are missing.
func (in *Inbox) repair(ctx context.Context) error {
	var asking idle.Routine
	var pulse idle.Pulse
	for pulse.Beat(ctx, RetryInterval) == nil {
		if !in.Ready() {
			continue
		}
		var stored []protocol.Claim
		in.mu.Lock()
		if time.Since(in.moved) > 2*RetryInterval {
			in.offered = in.taken
		}
		for _, c := range in.contents {
			if c.items == nil {
				stored = append(stored, c.stored)
			}
		}
		first, limit := in.taken+1, in.taken+window
		resting := in.Resting() && time.Since(in.moved) > idle.RestPeriod
		in.mu.Unlock()

		for _, s := range stored {
			in.attester.SayToAll(s)
		}
		in.pump()
		if !asking.Due(resting) {
			continue
		}
		for ; first <= limit; first++ {
			if !in.attester.Attested(in.slot(first)) {
				in.ask(in.slot(first), int(limit-first+1))
				break
			}
		}
	}
	return nil
}

func (in *Inbox) ask(first protocol.Slot, count int) {
	for _, id := range in.Peers(first.Speaker()) {
		if !in.attester.heardFrom(first, id.Index()) {
			in.attester.want(id, first, count)
		}
	}
}

// longestInstruction is more than any true instruction can take: a leg, cover and an inquiry of the
// longest encoding for every account that could exist, and more small items than a block can cause.
func (in *Inbox) longestInstruction() int {
	const accountBytes, smallItems = 50, 64 << 20
	return accountBytes*len(in.Net().Members)*(len(in.Net().Securities)+1) + smallItems
}
