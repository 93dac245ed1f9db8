package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

// callTimeout is when a caller gives up on one node. Nothing is judged by it.
const callTimeout = 8 * time.Second

// A caller speaks the Connect protocol in JSON to single nodes, and records every exchange.
type caller struct {
	// net is the genesis, and current all that has been learnt since.
	net      *network
	current  atomic.Pointer[network]
	record   *recorder
	dial     func(ctx context.Context, network, address string) (net.Conn, error)
	clients  sync.Map // by address and link key
	routes   [nodeCount]atomic.Pointer[pb.GetRoutesResponse]
	streams  atomic.Int64
	frontier frontier
	// lying marks the nodes that are Byzantine at present. What they say is not heard.
	lying [nodeCount]atomic.Bool
	// calls counts the calls that outlive whoever made them, so that late answers are recorded too.
	calls sync.WaitGroup
	// narrowers has, by the signature of an auth token that names no node, a function that returns the same for one node.
	narrowers sync.Map
}

func (c *caller) known() *network { return c.current.Load() }

// update takes an amendment or a handover, if it holds.
func (c *caller) update(take func(*network) (*network, error)) {
	for {
		old := c.known()
		if next, err := take(old); err != nil || c.current.CompareAndSwap(old, next) {
			return
		}
	}
}

func (c *caller) client(address string, link ed25519.PublicKey) *http.Client {
	client, ok := c.clients.Load(address + string(link))
	if !ok {
		client, _ = c.clients.LoadOrStore(address+string(link), &http.Client{Transport: &http.Transport{
			DialContext:         c.dial,
			ForceAttemptHTTP2:   true,
			DisableCompression:  true,
			TLSHandshakeTimeout: callTimeout,
			MaxConnsPerHost:     4,
			TLSClientConfig: &tls.Config{
				MinVersion:         tls.VersionTLS13,
				InsecureSkipVerify: true, // The key is pinned instead.
				VerifyConnection: func(s tls.ConnectionState) error {
					if !link.Equal(s.PeerCertificates[0].PublicKey) {
						return errors.New("that is not the node's link key")
					}
					return nil
				},
			},
		}})
	}
	return client.(*http.Client)
}

func (c *caller) close() {
	c.calls.Wait()
	for _, client := range c.clients.Range {
		client.(*http.Client).CloseIdleConnections()
	}
}

// route returns the address of the worker that an authority last named for a shard, or nothing.
func (c *caller) route(node, shard int) string {
	if addresses := c.routes[node].Load().GetAddresses(); shard < len(addresses) {
		return addresses[shard]
	}
	return ""
}

// worker returns, half the time, the address of the worker for a small request's first shard. That must turn
// down a call with other shards' rows. The rest go to the authority's own address, to be passed on.
func (c *caller) worker(node int, request proto.Message) string {
	if rand.IntN(2) == 0 {
		return ""
	}
	switch q := request.(type) {
	case *pb.SubmitRequest:
		if len(q.Obligations) <= 3 {
			return c.route(node, int(c.net.shard(identityOf(q.Obligations[0]))))
		}
	case *pb.SignTapeRequest:
	case interface{ GetShard() uint32 }:
		return c.route(node, int(q.GetShard()))
	}
	return ""
}

func (c *caller) post(ctx context.Context, e *entry, contentType string, body []byte) (*http.Response, error) {
	holder := c.known().holder(e.Node)
	address := cmp.Or(e.Worker, holder.Address)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+"/korvane.v1."+methods[e.Kind].service+"/"+e.Kind, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	e.AtLeast, _ = ctx.Value(atLeastKey{}).(string)
	if e.AtLeast != "" {
		request.Header.Set("Korvane-At-Least", e.AtLeast)
	}
	response, err := c.client(address, ed25519.PublicKey(holder.Link)).Do(request)
	if err == nil {
		e.Epoch, _ = strconv.Atoi(response.Header.Get("Korvane-Epoch")) // In epoch 0 there is none.
		e.Point = response.Header.Get("Korvane-Point")
	}
	return response, err
}

var errLiar = errors.New("the node is Byzantine, so its answer is not heard")

type connectError struct{ Code, Message string }

// methodOf names the call to which a request belongs.
func methodOf(request proto.Message) string {
	name := string(proto.MessageName(request).Name())
	return name[:len(name)-len("Request")]
}

// call asks one node once, and returns nil if that failed.
func (c *caller) call(ctx context.Context, node int, request proto.Message) proto.Message {
	// A node that lags behind the auth token's configuration version may leave single rows unanswered, and a spent quota
	// or limit is no answer either, nor is a wait for a lock.
	e := c.exchange(ctx, node, request)
	for _, reason := range []string{`"NOT_READY"`, `"QUOTA_SPENT"`, `"VENUE_LIMIT"`, `"WAITING_FOR_LOCK"`} {
		if bytes.Contains(e.Response, []byte(reason)) {
			return nil
		}
	}
	return e.response
}

