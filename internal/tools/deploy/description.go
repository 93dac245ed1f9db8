// Package deploy sets up a network whose parties share no secret.
//
// Each party makes its own keys in its own folder, and publishes only a [Description].
// Anyone can [Assemble] those into the same genesis. Once all have compared its
// hash, each can [Join], which checks its own entry and configures its nodes.
package deploy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// The files in a party's folder. Each node has a folder of its own within that.
const (
	DescriptionFile = "public.json"
	GenesisFile     = "genesis.json"
	RecoveryKeyFile = "recovery.key"
	joinedFile      = "joined" // is empty, and keeps a second join from authorising a second founding
	nodeKeyFile     = "node.key"
	configFile      = "node.toml"
)

// An Operator runs one authority, or all four replicas of a ledger.
type Operator struct {
	Group     protocol.Group
	Authority int
}

// ParseOperator reads "authority/3", "titlenet" or "reserve".
func ParseOperator(name string) (Operator, error) {
	for _, o := range Operators() {
		if o.String() == name {
			return o, nil
		}
	}
	return Operator{}, fmt.Errorf("%q is no operator: use authority/0-6, titlenet or reserve", name)
}

// Operators lists all nine.
func Operators() (all []Operator) {
	for i := range protocol.Authorities {
		all = append(all, Operator{Group: protocol.Council, Authority: i})
	}
	return append(all, Operator{Group: protocol.TitleNet}, Operator{Group: protocol.ReserveLedger})
}

func (o Operator) String() string {
	if o.Group.IsLedger() {
		return o.Group.String()
	}
	return o.Group.Node(o.Authority).String()
}

// Nodes lists the nodes that the operator runs.
func (o Operator) Nodes() (ids []protocol.NodeID) {
	if !o.Group.IsLedger() {
		return []protocol.NodeID{o.Group.Node(o.Authority)}
	}
	for i := range protocol.Replicas {
		ids = append(ids, o.Group.Node(i))
	}
	return ids
}

// A Description is all that a party publishes. It is of an operator, of a
// member, of a venue, or of one node that is to take over a seat.
type Description struct {
	Version  int    `json:"version"`
	Operator string `json:"operator,omitempty"`
	Member   string `json:"member,omitempty"`
	Venue    string `json:"venue,omitempty"`
	Node     string `json:"node,omitempty"`
	// Issuer and RecoveryKey name the ledger whose issuer is to have Key as its own, or as its recovery key.
	Issuer      string `json:"issuer,omitempty"`
	RecoveryKey string `json:"recovery_key,omitempty"`
	// Key approves motions if it is an authority's, mints and burns if it is a ledger's, and trades if it is a member's or a venue's.
	Key protocol.Key `json:"key,omitzero"`
	// Spare is the first recovery key of a ledger's issuer.
	Spare protocol.Key        `json:"spare_key,omitzero"`
	Nodes []protocol.NodeInfo `json:"nodes,omitempty"`
	// Consent is the issuer's signature, by which a ledger asks for a new replica or key.
	Consent []byte `json:"consent,omitempty"`
}

// Name returns whose description it is.
func (d *Description) Name() string {
	return d.Operator + d.Member + d.Venue + d.Node + d.Issuer + d.RecoveryKey
}

// keyFile returns the name of the file, in the party's folder, that has its own key.
func (d *Description) keyFile() string {
	switch o, _ := ParseOperator(d.Operator); {
	case d.Venue != "":
		return "venue.key"
	case d.Issuer != "":
		return "issuer.key"
	case d.RecoveryKey != "":
		return RecoveryKeyFile
	case d.Operator == "":
		return "member.key"
	case o.Group.IsLedger():
		return "issuer.key"
	}
	return "operator.key"
}

// descriptionFormat is the version of the file. It does not rise with the protocol's.
const descriptionFormat = 1

// nodeIDs returns the seats of the nodes that are described.
func (d *Description) nodeIDs() []protocol.NodeID {
	if o, err := ParseOperator(d.Operator); err == nil {
		return o.Nodes()
	}
	if id, err := protocol.ParseNodeID(d.Node); err == nil {
		return []protocol.NodeID{id}
	}
	return nil
}

func (d *Description) check() error {
	if d.Version != descriptionFormat {
		return fmt.Errorf("its version is %d, and this program reads %d", d.Version, descriptionFormat)
	}
	var err error
	switch d.Name() {
	case "":
		err = errors.New("it names nobody")
	case d.Operator:
		_, err = ParseOperator(d.Operator)
	case d.Node:
		_, err = protocol.ParseNodeID(d.Node)
	case d.Issuer, d.RecoveryKey:
		_, err = d.IssuerKey()
	case d.Member, d.Venue:
	default:
		err = errors.New("it must name only one operator, member, venue or node")
	}
	if err != nil {
		return err
	}
	if want := len(d.nodeIDs()); len(d.Nodes) != want {
		return fmt.Errorf("%s must have the addresses of %d nodes, and has those of %d", d.Name(), want, len(d.Nodes))
	}
	for _, node := range d.Nodes {
		for _, address := range []string{node.PeerAddress, node.APIAddress} {
			if !isReachable(address) {
				return fmt.Errorf("write an address as host:port, not %q", address)
			}
		}
	}
	return nil
}

