package deploy

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// Only the issuer's key can name a recovery key later, so without this there is a time in which its loss is for good.
func TestANetworkCanBeginWithAnIssuersRecoveryKey(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "issuer-key-lost-for-good", `no genesis has a recovery key: .* is named by motion`, func(t *testing.T) {
		model := cast.New().Net
		parties := []*Description{{Member: model.Members[0].Name, Key: model.Members[0].Key}}
		ledgers := map[protocol.Group]protocol.LedgerInfo{protocol.TitleNet: model.TitleNet, protocol.ReserveLedger: model.Reserve}
		for _, o := range Operators() {
			if ledger, isIssuer := ledgers[o.Group]; isIssuer {
				parties = append(parties,
					&Description{Operator: o.String(), Key: ledger.Issuer, Nodes: ledger.Replicas},
					&Description{RecoveryKey: o.String(), Key: cast.Key(o.String() + " spare")})
			} else {
				parties = append(parties, &Description{Operator: o.String(), Key: model.Operators[o.Authority], Nodes: model.Authorities[o.Authority:][:1]})
			}
		}
		rules := protocol.DefaultGenesis("test")
		rules.Securities = model.Securities
		if _, err := Assemble(rules, parties); err != nil {
			t.Errorf("no genesis has a recovery key: %v", err)
		}
	})
}