// naming returns the request with an auth token for this node alone, if the network wants that.
func naming[M proto.Message](c *caller, node int, request M) M {
	type withPass interface{ GetPass() *pb.Pass }
	general, ok := any(request).(withPass)
	if !ok {
		return request
	}
	if narrow, ok := c.narrowers.Load(string(general.GetPass().GetSignature())); ok {
		request = proto.CloneOf(request)
		p, narrowed := any(request).(withPass).GetPass(), narrow.(func(int) *pb.Pass)(node)
		p.Only, p.Signature = narrowed.Only, narrowed.Signature
	}
	return request
}

// exchange asks one node once, and returns what it has recorded.
func (c *caller) exchange(ctx context.Context, node int, request proto.Message) *entry {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request = naming(c, node, request)
	e := entry{Kind: methodOf(request), Node: node, Worker: c.worker(node, request), Request: toJSON(request), Sent: now()}
	defer func() { c.record.add(e) }()

	var body []byte
	lied := c.lying[node].Load()
	response, err := c.post(ctx, &e, "application/json", e.Request)
	if err == nil {
		body, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	if lied || c.lying[node].Load() {
		e.Epoch, err = 0, errLiar
	}
	if err != nil {
		e.Text = err.Error()
		return &e
	}
	if response.StatusCode == http.StatusOK {
		if m, err := fromJSON(body, methods[e.Kind].response); err == nil {
			e.Response, e.response = body, m
			c.frontier.raise(pointIn(e.Point))
			return &e
		}
	}
	failure := connectError{"unreadable", string(body)}
	_ = json.Unmarshal(body, &failure) // What is not a Connect error stays "unreadable".
	e.Code, e.Text = failure.Code, failure.Message
	return &e
}

// insist sends a request to several of the nodes at once, and goes on to the others until enough have answered.
// It returns the last answer, or nil if the context ends first.
func (c *caller) insist(ctx context.Context, nodes []int, atOnce, enough int, request proto.Message) proto.Message {
	type result struct {
		node     int
		response proto.Message
	}
	results := make(chan result, len(nodes))
	var idle []int
	for _, i := range rand.Perm(len(nodes)) {
		idle = append(idle, nodes[i])
	}
	askNext := func() {
		if len(idle) > 0 {
			node := idle[0]
			idle = idle[1:]
			c.calls.Go(func() { results <- result{node, c.call(ctx, node, request)} })
		}
	}
	for range atOnce {
		askNext()
	}
	for wait, failures := 300*time.Millisecond, 0; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(wait):
			wait = min(wait*3/2, 1500*time.Millisecond)
			askNext()
		case r := <-results:
			if r.response == nil {
				idle = append(idle, r.node)
				if failures++; failures < min(3, len(nodes)) {
					askNext()
				}
			} else if enough--; enough == 0 {
				return r.response
			}
		}
	}
}

// watch follows one replica's verdicts until the stream breaks, or each returns false.
func (c *caller) watch(ctx context.Context, node int, request *pb.WatchVerdictsRequest, each func(*pb.WatchVerdictsResponse) bool) {
	request = naming(c, node, request)
	e := entry{Kind: "WatchVerdicts", Node: node, Stream: c.streams.Add(1), Request: toJSON(request), Sent: now()}
	envelope := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(e.Request))), e.Request...)
	lied := c.lying[node].Load()
	response, err := c.post(ctx, &e, "application/connect+json", envelope)
	if err == nil {
		defer response.Body.Close()
	}
	for err == nil {
		var head [5]byte
		if _, err = io.ReadFull(response.Body, head[:]); err != nil {
			break
		}
		body := make([]byte, min(binary.BigEndian.Uint32(head[1:]), 1<<20))
		if _, err = io.ReadFull(response.Body, body); err != nil {
			break
		}
		if lied || c.lying[node].Load() {
			e.Epoch, err = 0, errLiar
			break
		}
		verdict := new(pb.WatchVerdictsResponse)
		m, bad := fromJSON(body, verdict)
		if head[0] != 0 || bad != nil {
			end := struct{ Error connectError }{connectError{"unreadable", string(body)}}
			_ = json.Unmarshal(body, &end) // A stream has no end but an error.
			e.Code, err = end.Error.Code, errors.New(end.Error.Message)
			break
		}
		message := e
		message.Response = body
		c.record.add(message)
		if !each(m.(*pb.WatchVerdictsResponse)) {
			return
		}
	}
	e.Text = err.Error()
	c.record.add(e)
}

// sleep reports whether the context is still alive after the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
