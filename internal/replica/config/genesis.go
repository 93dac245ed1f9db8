package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// seedsFile, in the data folder, has the seeds and then the network's ID, since a node may be unable to write its genesis file.
const seedsFile = "seeds"

// ReadGenesis reads and checks a genesis file.
func ReadGenesis(path string) (*protocol.Network, error) { return readBy(protocol.ParseGenesis, path) }

// ReadCharter is ReadGenesis for a file that need not have its seeds yet.
func ReadCharter(path string) (*protocol.Network, error) { return readBy(protocol.ParseCharter, path) }

func readBy(parse func([]byte) (*protocol.Network, error), path string) (*protocol.Network, error) {
	text, err := vfs.ReadFile(path)
	if err != nil {
		return nil, err
	}
	network, err := parse(textfile.Decode(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}

// WritePublic writes a file of JSON that anybody may read.
func WritePublic(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteForAll(path, append(text, '\n'))
}

// AddSeeds puts a founded network's seeds in the file of its charter.
func AddSeeds(path string, founded *protocol.Network) error {
	file, err := ReadCharter(path)
	switch {
	case err != nil || file.ID == founded.ID:
		return err
	case file.ID != founded.CharterID():
		return fmt.Errorf("%s is now of another network", path)
	}
	g := file.Genesis
	g.Seeds = founded.Seeds
	return WritePublic(path, g)
}

// loadGenesis leaves the node with a charter if its seeds are missing or damaged, so that it asks for them again.
func (n *Node) loadGenesis(path string) (err error) {
	n.genesisPath = path
	n.Network, err = ReadCharter(path)
	if err != nil || !n.Network.IsCharter() {
		return err
	}
	kept, err := vfs.ReadFile(filepath.Join(n.DataDir, seedsFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !disk.IsUnreadable(err) {
		return err
	}
	r := wire.NewReader(kept)
	seeds := protocol.ReadSeeds(r)
	id := r.Hash()
	if founded, err := n.Network.WithSeeds(seeds); err == nil && founded.ID == id {
		n.Network = founded
	}
	return nil
}

// TakeSeeds makes a node that has a charter one of the founded network, for good.
func (n *Node) TakeSeeds(seeds protocol.Seeds, log *slog.Logger) error {
	founded, err := n.Network.WithSeeds(seeds)
	if err != nil {
		return err
	}
	if err := AddSeeds(n.genesisPath, founded); err != nil {
		log.Warn("the seeds could not be added to the genesis file: keep a whole one, from korvane roster --save", "err", err)
	}
	n.Network = founded
	return disk.WriteFile(filepath.Join(n.DataDir, seedsFile), append(seeds.Append(nil), founded.ID[:]...))
}
