package main

// This file is the section "Recovery" of spec/handovers.md. No run replaces an issuer's key, so every lineage is empty.

import (
	"errors"
	"fmt"
)

// A rebirth is the change that recovers a group.
type rebirth struct {
	group          int
	heirs          []genesisNode
	terms, consent []byte
	// kept is the last height that has survived, and height the one from which the new log goes on.
	kept, height uint64
	gap          bool
}

func (d *dec) node() genesisNode {
	return genesisNode{Attest: d.raw(32), Vote: d.raw(32), Link: d.raw(32), Peer: d.text(), Address: d.text()}
}

func (c change) rebirth() (b rebirth, ok bool) {
	d := &dec{rest: []byte(c.name)}
	b.terms = d.span(func() {
		b.group = min(d.byte(), reserve)
		for range groups[b.group] {
			b.heirs = append(b.heirs, d.node())
		}
		_, kept, keptRecords, _ := d.uint(), d.uint(), d.uint(), d.raw(32)
		signed, signedRecords := d.uint(), d.uint()
		b.kept, b.height, b.gap = kept, d.uint(), signed > kept || signedRecords > keptRecords
		_, _, _, _, _ = d.uint(), d.uint(), d.raw(32), d.uint(), d.text()
	})
	b.consent = d.raw(64)
	return b, c.kind == recoverGroup && d.whole()
}

// heirs returns the new holder of each seat that a change gives away.
func (c change) heirs() map[int]genesisNode {
	if c.kind == replaceNode {
		return map[int]genesisNode{int(c.number): c.heir}
	}
	heirs := map[int]genesisNode{}
	if b, ok := c.rebirth(); ok {
		for i, heir := range b.heirs {
			heirs[groups[b.group][i]] = heir
		}
	}
	return heirs
}

// recoversCouncil reports whether a change comes by a decree, and not by a motion.
func (c change) recoversCouncil() bool {
	b, ok := c.rebirth()
	return ok && b.group == council
}

// vouchedFor verifies the attestation of a handover.
func (n *network) vouchedFor(a attestation, c change) error {
	if !c.recoversCouncil() || a.epoch > n.epoch() {
		return n.holds(a, a.epoch, 5)
	}
	var shares [3]int
	for i, signer := range a.signers {
		if signer >= nodeCount || i > 0 && signer <= a.signers[i-1] || !n.verify(n.rosters[a.epoch].nodes[signer].Attest, n.digest("statement", a.claim), a.signatures[i]) {
			return fmt.Errorf("the signature of node %d is bad, or out of order", signer)
		}
		shares[groupOf(signer)]++
	}
	if min(shares[titleNet], shares[reserve]) < 3 {
		return errors.New("it lacks three shares of each ledger")
	}
	return nil
}
