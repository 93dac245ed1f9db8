// Package config reads and writes a node's folder, which is node.toml and a key
// file, and the key files of members and issuers.
package config

import (
	"bytes"
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"text/template"
	"time"

	"github.com/pelletier/go-toml/v2"

	"korvane.example/korvane/internal/base/host"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// A Node is all that a node needs to start.
type Node struct {
	ID protocol.NodeID
	// Worker is 0 unless this process is one of an authority's workers.
	Worker int
	// Shards lists those that this process of an authority offers to run.
	Shards  []int
	Network *protocol.Network
	Keys    Keys
	// Folder holds node.toml. It is empty if the settings come from no file.
	Folder string
	// DataDir is absolute, and need not exist yet.
	DataDir string
	// ArchiveDir is where archived history goes. If it is empty, that is inside DataDir.
	ArchiveDir string
	// ArchiveDays is for how many days archived history is kept. Zero means for good.
	ArchiveDays int
	// DebugListen is empty unless profiles are to be served.
	PeerListen, APIListen, DebugListen string
	// MetricsListen is empty unless metrics and probes are to be served without the profiles.
	MetricsListen string
	// PeerAddress and APIAddress say where others reach a worker.
	PeerAddress, APIAddress string
	// PeerAddresses says, by NodeID, where to dial. It is empty for this node, unless this
	// is one of its workers, and at a ledger it is empty for the other ledger's nodes.
	PeerAddresses []string
	// WorkerAddresses says where to dial a worker, if not where its authority says.
	WorkerAddresses map[WorkerID]string
	ClockOffset     time.Duration
	// Host is the real machine, unless a simulation has set another.
	Host host.Host

	overridden  map[protocol.NodeID]bool // under [peers]
	genesisPath string
}

const maxArchiveDays = 20 * 366

// A File is node.toml as it is written. node.toml.tmpl explains each setting.
type File struct {
	Name          string            `toml:"name"`
	Genesis       string            `toml:"genesis"`
	KeyFile       string            `toml:"key_file"`
	Newcomer      bool              `toml:"newcomer"`
	DataDir       string            `toml:"data_dir"`
	ArchiveDir    string            `toml:"archive_dir"`
	ArchiveDays   int               `toml:"archive_days"`
	PeerListen    string            `toml:"peer_listen"`
	APIListen     string            `toml:"api_listen"`
	DebugListen   string            `toml:"debug_listen"`
	MetricsListen string            `toml:"metrics_listen"`
	Shards        string            `toml:"shards"`
	PeerAddress   string            `toml:"peer_address"`
	APIAddress    string            `toml:"api_address"`
	ClockOffset   string            `toml:"clock_offset"`
	Peers         map[string]string `toml:"peers"`
}

// FileBeside returns the settings of a node whose folder holds its keys and data, and lies beside the genesis file.
func FileBeside(id protocol.NodeID, peerListen, apiListen string) File {
	return File{
		Name: id.String(), Genesis: filepath.Join("..", "genesis.json"), KeyFile: "node.key", DataDir: usualDataDir,
		PeerListen: peerListen, APIListen: apiListen, ClockOffset: "0s", Peers: map[string]string{},
	}
}

// ListenAt says where to listen in order to be reached at an address. Unless that is on loopback it
// keeps only the port, since a host may not own the address by which others know it.
func ListenAt(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if net.ParseIP(host).IsLoopback() {
		return address
	}
	return ":" + port
}

//go:embed node.toml.tmpl
var fileText string

var fileTemplate = template.Must(template.New("").Funcs(template.FuncMap{"quote": strconv.Quote}).Parse(fileText))

// Write saves f at path, with a comment on each setting.
func (f File) Write(path string) error {
	var text bytes.Buffer
	if err := fileTemplate.Execute(&text, f); err != nil {
		return err
	}
	return disk.WriteFile(path, text.Bytes())
}

// Linked reports whether two nodes talk to each other. The two ledgers never do.
func Linked(a, b protocol.NodeID) bool {
	return a != b && (a.Group() == b.Group() || a.Group() == protocol.Council || b.Group() == protocol.Council)
}

// Load reads node.toml and the files that it names, and checks that they agree.
func Load(path string) (*Node, error) { return load(path, true) }

// LoadWithoutKeys is [Load] for a node whose keys may have been destroyed. It leaves Keys empty.
func LoadWithoutKeys(path string) (*Node, error) { return load(path, false) }

func load(path string, withKeys bool) (*Node, error) {
	text, err := vfs.ReadFile(path)
	if err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	var f File
	if err := decode(text, &f); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	n, err := f.load(dir, withKeys)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return n, nil
}

func (f File) load(dir string, withKeys bool) (*Node, error) {
	if err := f.check(); err != nil {
		return nil, err
	}
	resolve := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(dir, path)
	}
	n := &Node{Folder: dir, DataDir: resolve(f.DataDir), PeerListen: f.PeerListen, APIListen: f.APIListen, DebugListen: f.DebugListen, MetricsListen: f.MetricsListen}
	if f.ArchiveDays < 0 || f.ArchiveDays > maxArchiveDays {
		return nil, fmt.Errorf("archive_days: write 0 to keep everything, or up to %d, not %d", maxArchiveDays, f.ArchiveDays)
	}
	n.ArchiveDays = f.ArchiveDays
	if f.ArchiveDir != "" {
		n.ArchiveDir = resolve(f.ArchiveDir)
	}
	process, err := ParseWorkerID(f.Name)
	if err != nil {
		return nil, fmt.Errorf("name: %w", err)
	}
	n.ID = process.Node
	n.Worker = process.Worker
	n.ClockOffset, err = time.ParseDuration(cmp.Or(f.ClockOffset, "0"))
	if err != nil {
		return nil, fmt.Errorf(`clock_offset: write a duration such as "-1.5s", not %q`, f.ClockOffset)
	}
	if err := n.loadGenesis(resolve(f.Genesis)); err != nil {
		return nil, err
	}
	if withKeys {
		if err := f.loadKeys(n, resolve(f.KeyFile)); err != nil {
			return nil, err
		}
	}
	if err := f.loadShards(n); err != nil {
		return nil, err
	}
	n.PeerAddresses, err = f.peerAddresses(n)
	if err != nil {
		return nil, err
	}
	n.overridden = map[protocol.NodeID]bool{}
	for id := range protocol.NodeID(protocol.Nodes) {
		n.overridden[id] = f.Peers[id.String()] != ""
	}
	return n, nil
}

