package replica

import (
	"bytes"
	"context"
	"sync"

	"github.com/klauspost/reedsolomon"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// A lock or a receipt that is too long to go with the shares would cost two round trips to fetch. So each signer sends one fragment of it ahead of its
// share, and the fragments of any quorum make the whole. That is 1.4 times its bytes from the council, and 1.33 times from a ledger.
// Nothing rests on them: if the whole is not what the claim lists, the receiver fetches the items.

// maxFragment bounds how long a fragment holds up the urgent lane, and the memory that its sender can take.
const maxFragment = 2 << 20

// codes has each group's erasure code, in which a node's fragment has its place in the group.
var codes = sync.OnceValue(func() (codes [len(protocol.Groups)]reedsolomon.Encoder) {
	for _, g := range protocol.Groups {
		code, err := reedsolomon.New(g.Quorum(), g.Size()-g.Quorum(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		if err != nil {
			panic(err)
		}
		codes[g] = code
	}
	return codes
})

// A fragment is one signer's part of the encoding of a claim's items, which has so many bytes in all.
type fragment struct {
	claim protocol.Claim
	size  int
	data  []byte
}

func (f fragment) encode() []byte {
	return append(wire.AppendUint(f.claim.Append(nil), f.size), f.data...)
}

func readFragment(r *wire.Reader) fragment {
	f := fragment{
		claim: protocol.ReadClaim(r),
		size:  int(r.Uint32()),
		data:  r.Rest(),
	}
	r.Require(0 < len(f.data) && len(f.data) <= maxFragment)
	return f
}

// fragmentOf returns a signer's fragment of a bulletin, unless that goes with the shares or is too long for fragments.
func fragmentOf(b machine.Bulletin, signer protocol.NodeID) (_ fragment, ok bool) {
	group := signer.Group()
	if bytes := size(b.Items); bytes <= maxAttached || bytes > group.Quorum()*maxFragment {
		return fragment{}, false
	}
	pieces := [][]byte{wire.AppendUint(nil, len(b.Items))} // Together they are the encoding of the items.
	for _, item := range b.Items {
		pieces = append(pieces, wire.AppendUint(nil, len(item)), item)
	}
	own := shardOf(pieces, group, signer.Index())
	return fragment{claim: b.Claim, size: size(pieces), data: own}, len(own) <= maxFragment
}

// shardOf returns one shard of the code of some pieces. It does not join them, since a cycle waits for every fresh page that it touches.
func shardOf(pieces [][]byte, group protocol.Group, index int) []byte {
	length := (size(pieces) + group.Quorum() - 1) / group.Quorum()
	shards := make([][]byte, group.Size())
	for i := range shards {
		if i == index || min(i, index) >= group.Quorum() { // The library adds to all the parity at once.
			shards[i] = make([]byte, length)
		}
	}
	at, parity := 0, make([][]byte, group.Size()-group.Quorum())
	for _, piece := range pieces {
		for len(piece) > 0 {
			shard, start := at/length, at%length
			run := piece[:min(len(piece), length-start)]
			if shard == index {
				copy(shards[index][start:], run)
			} else if index >= group.Quorum() {
				for i := range parity {
					parity[i] = shards[group.Quorum()+i][start : start+len(run)]
				}
				if err := codes()[group].EncodeIdx(run, shard, parity); err != nil {
					panic(err) // It fails only for shards that are empty, or differ in length.
				}
			}
			piece = piece[len(run):]
			at += len(run)
		}
	}
	return shards[index]
}

// sendFragment goes by the lane of the shares, so whoever has a node's share has its fragment.
func (at *Attester) sendFragment(b machine.Bulletin) {
	if !at.Net().SendsFragments() || !at.Ready() || at.heads != nil && !at.heads.Heard() {
		return
	}
	f, ok := fragmentOf(b, at.ID)
	if !ok {
		return
	}
	message := f.encode()
	for _, id := range at.Peers(addressee(b.Claim.Slot)) {
		at.Links.Send(int(id), transport.Urgent, TopicFragment, message)
	}
}

// onFragment keeps the latest from each node that speaks in a stream.
func (at *Attester) onFragment(from int, msg []byte) {
	sender := protocol.NodeID(from)
	f, err := wire.Parse(msg, readFragment)
	in := at.inboxes[streamOf(f.claim.Slot)]
	if err != nil || in == nil || f.claim.Speaker() != sender.Group() {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.taken < f.claim.Number && f.claim.Number <= in.taken+window {
		in.fragments[sender.Index()] = f
	}
	if f.claim == in.fetching && f.claim != in.stopped && in.fragmentedSize(f.claim) > 0 {
		in.stopped = f.claim
		in.stopFetching()
	}
}

// fragmentedSize returns the size on which a quorum's fragments of a claim agree, or zero. It needs in.mu.
func (in *Inbox) fragmentedSize(s protocol.Claim) int {
	group, sizes := s.Speaker(), map[int]int{}
	for _, f := range in.fragments[:group.Size()] {
		if f.claim != s {
			continue
		}
		sizes[f.size]++
		if sizes[f.size] == group.Quorum() {
			return f.size
		}
	}
	return 0
}

// untilFragmented returns a context that ends when a fragment of a claim comes and makes a quorum. The attestation may overtake the last
// one, which is still far quicker than a fetch. That happens once for a claim, or a Byzantine sender could end fetch after fetch.
func (in *Inbox) untilFragmented(ctx context.Context, s protocol.Claim) (_ context.Context, done func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	ctx, in.stopFetching = context.WithCancel(ctx)
	in.fetching = s
	return ctx, in.stopFetching
}

// assemble uses up the fragments of a claim, if it has a quorum's. It returns the items that the claim lists and their manifests, or nothing.
func (in *Inbox) assemble(s protocol.Claim) ([][]byte, machine.Manifests) {
	group := s.Speaker()
	shards := make([][]byte, group.Size())
	in.mu.Lock()
	length := in.fragmentedSize(s)
	for signer, f := range in.fragments[:group.Size()] {
		if f.claim == s && length > 0 {
			shards[signer] = f.data
			in.fragments[signer] = fragment{}
		}
	}
	in.mu.Unlock()
	if length == 0 || codes()[group].ReconstructData(shards) != nil {
		return nil, nil
	}
	whole := bytes.Join(shards[:group.Quorum()], nil)
	items, err := wire.Parse(whole[:min(length, len(whole))], machine.ReadItems)
	if err != nil {
		return nil, nil
	}
	if manifests := machine.ManifestsOf(items); manifests.ListedBy(s) {
		return items, manifests
	}
	return nil, nil
}
