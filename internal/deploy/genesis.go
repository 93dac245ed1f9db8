package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/config"
	"korvane.example/korvane/protocol"
)

// Assemble adds the parties to a genesis that has only its rules and securities.
// The result does not depend on the order of the parties or of the securities.
func Assemble(g protocol.Genesis, parties []*Description) (*protocol.Network, error) {
	g.Securities = slices.Sorted(slices.Values(g.Securities))
	operators := map[string]*Description{}
	for _, d := range parties {
		switch {
		case d.Member != "":
			g.Members = append(g.Members, protocol.MemberInfo{Name: d.Member, Key: d.Key})
		case d.Node != "":
			return nil, fmt.Errorf("the description of the node %s has no operator's key: make one with korvane keygen --as", d.Node)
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
			g.TitleNet = protocol.LedgerInfo{Issuer: d.Key, Replicas: d.Nodes}
		case o.Group == protocol.ReserveLedger:
			g.Reserve = protocol.LedgerInfo{Issuer: d.Key, Replicas: d.Nodes}
		default:
			g.Authorities, g.Operators = append(g.Authorities, d.Nodes[0]), append(g.Operators, d.Key)
		}
	}
	return protocol.NewNetwork(g)
}

// listedIn says how a genesis differs from the description, if it does. Whoever assembled
// it could have put in keys of their own, and only the party itself can tell.
func (d *Description) listedIn(network *protocol.Network) error {
	var key protocol.Key
	switch o, _ := ParseOperator(d.Operator); {
	case d.Member != "":
		if m, ok := network.Member(d.Member); ok {
			key = network.Members[m].Key
		}
	case d.Node != "":
	case o.Group == protocol.TitleNet:
		key = network.TitleNet.Issuer
	case o.Group == protocol.ReserveLedger:
		key = network.Reserve.Issuer
	default:
		key = network.Operators[o.Authority]
	}
	if key != d.Key {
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
}

// Join checks a genesis, keeps a copy, and writes a configuration for each of
// the party's nodes that has none. It returns where those are.
func Join(network *protocol.Network, j Joining) (configs []string, err error) {
	d, err := Read(filepath.Join(j.Dir, DescriptionFile))
	if err != nil {
		return nil, err
	}
	if network.Hash != j.Hash {
		return nil, fmt.Errorf("the genesis has the hash %x, which is not the one agreed: find out who has which, and start nothing", network.Hash)
	}
	if err := d.listedIn(network); err != nil && !j.Newcomer {
		return nil, fmt.Errorf("%w: tell the others, and start nothing", err)
	}
	copied := filepath.Join(j.Dir, GenesisFile)
	if before, err := config.ReadGenesis(copied); err == nil && before.Hash != network.Hash {
		return nil, fmt.Errorf("%s is of another network, which this folder has joined already", copied)
	}
	if err := WritePublic(copied, network.Genesis); err != nil {
		return nil, err
	}
	for i, id := range d.nodeIDs() {
		f := config.FileBeside(id, config.ListenAt(d.Nodes[i].PeerAddress), config.ListenAt(d.Nodes[i].APIAddress))
		if f.Newcomer = j.Newcomer; j.DataDir != "" {
			if f.DataDir, err = filepath.Abs(NodeDir(j.DataDir, id)); err != nil {
				return nil, err
			}
		}
		path := filepath.Join(NodeDir(j.Dir, id), configFile)
		if _, err = os.Lstat(path); errors.Is(err, os.ErrNotExist) {
			err = f.Write(path)
		}
		if err == nil {
			_, err = config.Load(path)
		}
		if err != nil {
			return nil, err
		}
		configs = append(configs, path)
	}
	return configs, nil
}