func (f File) loadKeys(n *Node, path string) (err error) {
	n.Keys, err = ReadNodeKeys(path)
	if err != nil {
		return err
	}
	if _, listed := n.HoldsSeat(); !listed && !f.Newcomer {
		return fmt.Errorf("%s does not hold the keys that genesis lists for %s: check name, key_file and genesis, or set newcomer", f.KeyFile, n.ID)
	}
	return nil
}

func (f File) check() error {
	for _, s := range []struct {
		key, value        string
		required, address bool
	}{
		{"name", f.Name, true, false},
		{"genesis", f.Genesis, true, false},
		{"key_file", f.KeyFile, true, false},
		{"data_dir", f.DataDir, true, false},
		{"peer_listen", f.PeerListen, true, true},
		{"api_listen", f.APIListen, true, true},
		{"debug_listen", f.DebugListen, false, true},
		{"metrics_listen", f.MetricsListen, false, true},
	} {
		if s.value == "" && s.required {
			return fmt.Errorf("%s is missing", s.key)
		}
		if s.value != "" && s.address && !IsAddress(s.value) {
			return fmt.Errorf("%s: write host:port, not %q", s.key, s.value)
		}
	}
	return nil
}

func (f File) peerAddresses(n *Node) ([]string, error) {
	self, network := n.ID, n.Network
	dials := func(id protocol.NodeID) bool { return Linked(self, id) || id == self && n.Worker != 0 }
	overrides := map[protocol.NodeID]string{}
	n.WorkerAddresses = map[WorkerID]string{}
	for name, address := range f.Peers {
		switch id, err := ParseWorkerID(name); {
		case err != nil:
			return nil, fmt.Errorf("peers: %w", err)
		case id.Worker != 0 && self.Group() == protocol.Council:
			n.WorkerAddresses[id] = address
		case id.Worker != 0 || !dials(id.Node):
			return nil, fmt.Errorf("peers: %s never dials %s", self, id)
		default:
			overrides[id.Node] = address
		}
	}
	addresses := make([]string, protocol.Nodes)
	for id := range protocol.NodeID(protocol.Nodes) {
		if !dials(id) {
			continue
		}
		addresses[id] = cmp.Or(overrides[id], network.Node(id).PeerAddress)
		if !IsAddress(addresses[id]) {
			return nil, fmt.Errorf("the address of %s is %q: give a host:port in genesis or under [peers]", id, addresses[id])
		}
	}
	return addresses, nil
}

// IsAddress reports whether s is written host:port. The host may be left out.
func IsAddress(s string) bool {
	_, port, splitErr := net.SplitHostPort(s)
	_, portErr := strconv.ParseUint(port, 10, 16)
	return splitErr == nil && portErr == nil
}

// decode refuses unknown keys, so that a misspelt setting cannot pass unnoticed.
func decode(text []byte, into any) error {
	err := toml.NewDecoder(bytes.NewReader(textfile.Decode(text))).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: there is no setting named %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}
