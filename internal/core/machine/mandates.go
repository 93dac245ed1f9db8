package machine

import "korvane.example/korvane/protocol"

// mandatesClaim only routes an entry. It does not list the mandates, so that the audit log can keep just those that were taken.
var mandatesClaim = protocol.Claim{Slot: protocol.Slot{Kind: protocol.Mandates}}

// MandatesEntry returns the entry that puts up to MaxRows mandates in the council's log.
func MandatesEntry(mandates ...protocol.Mandate) Entry {
	e := Entry{Attestation: protocol.Attestation{Claim: mandatesClaim}}
	for _, m := range mandates {
		e.Items = append(e.Items, m.Append(nil))
	}
	return e
}
