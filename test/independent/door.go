package main

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// A door stands between a clerk and the nodes of the genesis, with their keys. Every call gets through it, but it can lose the answers to writes.
// A seat's later holders are reached directly, since their addresses are signed.
type door struct {
	// genesis is a file that has the door's addresses.
	genesis string
	losing  atomic.Bool
	servers []*http.Server
}

var writes = []string{"Submit", "PlaceOrders", "Reserve", "SubmitMandates"}

func (r *run) openDoor(name string) (*door, error) {
	file, err := os.ReadFile(r.cluster.GenesisPath())
	if err != nil {
		return nil, err
	}
	// The commands look for keys beside the genesis.
	d := &door{genesis: filepath.Join(filepath.Dir(r.cluster.GenesisPath()), "genesis-of-"+name+".json")}
	for node, holder := range r.net.rosters[0].nodes {
		keys, err := config.ReadNodeKeys(filepath.Join(filepath.Dir(r.cluster.ConfigPath(protocol.NodeID(node))), "node.key"))
		listener, errListening := net.Listen("tcp", "127.0.0.1:0")
		if err := cmp.Or(err, errListening); err != nil {
			d.close()
			return nil, err
		}
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: holder.Address})
		proxy.Transport = r.client(holder.Address, ed25519.PublicKey(holder.Link)).Transport
		proxy.ErrorLog = log.New(io.Discard, "", 0)
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		server := &http.Server{TLSConfig: tlspin.Server(keys.Link, ""), ErrorLog: proxy.ErrorLog}
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			switch method := path.Base(q.URL.Path); {
			case method == "GetRoutes": // A route to a worker would lead round the door.
				w.Header().Set("Content-Type", q.Header.Get("Content-Type"))
			case method == "GetInfo" && r.lying[node].Load():
				padError(w)
			case d.losing.Load() && slices.Contains(writes, method):
				proxy.ServeHTTP(httptest.NewRecorder(), q)
				panic(http.ErrAbortHandler)
			default:
				proxy.ServeHTTP(w, q)
			}
		})
		d.servers = append(d.servers, server)
		go func() { _ = server.ServeTLS(listener, "", "") }() // It ends when it is closed.
		file = bytes.Replace(file, []byte(`"`+holder.Address+`"`), []byte(`"`+listener.Addr().String()+`"`), 1)
	}
	if err := os.WriteFile(d.genesis, file, 0o600); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

// padError is a Byzantine node's answer: an error with a megabyte of empty details.
func padError(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusServiceUnavailable)
	_, _ = io.WriteString(w, `{"code":"unavailable","details":[`+strings.Repeat("{},", 1<<20/3)+`{}]}`)
}

func (d *door) close() (err error) {
	for _, server := range d.servers {
		err = errors.Join(err, server.Close())
	}
	return err
}
