package authority

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/logtail"
	"korvane.example/korvane/internal/server/placement"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

// serveWorkers answers the calls of this authority's workers, apart from their reports, which the scheduler takes.
func (a *authority) serveWorkers() {
	n := a.node
	readers, started := logtail.Serve(n), time.Now()
	n.Workers = func() replica.Versions {
		staff, versions := a.scheduler.staffing(), readers.Versions(a.scheduler.live())
		awaited := slices.ContainsFunc(a.scheduler.workers(), func(w placement.Worker) bool { return w.Awaited(time.Now()) })
		// The list of workers begins empty at each start.
		versions.Unheard = awaited || len(staff.Unserved) > 0 || time.Since(started) < 2*placement.SilentAfter
		return versions
	}
	n.Links.Serve(replica.TopicOutcomes, n.ForOwn(a.serveOutcomes))
	n.Links.Serve(replica.TopicOwnBlobs, n.ForOwn(a.serveOwnBlobs))
	n.Links.Serve(replica.TopicKeepBlob, n.ForOwn(a.keepBlob))
}

func (a *authority) keepBlob(batch []byte) ([]byte, error) {
	header, err := intake.ParseHeader(a.node.Net(), batch)
	if err != nil {
		return nil, err
	}
	err = a.node.Fetcher.Unordered.Put(header.Shard, header.Cycle, batch)
	if err != nil {
		a.node.Fatal(fmt.Errorf("storing a worker's batch: %w", err))
	}
	return nil, err
}

// serveOwnBlobs gives a worker what this process has, or else what another worker has.
func (a *authority) serveOwnBlobs(request []byte) ([]byte, error) {
	reply, err := a.node.Fetcher.ServeBlobs(request)
	if err == nil && !hasBlob(reply) {
		a.AskForBlobs(context.Background(), request, func(theirs []byte) bool {
			reply = theirs
			return hasBlob(reply)
		})
	}
	return reply, err
}

func hasBlob(reply []byte) bool {
	blobs, _ := wire.Parse(reply, (*wire.Reader).Chunks)
	return slices.ContainsFunc(blobs, func(blob []byte) bool { return len(blob) > 0 })
}

// AskForBlobs implements [replica.Siblings].
func (a *authority) AskForBlobs(ctx context.Context, request []byte, accept func(reply []byte) bool) {
	shards.AskProcesses(ctx, a.node, a.scheduler.live(), request, accept)
}

// Floor implements [replica.Siblings].
func (a *authority) Floor() uint64 { return a.scheduler.floor() }

// MissingDays implements [replica.Siblings].
func (a *authority) MissingDays() uint32 { return a.scheduler.staffing().MissingDays }

// Trusted implements [shards.Process]. The council process decides for itself who holds each shard.
func (*authority) Trusted() bool { return true }

// OrderedElsewhere implements [shards.Process].
func (a *authority) OrderedElsewhere(batch protocol.Hash) bool {
	return a.scheduler.takenByWorker(batch)
}

// Elsewhere implements [shards.Process]. It returns a client of the worker that holds a shard, if one does.
func (a *authority) Elsewhere(shard int) *connect.Client {
	if shard < 0 {
		return nil
	}
	address := a.scheduler.address(shard)
	if address == "" {
		return nil
	}
	known, ok := a.forwarders.Load(address)
	if !ok {
		transport := &http.Transport{
			DialContext:     a.node.Config.Host.Dialer(&net.Dialer{Timeout: 5 * time.Second}),
			TLSClientConfig: tlspin.Sibling(a.node.Config.Keys.Link), TLSHandshakeTimeout: 10 * time.Second,
			ForceAttemptHTTP2: true, MaxConnsPerHost: 2, IdleConnTimeout: time.Minute, DisableCompression: true,
			HTTP2: &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: 7 * time.Second},
		}
		known, _ = a.forwarders.LoadOrStore(address, workerClient(&http.Client{Transport: apiserver.Relay{RoundTripper: transport}}, address))
	}
	return known.(*connect.Client)
}

// workerClient returns a client that passes members' calls on to a worker.
func workerClient(client *http.Client, address string) *connect.Client {
	return connect.NewClient(connecthttp.NewTransport(client, "https://"+address,
		connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(api.MaxStatusBytes)))
}
