package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// A charter is a seeded genesis that has no seeds yet. The parties agree on it, and the authorities draw the seeds as they first start.
// The network's ID covers those, so two networks that are founded on one charter take nothing that is signed for the other.

// ErrCharter means that a genesis does not yet say which network it is of.
var ErrCharter = errors.New("it lacks the seeds that the authorities draw when they found the network")

// IsCharter reports whether the genesis still needs its seeds. Nothing that is signed for it counts on any network.
func (g *Genesis) IsCharter() bool { return g.Seeded && len(g.Seeds) == 0 }

// CharterID returns the hash on which the parties agreed. Unless the genesis has seeds, that is the network's ID.
func (g *Genesis) CharterID() Hash { return g.IDWith(nil) }

func (g *Genesis) hash() Hash { return g.IDWith(g.Seeds) }

// IDWith returns the ID of the network that these seeds found on the same charter.
func (g *Genesis) IDWith(seeds Seeds) Hash {
	terms := g.hashTerms()
	if !g.Seeded {
		return terms
	}
	return sha256.Sum256(seeds.Append(append(wire.AppendBytes(nil, labelSeeded), terms[:]...)))
}

// Seeds has each authority's seed, or zeros if it took no part in the founding.
type Seeds []Key

// Append appends the seeds' encoding, which is empty if there are none.
func (s Seeds) Append(b []byte) []byte {
	for _, seed := range s {
		b = append(b, seed[:]...)
	}
	return b
}

// ReadSeeds undoes Append for a founded network.
func ReadSeeds(r *wire.Reader) Seeds {
	s := make(Seeds, Authorities)
	for i := range s {
		s[i] = r.Hash()
	}
	r.Require(s.Drawn() >= Council.Quorum())
	return s
}

// Drawn counts the authorities that have a seed.
func (s Seeds) Drawn() (n int) {
	for _, seed := range s {
		if seed != (Key{}) {
			n++
		}
	}
	return n
}

func (g *Genesis) checkSeeds() error {
	if len(g.Seeds) > 0 && (!g.Seeded || len(g.Seeds) != Authorities || g.Seeds.Drawn() < Council.Quorum()) {
		return fmt.Errorf("seeds belong to a seeded genesis: one for each authority, of which at most %d are zeros", Council.Faults())
	}
	return nil
}

// WithSeeds returns the network that these seeds found on this one's charter. With none it returns the charter.
func (n *Network) WithSeeds(seeds Seeds) (*Network, error) {
	g := n.Original().Genesis
	g.Seeds = seeds
	g.Handovers = nil
	g.Moves = nil
	return NewNetwork(g)
}

// FoundingDigest returns what an authority signs, with its attest key, for an entry in the log that founds a charter's network.
func (n *Network) FoundingDigest(entry []byte) Hash { return n.digest(labelFounding, entry) }

// CheckFounding reports whether an authority has signed such an entry.
func (n *Network) CheckFounding(authority NodeID, entry []byte, signature edsig.Signature) bool {
	return n.signedBy(n.Roster().attestKeys[authority], n.FoundingDigest(entry), signature)
}

// SeedReports holds the seeds that each authority has named, encoded.
type SeedReports [Authorities]string

// Agreed returns the seeds that so many authorities name, or nil.
func (s *SeedReports) Agreed(authorities int) Seeds {
	named := map[string]int{}
	for _, report := range s {
		named[report]++
		if seeds, err := wire.Parse([]byte(report), ReadSeeds); err == nil && named[report] >= authorities {
			return seeds
		}
	}
	return nil
}
