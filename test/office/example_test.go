//go:build long

package office

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestTheNodeExampleKnowsTheIDOfAGenesisWithVenues(t *testing.T) {
	need(t, "node")
	net := cast.New(func(g *protocol.Genesis) {
		g.Venues = append(g.Venues, protocol.VenueInfo{Name: "XEXAMPLE", Key: cast.Key("XEXAMPLE"), Limit: 1000})
	}).Net
	genesis, err := json.Marshal(net.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	const script = `import { Network } from '../../examples/node/korvane.mjs'; console.log(new Network(JSON.parse(process.argv[1])).id.toString('hex'));`
	out, err := exec.Command("node", "--input-type=module", "--eval", script, string(genesis)).CombinedOutput()
	if want := fmt.Sprintf("%x", net.ID); err != nil || strings.TrimSpace(string(out)) != want {
		t.Errorf("the id is %s, and the example says: %s (%v)", want, out, err)
	}
}
