package machine

import "korvane.example/korvane/protocol"

// GatewaySealsEntry returns the entry that puts up to MaxRows gateways' seals in the council's log.
func GatewaySealsEntry(seals ...protocol.GatewaySeal) (e Entry) {
	e.Claim.Kind = protocol.GatewaySeals
	for _, s := range seals {
		e.Items = append(e.Items, s.Append(nil))
	}
	return e
}
