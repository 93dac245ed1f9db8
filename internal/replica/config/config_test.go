package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// folder writes a good folder for titlenet/1, and returns the path of its node.toml.
func folder(t *testing.T) string {
	dir := t.TempDir()
	var nodes []protocol.NodeInfo
	for i := range protocol.Nodes {
		path := filepath.Join(dir, fmt.Sprintf("%d.key", i))
		must(t, GenerateNodeKeys(path))
		keys, err := ReadNodeKeys(path)
		must(t, err)
		nodes = append(nodes, keys.Info(fmt.Sprintf("host%d:1", i), fmt.Sprintf("host%d:2", i)))
	}
	g := protocol.DefaultGenesis("test")
	g.Authorities = nodes[:7]
	for range protocol.Authorities {
		g.Operators = append(g.Operators, edsig.NewKey(NewSeed()).Public())
	}
	g.TitleNet = protocol.LedgerInfo{Issuer: edsig.NewKey(NewSeed()).Public(), Replicas: nodes[7:11]}
	g.Reserve = protocol.LedgerInfo{Issuer: edsig.NewKey(NewSeed()).Public(), Replicas: nodes[11:]}
	text, err := json.Marshal(g)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "genesis.json"), text, 0o644))
	path := filepath.Join(dir, "node.toml")
	must(t, File{
		Name: "titlenet/1", Genesis: "genesis.json", KeyFile: "8.key", DataDir: "data", PeerListen: ":1", APIListen: ":2",
		ClockOffset: "-1.5s", Peers: map[string]string{"authority/2": "relay:3"},
	}.Write(path))
	return path
}

func TestLoad(t *testing.T) {
	path := folder(t)
	n, err := Load(path)
	must(t, err)
	if n.ID != 8 || n.DataDir != filepath.Join(filepath.Dir(path), "data") || n.ClockOffset != -1500*time.Millisecond ||
		n.PeerListen != ":1" || n.APIListen != ":2" || n.DebugListen != "" {
		t.Errorf("loaded %+v", n)
	}
	want := "host0:1,host1:1,relay:3,host3:1,host4:1,host5:1,host6:1,host7:1,,host9:1,host10:1,,,,"
	if got := strings.Join(n.PeerAddresses, ","); got != want {
		t.Errorf("peers are %s, want %s", got, want)
	}
}

func TestMistakesAreExplained(t *testing.T) {
	path := folder(t)
	good, err := os.ReadFile(path)
	must(t, err)
	for _, c := range [][3]string{
		{"data_dir =", "datadir =", `line 15: there is no setting named "datadir"`},
		{`data_dir = "data"`, "", "data_dir is missing"},
		{`"data"`, "data", "line 15"},
		{`"titlenet/1"`, `"titlenet/4"`, "is no node"},
		{`"titlenet/1"`, `"titlenet/2"`, "keys that genesis lists for titlenet/2"},
		{`":2"`, `"2"`, "api_listen: write host:port"},
		{`= "-1.5s"`, `= "3"`, "clock_offset"},
		{`"authority/2" = "relay`, `"reserve/0" = "relay`, "titlenet/1 never dials reserve/0"},
		{"relay:3", "relay", "the address of authority/2"},
		{"8.key", "node.toml", "not the right kind of key file"},
		{"genesis.json", "8.key", "genesis"},
	} {
		must(t, os.WriteFile(path, []byte(strings.Replace(string(good), c[0], c[1], 1)), 0o600))
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s for %s: got %v, want %q", c[1], c[0], err, c[2])
		}
	}
}

func TestKeyFile(t *testing.T) {
	path, seed := filepath.Join(t.TempDir(), "member.key"), NewSeed()
	must(t, WriteKey(path, seed))
	if err := WriteKey(path, NewSeed()); !errors.Is(err, fs.ErrExist) {
		t.Errorf("overwriting: %v", err)
	}
	key, err := ReadKey(path)
	must(t, err)
	if key.Public() != edsig.NewKey(seed).Public() {
		t.Error("another key came back")
	}
	must(t, os.Chmod(path, 0o640))
	if _, err := ReadKey(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("a key that others can read: %v", err)
	}
}
