package localnet

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"korvane.example/korvane/internal/config"
	"korvane.example/korvane/protocol"
)

// Hosts says, by NodeID, where each node is reached by its peers and by members.
type Hosts [protocol.Nodes]struct{ Peer, API string }

// ParseHosts reads a line for each node: its name, its address for peers and its
// address for members. A # begins a comment.
func ParseHosts(text string) (hosts Hosts, err error) {
	taken := map[string]bool{}
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if fields := strings.Fields(line); len(fields) > 0 {
			if err := hosts.add(fields, taken); err != nil {
				return hosts, fmt.Errorf("line %d: %w", i+1, err)
			}
		}
	}
	for _, id := range All() {
		if hosts[id].Peer == "" {
			return hosts, fmt.Errorf("there is no line for %s", id)
		}
	}
	return hosts, nil
}

func (h *Hosts) add(fields []string, taken map[string]bool) error {
	if len(fields) != 3 {
		return fmt.Errorf("write a node's name and two addresses, not %q", strings.Join(fields, " "))
	}
	id, err := protocol.ParseNodeID(fields[0])
	if err != nil {
		return err
	}
	for _, address := range fields[1:] {
		host, port, _ := net.SplitHostPort(address)
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
			return fmt.Errorf("write host:port, not %q", address)
		}
	}
	for _, field := range fields {
		if taken[field] {
			return fmt.Errorf("%s is given twice", field)
		}
		taken[field] = true
	}
	h[id].Peer, h[id].API = fields[1], fields[2]
	return nil
}

// LayOut makes the folder that [Create] would, but for nodes that others will
// start on the given hosts. It keeps the origin that g has.
func LayOut(dir string, g protocol.Genesis, hosts Hosts) error {
	if Exists(dir) {
		return fmt.Errorf("%s already holds a cluster", dir)
	}
	c, origin := &Cluster{dir: dir}, g.Origin
	g, err := c.generate(g)
	if err != nil {
		return err
	}
	g.Origin = origin
	for _, id := range All() {
		info := entry(&g, id)
		info.PeerAddress, info.APIAddress = hosts[id].Peer, hosts[id].API
		if err := config.FileBeside(id, config.AnyInterface(info.PeerAddress), config.AnyInterface(info.APIAddress)).Write(c.ConfigPath(id)); err != nil {
			return err
		}
	}
	return c.saveGenesis(g)
}
