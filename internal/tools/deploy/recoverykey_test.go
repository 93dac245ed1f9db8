package deploy

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// Only the issuer's key can name a recovery key later, so without this there is a time in which its loss is for good.
func TestANetworkCanBeginWithAnIssuersRecoveryKey(t *testing.T) {
	t.Parallel()
	model := cast.New().Net
	parties := []*Description{{Member: model.Members[0].Name, Key: model.Members[0].Key}}
	dir := t.TempDir()
	for _, o := range Operators() {
		if o.Group.IsLedger() {
			d := &Description{Operator: o.String(), Nodes: slices.Repeat([]protocol.NodeInfo{{PeerAddress: "a.example:1", APIAddress: "a.example:2"}}, protocol.Replicas)}
			if err := d.Generate(filepath.Join(dir, o.String())); err != nil {
				t.Fatal(err)
			}
			parties = append(parties, d)
		} else {
			parties = append(parties, &Description{Operator: o.String(), Key: model.Operators[o.Authority], Nodes: model.Authorities[o.Authority:][:1]})
		}
	}
	rules := protocol.DefaultGenesis("test")
	rules.Securities = model.Securities
	network, err := Assemble(rules, parties)
	spare, unread := config.ReadKey(filepath.Join(dir, "reserve", RecoveryKeyFile))
	if err := errors.Join(err, unread); err != nil {
		t.Fatal(err)
	}
	if _, err := (&Description{Issuer: "reserve", Key: cast.Key("fresh")}).Agree(network, spare); err != nil {
		t.Errorf("the recovery key cannot replace the issuer's: %v", err)
	}
	issuer := parties[len(parties)-1]
	if err := issuer.listedIn(network); err != nil {
		t.Error(err)
	}
	issuer.Spare = protocol.Key{}
	if issuer.listedIn(network) == nil {
		t.Error("an issuer joins a genesis with a recovery key that is not its own")
	}
}
