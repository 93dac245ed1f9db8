package localnet

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const (
	genesisFile = "genesis.json"
	workersFile = "workers.json"
	configFile  = "node.toml"
	keyFile     = "node.key"
	logFile     = "node.log"
	dataDir     = "data"
	backupDir   = "backup"
)

// GenesisPath returns where the genesis file is.
func (c *Cluster) GenesisPath() string { return filepath.Join(c.dir, genesisFile) }

// MemberKeyPath returns where a member's key file is.
func (c *Cluster) MemberKeyPath(name string) string {
	return filepath.Join(c.dir, "members", url.PathEscape(name)+".key")
}

// VenueKeyPath returns where a venue's key file is.
func (c *Cluster) VenueKeyPath(name string) string {
	return filepath.Join(c.dir, "venues", url.PathEscape(name)+".key")
}

// IssuerKeyPath returns where the key file of a ledger's issuer is.
func (c *Cluster) IssuerKeyPath(ledger protocol.Group) string {
	return filepath.Join(c.dir, "issuers", ledger.String()+".key")
}

// OperatorKeyPath returns where the key file of an authority's operator is. It is not in the node's folder.
func (c *Cluster) OperatorKeyPath(authority int) string {
	return filepath.Join(c.dir, "operators", fmt.Sprintf("authority-%d.key", authority))
}

// ConfigPath returns where a node's node.toml is.
func (c *Cluster) ConfigPath(id protocol.NodeID) string { return c.nodePath(id, configFile) }

// LogPath returns the file that has a node's output, from all its runs.
func (c *Cluster) LogPath(id protocol.NodeID) string { return c.nodePath(id, logFile) }

// DataDir returns the folder that stands for a node's disk.
func (c *Cluster) DataDir(id protocol.NodeID) string { return c.nodePath(id, dataDir) }

func (c *Cluster) nodePath(id protocol.NodeID, name string) string {
	return filepath.Join(c.dir, c.folder(id), name)
}

func (c *Cluster) folder(id protocol.NodeID) string {
	if own := c.own(id); own != nil {
		return own.folder(0)
	}
	return folderOf(config.WorkerID{Node: id}) // It is only being laid out.
}

func folderOf(id config.WorkerID) string { return strings.ReplaceAll(id.String(), "/", "-") }

// MemberKeys reads all members' keys, in the order of genesis.
func (c *Cluster) MemberKeys() (keys []edsig.Signer, err error) {
	keys = make([]edsig.Signer, len(c.network.Members))
	for i, m := range c.network.Members {
		keys[i], err = config.ReadKey(c.MemberKeyPath(m.Name))
		if err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// IssuerKey reads the key of a ledger's issuer.
func (c *Cluster) IssuerKey(ledger protocol.Group) (edsig.Signer, error) {
	return config.ReadKey(c.IssuerKeyPath(ledger))
}

// generate writes every key and lists it in g. Keys left by an attempt that was
// interrupted are taken up as they are.
func (c *Cluster) generate(g protocol.Genesis) (protocol.Genesis, error) {
	if err := c.checkUnused(); err != nil {
		return g, err
	}
	g.Origin = 0
	g.Members = slices.Clone(g.Members)
	g.Venues = slices.Clone(g.Venues)
	g.Authorities = make([]protocol.NodeInfo, protocol.Authorities)
	g.Operators = make([]protocol.Key, protocol.Authorities)
	g.TitleNet.Replicas = make([]protocol.NodeInfo, protocol.Replicas)
	g.Reserve.Replicas = make([]protocol.NodeInfo, protocol.Replicas)

	var writes errgroup.Group
	writes.SetLimit(64) // Syncs that overlap share their wait for the disk.
	for _, id := range All() {
		writes.Go(func() error { return generateNodeKeys(c.nodePath(id, keyFile), entry(&g, id)) })
		writes.Go(func() error { return config.AuthoriseFounding(c.nodePath(id, "")) })
	}
	writes.Go(func() error { return generateKey(c.IssuerKeyPath(protocol.TitleNet), &g.TitleNet.Issuer) })
	writes.Go(func() error { return generateKey(c.IssuerKeyPath(protocol.ReserveLedger), &g.Reserve.Issuer) })
	for i := range g.Operators {
		writes.Go(func() error { return generateKey(c.OperatorKeyPath(i), &g.Operators[i]) })
	}
	for i := range g.Members {
		writes.Go(func() error { return generateKey(c.MemberKeyPath(g.Members[i].Name), &g.Members[i].Key) })
	}
	for i := range g.Venues {
		writes.Go(func() error { return generateKey(c.VenueKeyPath(g.Venues[i].Name), &g.Venues[i].Key) })
	}
	err := writes.Wait()
	return g, err
}

// checkUnused refuses a party's folder, whose node keys a new cluster would take up and whose settings it would overwrite.
func (c *Cluster) checkUnused() error {
	signs := []string{filepath.Join(c.dir, deploy.DescriptionFile)}
	for _, id := range All() {
		signs = append(signs, c.ConfigPath(id))
	}
	for _, path := range signs {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s is there already, and may belong to another network: use another folder", path)
		}
	}
	return nil
}

func generateNodeKeys(path string, info *protocol.NodeInfo) error {
	keys, err := config.EnsureNodeKeys(path)
	if err == nil {
		*info = keys.Info("", "")
	}
	return err
}

func generateKey(path string, public *protocol.Key) (err error) {
	*public, err = config.EnsureKey(path)
	return err
}

// entry returns the place in g that describes a node.
func entry(g *protocol.Genesis, id protocol.NodeID) *protocol.NodeInfo {
	groups := [...][]protocol.NodeInfo{g.Authorities, g.TitleNet.Replicas, g.Reserve.Replicas}
	return &groups[id.Group()][id.Index()]
}

func (c *Cluster) saveGenesis(g protocol.Genesis) error {
	network, err := protocol.NewNetwork(g)
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(g, "", "  ")
	if err != nil {
		return err
	}
	c.network = network
	return disk.WriteFile(c.GenesisPath(), append(text, '\n'))
}

func (n *node) saveConfig() error {
	c := n.cluster
	f := config.FileBeside(n.id, n.address(peerPort), n.address(apiPort))
	f.DebugListen = n.address(debugPort)
	f.ClockOffset = n.options.ClockOffset.String()
	f.ArchiveDir = n.options.ArchiveDir
	f.ArchiveDays = n.options.ArchiveDays
	if n.worker != 0 {
		f = f.ForWorker(n.name(), n.shards, f.PeerListen, f.APIListen)
		f.KeyFile = filepath.Join("..", n.folder(0), keyFile)
	} else if n.delegates && !n.options.StandsBy {
		f.Shards = config.FormatShards(nil)
	}
	f.Newcomer = n.holder > 0
	for _, to := range All() {
		if c.options.Moved != nil && config.Linked(n.id, to) {
			f.Peers[to.String()] = c.options.Moved(entry(&c.network.Genesis, to).PeerAddress)
		}
	}
	for to, relays := range c.relays[n.id] {
		for worker, r := range relays {
			f.Peers[config.WorkerID{Node: protocol.NodeID(to), Worker: worker}.String()] = r.listener.Addr().String()
		}
	}
	return f.Write(n.path(configFile))
}
