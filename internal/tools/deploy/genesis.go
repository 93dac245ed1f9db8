package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// Assemble makes a charter, by adding the parties to a genesis that has only its rules and securities.
// The result does not depend on the order of the parties or of the securities.
func Assemble(g protocol.Genesis, parties []*Description) (*protocol.Network, error) {
	g.Seeded = true
	g.Securities = slices.Sorted(slices.Values(g.Securities))
	operators := map[string]*Description{}
	for _, d := range parties {
		switch {
		case d.Venue != "":
			return nil, fmt.Errorf("%s is a venue, which the operators admit by motion once the network runs", d.Venue)
		case d.Member != "":
			g.Members = append(g.Members, protocol.MemberInfo{Name: d.Member, Key: d.Key})
		case d.Node != "":
			return nil, fmt.Errorf("the description of the node %s has no operator's key: make one with korvane keygen --as", d.Node)
		case d.Operator == "":
			return nil, fmt.Errorf("a further key of the issuer on %s is named by motion, once the network runs", d.Name())
		case operators[d.Operator] != nil:
			return nil, fmt.Errorf("there are two descriptions of %s", d.Operator)
		default:
			operators[d.Operator] = d
		}
	}
	slices.SortFunc(g.Members, func(a, b protocol.MemberInfo) int { return cmp.Compare(a.Name, b.Name) })
	for _, o := range Operators() {
		switch d := operators[o.String()]; {
		case d == nil:
			return nil, fmt.Errorf("there is no description of %s", o)
		case o.Group == protocol.TitleNet:
			g.TitleNet = protocol.LedgerInfo{Issuer: d.Key, Recovery: d.Spare, Replicas: d.Nodes}
		case o.Group == protocol.ReserveLedger:
			g.Reserve = protocol.LedgerInfo{Issuer: d.Key, Recovery: d.Spare, Replicas: d.Nodes}
		default:
			g.Authorities = append(g.Authorities, d.Nodes[0])
			g.Operators = append(g.Operators, d.Key)
		}
	}
	return protocol.NewNetwork(g)
}

// listedIn says how a genesis differs from the description, if it does. Whoever assembled
// it could have put in keys of their own, and only the party itself can tell.
func (d *Description) listedIn(network *protocol.Network) error {
	var key, spare protocol.Key
	switch o, _ := ParseOperator(d.Operator); {
	case d.Member != "":
		if m, ok := network.Member(d.Member); ok {
			key = network.Members[m].Key
		}
	case d.Node != "":
	case o.Group == protocol.TitleNet:
		key = network.TitleNet.Issuer
		spare = network.TitleNet.Recovery
	case o.Group == protocol.ReserveLedger:
		key = network.Reserve.Issuer
		spare = network.Reserve.Recovery
	default:
		key = network.Operators[o.Authority]
	}
	if key != d.Key || spare != d.Spare {
		return fmt.Errorf("the genesis does not list your key for %s", d.Name())
	}
	for i, id := range d.nodeIDs() {
		if network.Node(id) != d.Nodes[i] {
			return fmt.Errorf("the genesis does not list your keys and addresses for %s", id)
		}
	}
	return nil
}

// A Joining is a party's last step before it starts its nodes.
type Joining struct {
	Dir string // the party's folder
	// Hash is that of the genesis, as all the parties have compared it.
	Hash protocol.Hash
	// DataDir, unless empty, is where the nodes' data folders go, instead of beside their keys.
	DataDir string
	// Newcomer says that the party comes after the genesis, which therefore does not list it.
	Newcomer bool
	// Worker, unless it is zero, is configured instead of the party's nodes.
	Worker Worker
}

// A Worker is a process that an authority adds.
type Worker struct {
	Number                  int
	Shards                  string // as in node.toml
	PeerAddress, APIAddress string
}

// Join checks a genesis, keeps a copy, and writes a configuration for each of
// the party's nodes that has none. It returns where those are.
func Join(network *protocol.Network, j Joining) (configs []string, err error) {
	d, err := Read(filepath.Join(j.Dir, DescriptionFile))
	if err != nil {
		return nil, err
	}
	network, err = j.agreed(network)
	if err != nil {
		return nil, err
	}
	if err := d.listedIn(network); err != nil && !j.Newcomer {
		return nil, fmt.Errorf("%w: tell the others, and start nothing", err)
	}
	if err := keepCopy(network, filepath.Join(j.Dir, GenesisFile)); err != nil {
		return nil, err
	}
	if j.Worker != (Worker{}) {
		path, err := j.addWorker(network, d)
		return []string{path}, err
	}
	if err := j.authoriseFounding(network, d.nodeIDs()); err != nil {
		return nil, err
	}
	for i, id := range d.nodeIDs() {
		f := config.FileBeside(id, config.ListenAt(d.Nodes[i].PeerAddress), config.ListenAt(d.Nodes[i].APIAddress))
		path, err := j.configure(filepath.Base(NodeDir(j.Dir, id)), f)
		if err != nil {
			return nil, err
		}
		configs = append(configs, path)
	}
	return configs, nil
}

// agreed returns as much of a genesis as the hash vouches for. A charter's does not cover any seeds, which may be a rehearsal's.
// So those count only if the party's own copy has them, and are otherwise left for the nodes to learn. A newcomer
// founds nothing, and may find no council to ask, so it keeps them.
func (j Joining) agreed(network *protocol.Network) (*protocol.Network, error) {
	if network.ID != j.Hash && network.CharterID() != j.Hash {
		return nil, fmt.Errorf("the genesis has the hash %x, which is not the one agreed: find out who has which, and start nothing", network.ID)
	}
	own, err := config.ReadGenesis(filepath.Join(j.Dir, GenesisFile))
	switch founded := err == nil; {
	case founded && network.IsCharter() && own.CharterID() == network.ID:
		return own, nil
	case network.ID == j.Hash, j.Newcomer, founded && own.ID == network.ID:
		return network, nil
	case network.Epoch() > 0:
		return nil, errors.New("that is the hash from before the founding: give the one that korvane roster prints")
	}
	return network.WithSeeds(nil)
}

