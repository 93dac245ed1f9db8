package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// seedsTimeout is how long LoadNetwork waits for the authorities.
const seedsTimeout = 15 * time.Second

// LoadNetwork reads and checks a genesis file, for [New]. If that is from before the network was founded, it asks the authorities
// for the seeds, for up to 15 seconds, and adds them to the file if it can write there. Without them it fails with [protocol.ErrCharter].
func LoadNetwork(path string) (*protocol.Network, error) {
	network, err := config.ReadCharter(path)
	if err != nil || !network.IsCharter() {
		return network, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), seedsTimeout)
	defer cancel()
	c := New(network)
	defer c.Close()
	seeds := c.askForSeeds(ctx)
	if seeds == nil {
		return nil, fmt.Errorf("%s: %w, and too few of them answer: try again once the network runs, or get a whole genesis from korvane roster --save", path, protocol.ErrCharter)
	}
	network, err = network.WithSeeds(seeds)
	if err == nil {
		_ = config.AddSeeds(path, network) // Otherwise they are asked for again next time.
	}
	return network, err
}

// askForSeeds returns the seeds that more authorities name than may be Byzantine, or nil.
func (c *Client) askForSeeds(ctx context.Context) (agreed protocol.Seeds) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var named protocol.SeedReports
	var asking sync.WaitGroup
	for id := range protocol.NodeID(protocol.Authorities) {
		asking.Go(func() {
			seeds := c.seedsAt(ctx, id)
			mu.Lock()
			defer mu.Unlock()
			named[id] = string(seeds)
			agreed = named.Agreed(protocol.Council.Faults() + 1)
			if agreed != nil {
				cancel()
			}
		})
	}
	asking.Wait()
	return agreed
}

// seedsAt waits until an authority runs a network of this client's charter, and returns its encoded seeds.
func (c *Client) seedsAt(ctx context.Context, id protocol.NodeID) []byte {
	for {
		info, _ := c.seat(id).about.GetInfo(ctx, &pb.GetInfoRequest{})
		if seeds, err := wire.Parse(info.GetSeeds(), protocol.ReadSeeds); err == nil {
			if founded := c.Network().IDWith(seeds); string(founded[:]) == string(info.GenesisHash) {
				return info.Seeds
			}
		}
		if idle.For(ctx, 100*time.Millisecond) != nil {
			return nil
		}
	}
}

// LoadKey reads the key file of a member, a venue, an issuer or an operator, for [Client.As].
// The key may be in the file, or in a token that korvane-signer serves. It refuses a file to which other users have access.
func LoadKey(path string) (edsig.Signer, error) { return config.ReadKey(path) }
