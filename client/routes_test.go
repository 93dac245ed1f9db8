package client

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/protocol"
)

func (f *fake) GetRoutes(context.Context, *pb.GetRoutesRequest) (*pb.GetRoutesResponse, error) {
	response := &pb.GetRoutesResponse{Addresses: make([]string, 1)}
	if address := f.worker.Load(); address != nil {
		response.Addresses[0] = *address
	}
	return response, nil
}

// hire gives every authority a worker, which answers as it does. It counts their calls.
func (w *world) hire() (calls *atomic.Int64, dismiss func()) {
	calls = new(atomic.Int64)
	var servers []*http.Server
	for _, f := range w.fakes[:protocol.Authorities] {
		l := listen(w)
		link := seed("link", int(f.id))
		server := &http.Server{TLSConfig: tlspin.Server(ed25519.NewKeyFromSeed(link[:]), ""), ErrorLog: f.server.ErrorLog, Handler: http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			calls.Add(1)
			f.server.Handler.ServeHTTP(rw, r)
		})}
		go server.ServeTLS(l, "", "")
		servers = append(servers, server)
		f.worker.Store(new(l.Addr().String()))
	}
	dismiss = func() {
		for _, server := range servers {
			server.Close()
		}
	}
	w.Cleanup(dismiss)
	return calls, dismiss
}

// learnRoutes waits until the client sends each authority's calls where that says.
func (w *world) learnRoutes() {
	for _, f := range w.fakes[:protocol.Authorities] {
		for w.holder(f.id, 0).address != *f.worker.Load() {
			w.must(w.ctx.Err())
			w.refresh(w.seat(f.id), 0)
			time.Sleep(time.Millisecond)
		}
	}
}

func TestCallsFollowAShardFromWorkerToWorker(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	first, dismiss := w.hire()
	w.learnRoutes()
	_, err := w.alice.Submit(w.ctx, w.obligation("a"))
	if w.must(err); first.Load() == 0 {
		t.Error("no worker was called")
	}

	// Every route that the client knows is now dead, and one call must find its way.
	dismiss()
	second, _ := w.hire()
	_, err = w.alice.Submit(w.ctx, w.obligation("b"))
	if w.must(err); second.Load() == 0 {
		t.Error("no new worker was called")
	}
}

// If an authority could name another as its worker, two Byzantine nodes would speak with three voices.
func TestAnAuthorityCannotBorrowAnothersVoice(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for _, f := range w.fakes[:protocol.Authorities] {
		f.worker.Store(new(w.Network().Node(0).APIAddress))
	}
	w.learnRoutes()
	if got, err := w.alice.Status(w.briefly(), w.obligation("a").Identity); err == nil {
		t.Errorf("one authority was believed alone: %+v", got)
	}
}
