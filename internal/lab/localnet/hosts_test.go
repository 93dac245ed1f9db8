package localnet

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

func hostsText() string {
	text := "# name, peers, members\n\n"
	for _, id := range All() {
		text += fmt.Sprintf("%s host%d.example:7000 [2001:db8::%[2]d]:7001 # a comment\n", id, int(id))
	}
	return text
}

func TestLayOutMakesFoldersThatNodesCanLoad(t *testing.T) {
	hosts, err := ParseHosts(hostsText() + "authority/2/1 w.example:8000 w.example:8001\n")
	if err != nil {
		t.Fatal(err)
	}
	hosts.AddWorkers(2)
	g := protocol.DefaultGenesis("apart")
	g.Origin, g.Members, g.Securities = 1234, []protocol.MemberInfo{{Name: "A"}, {Name: "B"}}, []string{"XS0000000009"}
	g.Shards = 3
	c := &Cluster{dir: t.TempDir()}
	if err := LayOut(c.dir, g, hosts); err != nil {
		t.Fatal(err)
	}
	for _, id := range All()[1:] {
		n, err := config.Load(c.ConfigPath(id))
		if err != nil {
			t.Fatal(err)
		}
		if n.ID != id || n.Network.Origin != 1234 || n.PeerListen != ":7000" || n.APIListen != ":7001" ||
			n.PeerAddresses[0] != "host0.example:7000" || n.Network.Node(id).APIAddress != hosts[id][0].API {
			t.Errorf("%s has %+v", id, n)
		}
	}
	for folder, want := range map[string]string{
		"authority-2": "[] ", "authority-2-1": "[0 1 2] w.example:8000", "authority-3-1": "[0 2] host3.example:7100", "authority-3-2": "[1] host3.example:7200",
	} {
		n, err := config.Load(filepath.Join(c.dir, folder, configFile))
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(n.Shards, " ", n.PeerAddress); got != want {
			t.Errorf("%s has %q, and should have %q", folder, got, want)
		}
	}
	if LayOut(c.dir, g, hosts) == nil {
		t.Error("a second cluster was laid over the first")
	}
}

func TestParseHostsNamesTheMistake(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"reserve/3", "#", "no line for reserve/3"},
		{"# name, peers, members", "authority/0/2 w:1 w:2", "no line for authority/0/1"},
		{"authority/1", "authority/0", "line 4: authority/0 is given twice"},
		{"host1.", "host0.", "line 4: host0.example:7000 is given twice"},
		{"host0.example:7000", "", "line 3: write a node's name and two addresses"},
		{"host0.example:7000", "host0.example", "line 3: write host:port"},
		{"host0.example:7000", ":7000", "line 3: write host:port"},
		{"authority/0", "authority/7", "line 3"},
	} {
		if _, err := ParseHosts(strings.Replace(hostsText(), c.old, c.new, 1)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}