// authoriseFounding marks the nodes of the first roster that have their keys here, at the party's first join and at no other.
// A node's settings also show that it has joined, since the first release kept no record.
func (j Joining) authoriseFounding(network *protocol.Network, nodes []protocol.NodeID) error {
	if len(nodes) == 0 {
		return nil
	}
	lacks := func(folder, name string) bool {
		_, err := os.Lstat(filepath.Join(folder, name))
		return errors.Is(err, os.ErrNotExist)
	}
	if !lacks(j.Dir, joinedFile) {
		return nil
	}
	configured := slices.ContainsFunc(nodes, func(id protocol.NodeID) bool { return !lacks(NodeDir(j.Dir, id), configFile) })
	for _, id := range nodes {
		if j.Newcomer || network.Epoch() > 0 || configured || lacks(NodeDir(j.Dir, id), nodeKeyFile) {
			continue
		}
		if err := config.AuthoriseFounding(NodeDir(j.Dir, id)); err != nil {
			return err
		}
	}
	return disk.WriteFile(filepath.Join(j.Dir, joinedFile), nil)
}

// keepCopy writes the genesis in a party's folder, unless that has a copy which is of another network or cannot be read.
func keepCopy(network *protocol.Network, path string) error {
	before, err := config.ReadCharter(path)
	switch {
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("%w: it may have had handovers, so restore it, or remove it and join with a genesis that is up to date", err)
	case err == nil && !leadsTo(before, network):
		return fmt.Errorf("%s is of another network, which this folder has joined already", path)
	}
	return SaveGenesis(network, path)
}

// leadsTo reports whether a file is of the network, or is its charter.
func leadsTo(file, network *protocol.Network) bool {
	return file.ID == network.ID || file.ID == network.Original().CharterID()
}

// SaveGenesis writes a network's genesis with its handovers. It keeps any later ones that the file has, or retired keys would count again.
// It replaces nothing but a genesis of the same network, or an empty file.
func SaveGenesis(network *protocol.Network, path string) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		before, err := config.ReadCharter(path)
		if err != nil || !leadsTo(before, network) {
			return fmt.Errorf("%s is there already, and is not a genesis of this network: move it aside, or name another file", path)
		}
		if err := cmp.Or(before.Follow(network.HandoversAfter(0)...), network.Learn(before.HandoversAfter(0)...)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		network.LearnMoves(before.EncodeMoves())
	}
	genesis := network.Original().Genesis
	genesis.Handovers = network.HandoversAfter(0)
	genesis.Moves = network.KnownMoves()
	return config.WritePublic(path, genesis)
}

// addWorker makes a worker's folder, with a copy of its authority's keys.
func (j Joining) addWorker(network *protocol.Network, d *Description) (path string, _ error) {
	w, ids := j.Worker, d.nodeIDs()
	if len(ids) != 1 {
		return "", fmt.Errorf("%s has no workers: only an authority does", d.Name())
	}
	if !isReachable(w.PeerAddress) || !isReachable(w.APIAddress) {
		return "", fmt.Errorf("write both addresses as host:port, not %q and %q", w.PeerAddress, w.APIAddress)
	}
	id, errID := config.ParseWorkerID(fmt.Sprintf("%s/%d", ids[0], w.Number))
	shards, errShards := config.ParseShards(w.Shards, network.Shards)
	keys, errKeys := os.ReadFile(filepath.Join(NodeDir(j.Dir, ids[0]), nodeKeyFile))
	if err := errors.Join(errID, errShards, errKeys); err != nil {
		return "", err
	}
	dir := fmt.Sprintf("%s-%d", NodeDir(j.Dir, id.Node), id.Worker)
	if err := errors.Join(disk.MkdirAll(dir), disk.WriteFile(filepath.Join(dir, nodeKeyFile), keys)); err != nil {
		return "", err
	}
	f := config.FileBeside(id.Node, config.ListenAt(w.PeerAddress), config.ListenAt(w.APIAddress))
	return j.configure(filepath.Base(dir), f.ForWorker(id, shards, w.PeerAddress, w.APIAddress))
}

// configure writes a process's settings in its folder, unless it has some, and checks those that it then has.
func (j Joining) configure(folder string, f config.File) (path string, err error) {
	f.Newcomer = j.Newcomer
	if j.DataDir != "" {
		f.DataDir, err = filepath.Abs(filepath.Join(j.DataDir, folder))
		if err != nil {
			return "", err
		}
	}
	path = filepath.Join(j.Dir, folder, configFile)
	if _, err = os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		err = f.Write(path)
	}
	if err != nil {
		return path, err
	}
	has, err := config.Load(path)
	if err != nil {
		return path, err
	}
	switch {
	case j.DataDir != "" && has.DataDir != f.DataDir:
		return path, fmt.Errorf("%s is there already, with the data folder %s: edit it, or leave out --data", path, has.DataDir)
	case has.Worker != 0 && (config.FormatShards(has.Shards) != f.Shards || has.PeerAddress != f.PeerAddress || has.APIAddress != f.APIAddress):
		return path, fmt.Errorf("%s is there already, with other shards or addresses: edit it, or remove it", path)
	}
	return path, nil
}
