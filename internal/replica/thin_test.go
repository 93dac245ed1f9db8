package replica

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// line carries connections to an address, within a limit each way.
func line(b *testing.B, target string, there, back *rate.Limiter) (address string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	b.Cleanup(func() { listener.Close() })
	carry := func(to, from net.Conn, limit *rate.Limiter) {
		defer to.Close()
		_ = from.(*net.TCPConn).SetReadBuffer(128 << 10) // Any size will do.
		for buffer := make([]byte, limit.Burst()); ; {
			n, err := from.Read(buffer)
			if err != nil || limit.WaitN(b.Context(), n) != nil {
				return
			}
			_, _ = to.Write(buffer[:n]) // The other direction meets any error.
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			go carry(far, near, there)
			go carry(near, far, back)
		}
	}()
	return listener.Addr().String()
}

// thinLogs starts a group's logs on real links. Limit gives the cap on what one node sends to another.
func thinLogs(b *testing.B, g protocol.Group, limit func(from, to int) *rate.Limiter) (logs []*consensus.Log) {
	var keys []ed25519.PrivateKey
	var public []ed25519.PublicKey
	var ports []net.Listener
	for i := range g.Size() {
		keys = append(keys, ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(i)}, ed25519.SeedSize)))
		public = append(public, keys[i].Public().(ed25519.PublicKey))
		ports = append(ports, must(net.Listen("tcp", "127.0.0.1:0")))
	}
	var all []*transport.Transport
	for i := range g.Size() {
		peers := make([]transport.Peer, protocol.Nodes)
		for j := range g.Size() {
			peers[g.Node(j)] = transport.Peer{Key: [32]byte(public[j]), Address: line(b, ports[j].Addr().String(), limit(i, j), limit(j, i))}
		}
		links := must(transport.New(transport.Config{Self: int(g.Node(i)), Peers: peers, Key: keys[i], Listen: ports[i].Addr().String()}))
		wires := logLinks{Self: &Self{Options: Options{Links: links}, ID: g.Node(i), Group: g}, hosting: new(atomic.Bool)}
		log := must(consensus.Open(consensus.Config{
			Dir: b.TempDir(), Chain: "thin", Founding: true, Self: i, Validators: public, Key: keys[i], Net: wires, Fatal: func(err error) { b.Error(err) },
			Admit: func(entry []byte) ([32]byte, bool, bool) { return sha256.Sum256(entry), false, true },
		}))
		links.Handle(TopicLog, wires.hear(log))
		links.Serve(TopicLog, wires.serve(log))
		b.Cleanup(func() { log.Close(); links.Close() })
		logs = append(logs, log)
		all = append(all, links)
	}
	for i, links := range all {
		ports[i].Close()
		must(0, links.Start())
	}
	for _, log := range logs {
		must(log.CaughtUp(b.Context()))
		log.StartVoting()
	}
	return logs
}

// BenchmarkMegabyteEntry times how long it takes, over real links of 8 Mbit/s, until every node has a block with an
// entry of 1 MB that each was given. The second entry shows what the timeouts have remembered.
func BenchmarkMegabyteEntry(b *testing.B) {
	for _, g := range []protocol.Group{protocol.TitleNet, protocol.Council} {
		for _, capped := range []string{"each-pair", "each-receiver", "each-sender"} {
			b.Run(fmt.Sprintf("%d-nodes/%s", g.Size(), capped), func(b *testing.B) {
				limits := map[[2]int]*rate.Limiter{}
				logs := thinLogs(b, g, func(from, to int) *rate.Limiter {
					key := map[string][2]int{"each-pair": {from, to}, "each-receiver": {to}, "each-sender": {from}}[capped]
					if limits[key] == nil {
						limits[key] = rate.NewLimiter(8e6/8, 8<<10)
					}
					return limits[key]
				})
				order := func(size int) float64 {
					ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
					defer cancel()
					entry, began, from := make([]byte, size), time.Now(), logs[0].Height()
					for _, log := range logs {
						must(0, log.Submit(entry, false))
					}
					for _, log := range logs {
						for height := from + 1; !slices.ContainsFunc(must(log.Read(ctx, height)).Entries, func(e []byte) bool { return len(e) == size }); {
							height++
						}
					}
					return time.Since(began).Seconds()
				}
				order(100)
				b.ReportMetric(order(1_000_000), "first-s")
				b.ReportMetric(order(1_000_001), "second-s")
			})
		}
	}
}
