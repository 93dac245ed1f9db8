package authority

import (
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"korvane.example/korvane/internal/base/tlspin"
)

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
			DialContext:     (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
			TLSClientConfig: tlspin.Client(a.node.Config.Keys.Info("", "").LinkKey), TLSHandshakeTimeout: 10 * time.Second,
			ForceAttemptHTTP2: true, MaxConnsPerHost: 2, IdleConnTimeout: time.Minute, DisableCompression: true,
			HTTP2: &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: 7 * time.Second},
		}
		known, _ = a.forwarders.LoadOrStore(address, connect.NewClient(
			connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+address, connecthttp.WithCompressors())))
	}
	return known.(*connect.Client)
}
