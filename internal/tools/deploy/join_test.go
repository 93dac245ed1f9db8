package deploy

import (
	"errors"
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
	description := Description{Version: protocol.Version, Member: first.Members[0].Name, Key: first.Members[0].Key}
	path := filepath.Join(dir, GenesisFile)
	if err := errors.Join(WritePublic(path, saved), WritePublic(filepath.Join(dir, DescriptionFile), description)); err != nil {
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
