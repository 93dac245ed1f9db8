package deploy

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// The party has brought its copy up to date, and then joins again with the file that it was first given, as it does to add a worker.
func TestJoiningAgainForgetsNoHandover(t *testing.T) {
	c, dir := cast.New(), t.TempDir()
	first, err := protocol.NewNetwork(c.Net.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	saved := c.Net.Genesis
	saved.Handovers = []protocol.Handover{c.Succeed(protocol.Council.Node(6))}
	description := Description{Version: descriptionFormat, Member: first.Members[0].Name, Key: first.Members[0].Key}
	path := filepath.Join(dir, GenesisFile)
	if err := errors.Join(config.WritePublic(path, saved), config.WritePublic(filepath.Join(dir, DescriptionFile), description)); err != nil {
		t.Fatal(err)
	}

	if _, err := Join(first, Joining{Dir: dir, Hash: first.ID}); err != nil {
		t.Fatal(err)
	}
	kept, err := config.ReadGenesis(path)
	if err != nil {
		t.Fatal(err)
	}
	if kept.Epoch() != 1 {
		t.Errorf("the folder's genesis is back at epoch %d, and so trusts a retired key", kept.Epoch())
	}
}

// joined returns a member's folder whose copy of the genesis has a handover of this seat, and that copy's text.
func joined(t *testing.T, seat int) (j Joining, text []byte) {
	c := cast.New()
	j = Joining{Dir: t.TempDir(), Hash: c.Net.ID}
	c.Succeed(protocol.Council.Node(seat))
	description := Description{Version: descriptionFormat, Member: c.Net.Members[0].Name, Key: c.Net.Members[0].Key}
	errDescription := config.WritePublic(filepath.Join(j.Dir, DescriptionFile), description)
	_, errJoin := Join(c.Net, j)
	text, errRead := os.ReadFile(filepath.Join(j.Dir, GenesisFile))
	if err := errors.Join(errDescription, errJoin, errRead); err != nil {
		t.Fatal(err)
	}
	return j, text
}

func wantText(t *testing.T, path string, want []byte) {
	t.Helper()
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%s has been replaced: %v", filepath.Base(path), err)
	}
}

// Nobody can tell which handovers a damaged copy had, so to replace it in silence might bring retired keys back.
func TestJoiningReplacesNoCopyThatItCannotRead(t *testing.T) {
	j, text := joined(t, 6)
	path, damaged := filepath.Join(j.Dir, GenesisFile), text[:len(text)-3]
	if err := os.WriteFile(path, damaged, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Join(cast.New().Net, j); err == nil {
		t.Error("join says nothing of a copy that it cannot read")
	}
	wantText(t, path, damaged)
}

func TestJoiningReplacesNoCopyThatHasAnotherHandover(t *testing.T) {
	j, text := joined(t, 6)
	other := cast.New()
	other.Succeed(protocol.Council.Node(5))
	if _, err := Join(other.Net, j); err == nil {
		t.Error("join says nothing of two handovers for one epoch")
	}
	wantText(t, filepath.Join(j.Dir, GenesisFile), text)
}

func TestOnlyAFoundersFirstJoinAuthorisesFounding(t *testing.T) {
	for _, newcomer := range []bool{false, true} {
		dir, id := t.TempDir(), protocol.Council.Node(3)
		d := Description{Node: id.String(), Nodes: []protocol.NodeInfo{{PeerAddress: "127.0.0.1:1", APIAddress: "127.0.0.1:2"}}}
		if err := d.Generate(dir); err != nil {
			t.Fatal(err)
		}
		network := cast.New(func(g *protocol.Genesis) {
			for _, nodes := range [][]protocol.NodeInfo{g.Authorities, g.TitleNet.Replicas, g.Reserve.Replicas} {
				for i := range nodes {
					nodes[i].PeerAddress, nodes[i].APIAddress = "127.0.0.1:3", "127.0.0.1:4"
				}
			}
			if !newcomer {
				g.Authorities[3] = d.Nodes[0]
			}
		}).Net
		// Nor does it help to remove the settings, or to have joined with a release that kept no record.
		settings := filepath.Join(NodeDir(dir, id), "node.toml")
		for i, removed := range []string{"", "", settings, filepath.Join(dir, "joined"), settings} {
			first := i == 0
			if err := os.RemoveAll(removed); err != nil {
				t.Fatal(err)
			}
			if _, err := Join(network, Joining{Dir: dir, Hash: network.ID, Newcomer: newcomer}); err != nil {
				t.Fatal(err)
			}
			if marked := os.Remove(filepath.Join(NodeDir(dir, id), "data", "founding")) == nil; marked != (first && !newcomer) {
				t.Errorf("join %d, newcomer %v: marked is %v", i+1, newcomer, marked)
			}
		}
	}
}
