package audit

import (
	"fmt"
	"slices"

	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// A vetter verifies members' signatures on obligations, for which a shard relies on five authorities' attestation.
// It runs ahead of the shard, so it needs a governance state machine of its own to know their keys.
type vetter struct {
	governance *governance.StateMachine
	// mandates is a hash chain over all that have been taken.
	mandates protocol.Hash
}

// A cut closes the cycles up to one. The council and every shard follow one log, so all their audit logs must have the same cuts.
type cut struct {
	closed uint64
	// governed is a hash of all the amendments and mandates so far.
	governed protocol.Hash
}

// foresee notes the configuration version in which a block begins, and what its cuts close. It takes the blocks in order.
func (v *vetter) foresee(b *loaded) {
	b.configVersion = v.governance.Network()
	checked, _ := b.Load(b.configVersion, protocol.Council, governance.Reads) // Any error is met again when all are loaded.
	for _, e := range checked.Entries {
		v.governance.Apply(b.Height, e)
		switch e.Claim.Kind {
		case protocol.Mandates:
			for _, item := range e.Items {
				v.mandates = protocol.Leaf(slices.Concat(v.mandates[:], item))
			}
		case protocol.Cut:
			governed := protocol.Leaf(append(v.governance.Network().AmendmentsHead().Append(nil), v.mandates[:]...))
			b.cuts = append(b.cuts, cut{closed: v.governance.Closed(), governed: governed})
		}
	}
	b.mandates = v.mandates
}

// vet checks the batches of many blocks together, which is cheaper by the row. Several calls may run at once.
func (*vetter) vet(blocks []*loaded) {
	type keys struct {
		network  *protocol.Network
		signedIn uint32
	}
	rows, owners := map[keys][]intake.Row{}, map[keys][]*loaded{}
	for _, b := range blocks {
		b.batches = make([][]protocol.Obligation, len(b.entries))
		for i, e := range b.entries {
			if e.Claim.Kind != protocol.BatchStored {
				continue
			}
			batch, err := intake.ParseBatch(b.configVersion, e.Items[0])
			if err != nil || batch.ConfigVersion > b.configVersion.ConfigVersion {
				b.err = fmt.Errorf("five authorities vouched for batch %x, which is malformed", e.Claim.Root)
				break
			}
			if reason := intake.FirstFault(batch.CheckBundles(b.configVersion, batch.Bundles)); reason != protocol.OK {
				b.err = fmt.Errorf("five authorities vouched for batch %x, which has a bad bundle: %s", e.Claim.Root, reason)
				break
			}
			k := keys{network: b.configVersion, signedIn: batch.ConfigVersion}
			b.batches[i] = batch.Obligations(b.configVersion)
			rows[k] = append(rows[k], batch.Rows...)
			for range batch.Rows {
				owners[k] = append(owners[k], b)
			}
		}
	}
	for k, all := range rows {
		for i, reason := range intake.CheckRows(k.network, k.signedIn, all) {
			if b := owners[k][i]; reason != protocol.OK && b.err == nil {
				b.err = fmt.Errorf("five authorities vouched for %s, which is bad: %s", describe(new(all[i].Obligation(k.network))), reason)
			}
		}
	}
}
