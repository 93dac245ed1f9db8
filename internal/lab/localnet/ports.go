package localnet

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"

	"korvane.example/korvane/protocol"
)

// Nodes come back on the ports that they had, so those must stay free while a
// node is down. A cluster therefore takes a block that the kernel will not hand
// out for outgoing connections, and listens on the block's first port for as
// long as it is open. Other clusters see that and keep away, and the reservation of the ports ends
// with the process, however that ends.
const (
	firstPort = 12000
	blockSize = 100
	blocks    = 200
)

// Where in a block each kind of port begins. The workers of each authority have a block of their own.
const (
	apiPort   = 10
	peerPort  = 30
	debugPort = 50
)

type portBlock struct {
	io.Closer
	base int
}

func (b *portBlock) address(kind int, id protocol.NodeID) string {
	return loopback(b.base + kind + int(id))
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// inBlockOf reports whether a node has the addresses that a cluster would give it, in the block of another address.
func inBlockOf(address string, id protocol.NodeID, node *protocol.NodeInfo) bool {
	a, err := netip.ParseAddrPort(address)
	b := portBlock{base: int(a.Port()) / blockSize * blockSize}
	return err == nil && node.PeerAddress == b.address(peerPort, id) && node.APIAddress == b.address(apiPort, id)
}

// reservePorts reserves the block of the previous address if it can, or else any.
func reservePorts(previous string) (*portBlock, error) {
	if a, err := netip.ParseAddrPort(previous); err == nil && a.Port() >= firstPort {
		if b := reserveBlock(int(a.Port()) / blockSize * blockSize); b != nil {
			return b, nil
		}
	}
	// Where the whole range is ephemeral, a small risk is better than no cluster.
	low, high := ephemeralPorts()
	for _, careful := range []bool{true, false} {
		for _, i := range rand.Perm(blocks) {
			base := firstPort + i*blockSize
			if careful && base+blockSize > low && base <= high {
				continue
			}
			if b := reserveBlock(base); b != nil {
				return b, nil
			}
		}
	}
	return nil, errors.New("no block of ports is free: stop some other local clusters")
}

// LoopbackHosts finds addresses for nodes that somebody else will run, and keeps other clusters off them until it is closed.
func LoopbackHosts() (hosts Hosts, _ io.Closer, _ error) {
	b, err := reservePorts("")
	if err != nil {
		return hosts, nil, err
	}
	for _, id := range All() {
		hosts[id] = []Host{{Peer: b.address(peerPort, id), API: b.address(apiPort, id)}}
	}
	return hosts, b, nil
}

func reserveBlock(base int) *portBlock {
	guard, err := net.Listen("tcp", loopback(base))
	if err != nil {
		return nil
	}
	b := &portBlock{Closer: guard, base: base}
	for _, kind := range []int{apiPort, peerPort, debugPort} {
		for i := range max(protocol.Nodes, MaxWorkers+1) {
			l, err := net.Listen("tcp", loopback(base+kind+i))
			if err != nil {
				guard.Close()
				return nil
			}
			l.Close()
		}
	}
	return b
}

// ephemeralPorts returns the range from which outgoing connections get their ports.
func ephemeralPorts() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return 49152, 65535 // As IANA advises, and macOS does.
	}
	return low, high
}
