package founding

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// An entry is an authority's seed. With zeros for that, it says that the authority has waited long enough for the others'.
type entry struct {
	from      protocol.NodeID
	seed      protocol.Key
	signature edsig.Signature
}

func (e entry) terms() []byte { return append(wire.AppendUint(nil, uint64(e.from)), e.seed[:]...) }

func (e entry) sign(charter *protocol.Network, key edsig.Signer) ([]byte, error) {
	signature, err := key.Sign(charter.FoundingDigest(e.terms()))
	return append(e.terms(), signature[:]...), err
}

func readEntry(r *wire.Reader) entry {
	return entry{
		from:      protocol.NodeID(r.UpTo(protocol.Authorities - 1)),
		seed:      r.Hash(),
		signature: r.Signature(),
	}
}

// admit gives an authority only two keys, so that it cannot fill the pool.
func admit(charter *protocol.Network, encoded []byte) (key [32]byte, urgent, ok bool) {
	e, err := wire.Parse(encoded, readEntry)
	copy(key[:], wire.AppendBool([]byte{byte(e.from)}, e.seed == protocol.Key{}))
	return key, false, err == nil && charter.CheckFounding(e.from, e.terms(), e.signature)
}

// A tally is the state of the log. An authority's first seed counts.
type tally struct {
	charter *protocol.Network
	seeds   protocol.Seeds
	waited  map[protocol.NodeID]bool
}

func newTally(charter *protocol.Network) *tally {
	return &tally{charter: charter, seeds: make(protocol.Seeds, protocol.Authorities), waited: map[protocol.NodeID]bool{}}
}

func (t *tally) add(entries [][]byte) {
	for _, encoded := range entries {
		if _, _, ok := admit(t.charter, encoded); !ok || t.closed() {
			continue
		}
		if e := readEntry(wire.NewReader(encoded)); e.seed == (protocol.Key{}) {
			t.waited[e.from] = true
		} else if t.seeds[e.from] == (protocol.Key{}) {
			t.seeds[e.from] = e.seed
		}
	}
}

func (t *tally) closed() bool {
	drawn := t.seeds.Drawn()
	return drawn == protocol.Authorities || drawn >= protocol.Council.Quorum() && len(t.waited) > protocol.Council.Faults()
}