// isReachable reports whether an address has the host, as well as the port, that others need.
func isReachable(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host != "" && config.IsAddress(address)
}

// Seats returns the nodes in the description, each with the seat that it is for.
func (d *Description) Seats() (seats []protocol.ReplaceNode) {
	for i, id := range d.nodeIDs() {
		seats = append(seats, protocol.ReplaceNode{Node: id, Info: d.Nodes[i]})
	}
	return seats
}

// Replacement returns the change that gives the one node in the description its seat.
func (d *Description) Replacement() (change protocol.ReplaceNode, _ error) {
	ids := d.nodeIDs()
	if len(ids) != 1 {
		return change, fmt.Errorf("the description of %s is not of one node: make one with korvane keygen --node", d.Name())
	}
	change.Node = ids[0]
	change.Info = d.Nodes[0]
	copy(change.Consent[:], d.Consent)
	return change, nil
}

// IssuerKey returns the change that gives a ledger's issuer the key in the description.
func (d *Description) IssuerKey() (change protocol.SetIssuerKey, _ error) {
	o, err := ParseOperator(d.Issuer + d.RecoveryKey)
	if err != nil || !o.Group.IsLedger() {
		return change, errors.New("make an issuer's key with korvane keygen --issuer or --recovery-key, for titlenet or reserve")
	}
	change = protocol.SetIssuerKey{Ledger: o.Group, ForRecovery: d.RecoveryKey != "", Key: d.Key}
	copy(change.Consent[:], d.Consent)
	return change, nil
}

// Agree adds an issuer's consent to the description of a replica or a key, and returns the change for which it asks.
func (d *Description) Agree(network *protocol.Network, key edsig.Signer) (protocol.Change, error) {
	var change protocol.Change
	var err error
	if c, notAKey := d.IssuerKey(); notAKey == nil {
		c.Consent, err = key.Sign(network.IssuerKeyDigest(c))
		d.Consent = c.Consent[:]
		change = c
	} else {
		c, notANode := d.Replacement()
		if notANode != nil {
			return nil, notANode
		}
		c.Consent, err = key.Sign(network.ConsentDigest(c))
		d.Consent = c.Consent[:]
		change = c
	}
	if err != nil {
		return nil, err
	}
	if err := network.Allows(protocol.Motion{Lapses: 1, Changes: []protocol.Change{change}}); err != nil {
		return nil, fmt.Errorf("%w: check --key and --genesis", err)
	}
	return change, nil
}

// Read reads and checks a description.
func Read(path string) (*Description, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	d, decoder := new(Description), json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(d); err == nil {
		err = d.check()
	}
	if err == nil && len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return nil, fmt.Errorf("%s has more text after its closing brace: give each description a file of its own", path)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is no description: %w", path, err)
	}
	return d, nil
}

// NodeDir returns where, in its operator's folder, a node's keys and configuration are.
func NodeDir(dir string, id protocol.NodeID) string {
	return filepath.Join(dir, strings.Replace(id.String(), "/", "-", 1))
}

// Generate makes a party's keys in its folder, and completes and writes its description,
// which comes with a name and addresses. It never replaces a key.
func (d *Description) Generate(dir string) error {
	d.Version = descriptionFormat
	if err := d.check(); err != nil {
		return err
	}
	if err := disk.MkdirAll(dir); err != nil {
		return err
	}
	public := filepath.Join(dir, DescriptionFile)
	if _, err := os.Lstat(public); err == nil {
		return fmt.Errorf("%s: %w: each party needs a folder of its own", public, fs.ErrExist)
	}
	if d.Node == "" {
		var err error
		d.Key, err = config.EnsureKey(filepath.Join(dir, d.keyFile()))
		if err != nil {
			return err
		}
	}
	if o, _ := ParseOperator(d.Operator); o.Group.IsLedger() {
		var err error
		d.Spare, err = config.EnsureKey(filepath.Join(dir, RecoveryKeyFile))
		if err != nil {
			return err
		}
	}
	for i, id := range d.nodeIDs() {
		keys, err := config.EnsureNodeKeys(filepath.Join(NodeDir(dir, id), nodeKeyFile))
		if err != nil {
			return err
		}
		d.Nodes[i] = keys.Info(d.Nodes[i].PeerAddress, d.Nodes[i].APIAddress)
	}
	return config.WritePublic(public, d)
}
