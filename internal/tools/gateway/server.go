package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/api/korvane/gateway/v1/gatewayv1connect"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/discovery"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/internal/tools/site"
)

const (
	maxRequest = 4 << 20
	maxStreams = 4096
	// transferTime is how long a caller may take to send a request, or to take an answer.
	transferTime = 30 * time.Second
)

// portLimits are for those who have not yet shown who they are, and for all who have.
var portLimits = serving.Limits{
	Strangers: serving.Room{Connections: 1024, Bytes: 32 << 20},
	Known:     serving.Room{Connections: 8192, Bytes: 512 << 20},
}

// rights has what each procedure with side effects needs. One that is missing here is open to nobody.
var rights = map[string]string{
	gatewayv1connect.GatewayServiceInstructProcedure:         Instruct,
	gatewayv1connect.GatewayServiceAcceptRedemptionProcedure: Instruct,
	gatewayv1connect.GatewayServiceApproveProcedure:          Approve,
	gatewayv1connect.GatewayServiceDeclineProcedure:          Approve,
}

// Serve answers calls until ctx ends, and then finishes those that are under way. The certificate may be nil
// on loopback. Listening is told the URL once calls are taken.
func (g *Gateway) Serve(ctx context.Context, address string, certificate *tls.Certificate, listening func(url string)) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("write the address as host:port: %w", err)
	}
	if certificate == nil && !site.IsLoopback(host) {
		return fmt.Errorf("%s can be reached from other hosts, so it needs a TLS certificate", address)
	}
	g.learnAtStart(ctx)
	port, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	port = serving.NewPort(port, portLimits)
	sessions := g.newSessions()
	server := serving.NewServer(g.routes(sessions), g.log)
	server.HTTP2.MaxConcurrentStreams = maxStreams
	server.HTTP2.WriteByteTimeout = transferTime
	server.ReadHeaderTimeout = transferTime
	server.ReadTimeout = g.timeout + transferTime
	server.WriteTimeout = g.timeout + transferTime
	server.MaxHeaderBytes = 64 << 10
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)

	ctx, stop := context.WithCancel(ctx)
	server.BaseContext = func(net.Listener) context.Context { return discovery.Until(ctx) }
	var running sync.WaitGroup
	running.Go(func() { g.watch(ctx) })
	scheme, serve := "http://", func() error { return server.Serve(port) }
	if certificate != nil {
		scheme = "https://"
		server.TLSConfig = &tls.Config{Certificates: []tls.Certificate{*certificate}, MinVersion: tls.VersionTLS12}
		serve = func() error { return server.ServeTLS(port, "", "") }
	}
	running.Go(func() {
		defer stop()
		err = serve()
	})
	listening(scheme + port.Addr().String())
	<-ctx.Done()
	grace, cancel := context.WithTimeout(context.Background(), g.timeout)
	defer cancel()
	if server.Shutdown(grace) != nil {
		server.Close()
	}
	running.Wait()
	g.sealer.stop()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

var errorWriter = connecthttp.NewErrorWriter()

func (g *Gateway) routes(sessions *site.Sessions) http.Handler {
	services := connect.NewServer(g.intercept)
	gatewayv1connect.RegisterGatewayServiceHandler(services, byAccount{Gateway: g})
	procedures := http.NewServeMux()
	connecthttp.Mount(procedures, services, connecthttp.WithReadMaxBytes(maxRequest), connecthttp.WithCompressMinBytes(1<<20),
		connecthttp.WithCompressors(newInflater()), connecthttp.WithCodecs(codecs()...))

	mux := http.NewServeMux()
	room := newRoom()
	mux.Handle("/"+gatewayv1connect.GatewayServiceName+"/", g.forCallers(sessions, room.within(procedures)))
	mux.Handle("POST /iso20022", g.forCallers(sessions, room.within(g.serveXML(Instruct, g.takeMessages))))
	mux.Handle("GET /iso20022", g.forCallers(sessions, g.serveXML(Read, g.advise)))
	mux.Handle("GET "+statementsPath+"{file}", g.forCallers(sessions, room.within(http.HandlerFunc(g.download))))
	mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "openapi.json", time.Time{}, bytes.NewReader(gw.OpenAPI))
	})
	discovery.Mount(mux, services, func() error {
		if !g.reachable.Load() {
			return errors.New("the council or a ledger does not answer, or the folder is locked or cannot be written")
		}
		return nil
	})
	g.mountPage(mux, sessions)
	return site.Guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "Health/Watch") {
			// This stream has no end. The call fails only on a closed connection.
			_ = http.NewResponseController(w).SetWriteDeadline(time.Time{})
		}
		mux.ServeHTTP(w, r)
	}))
}

// forCallers serves only a request with a caller's token, or with a session and its token.
func (g *Gateway) forCallers(sessions *site.Sessions, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller, err := g.identify(sessions, r)
		if err != nil {
			w.Header().Set("Www-Authenticate", "Bearer")
			_ = errorWriter.Write(w, r, coded(err)) // It fails only if the caller has gone.
			return
		}
		serving.CallOf(r.Context()).BelongsTo(caller.Name)
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller)))
	}
}

func (g *Gateway) identify(sessions *site.Sessions, r *http.Request) (caller *store.Caller, _ error) {
	list, err := g.callers.list()
	if err != nil {
		return nil, err
	}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		hash := sha256.Sum256([]byte(token))
		caller = list.byToken[string(hash[:])]
	} else if s := sessions.Of(r); s.Admits(r) == nil {
		caller = list.byName[s.User]
	}
	if caller == nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, "UNKNOWN_CALLER: give a token from korvane gateway caller, as Authorization: Bearer TOKEN")
	}
	return caller, nil
}

// call runs a caller's call, if it has the right. The call reads no earlier than a point, and its own is returned.
func (g *Gateway) call(ctx context.Context, right string, atLeast []string, run func(context.Context) error) (point string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	if err := g.require(ctx, right); err != nil {
		return "", err
	}
	if len(atLeast) > 0 {
		earliest, err := client.ParsePoint(strings.Join(atLeast, ","))
		if err != nil {
			return "", coded(refuse(badField, "%s must be an earlier answer's %s.", api.AtLeastHeader, api.PointHeader))
		}
		ctx = client.AtLeast(ctx, earliest)
	}
	ctx = g.withPoints(ctx)
	if err := run(ctx); err != nil {
		return "", coded(err)
	}
	return pointsOf(ctx).latest().String(), nil
}

func (g *Gateway) intercept(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		right := rights[spec.Procedure]
		if spec.IdempotencyLevel == connect.IdempotencyNoSideEffects {
			right = Read
		}
		info, _ := connect.CallInfoForServerContext(ctx) // A server always has it.
		e := &exchange{ServerStream: stream, recheck: func() error { return g.callers.check(callerOf(ctx)) }}
		point, err := g.call(ctx, right, info.RequestHeader().Values(api.AtLeastHeader), func(ctx context.Context) error { return next(ctx, spec, e) })
		if err != nil {
			return err
		}
		info.ResponseHeader().Set(api.PointHeader, point)
		return stream.Send(e.response)
	}
}

// An exchange refuses a request with unknown fields, and keeps the response back until its headers are known.
type exchange struct {
	connect.ServerStream
	response any
	// recheck is for when the request has been read, which its caller can put off.
	recheck func() error
}

func (e *exchange) Receive(message any) error {
	err := e.ServerStream.Receive(message)
	if refused, ok := errors.AsType[*undecoded](err); ok {
		return refused.why
	}
	if err == nil && hasUnknownFields(message.(proto.Message).ProtoReflect()) {
		return refuse(badField, "The request has a field that this gateway does not know.")
	}
	return cmp.Or(err, e.recheck())
}

func (e *exchange) Send(message any) error {
	e.response = message
	return nil
}

// An xmlReply is one message, or several as the parts of one body.
type xmlReply struct {
	bytes.Buffer
	contentType string
}

func (g *Gateway) serveXML(right string, write func(context.Context, *xmlReply, *http.Request) (int, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		message := xmlReply{contentType: "application/xml"}
		var status int
		point, err := g.call(r.Context(), right, r.Header.Values(api.AtLeastHeader), func(ctx context.Context) (err error) {
			status, err = write(ctx, &message, r)
			return err
		})
		// Writing fails only if the caller has gone.
		if err != nil {
			_ = errorWriter.Write(w, r, err)
			return
		}
		w.Header().Set(api.PointHeader, point)
		w.Header().Set("Content-Type", message.contentType)
		w.WriteHeader(status)
		_, _ = message.WriteTo(w)
	}
}

// coded gives an error the code by which stock clients know whether to try again.
func coded(err error) error {
	if r, ok := errors.AsType[*refusal](err); ok {
		code := map[string]connect.Code{
			string(badField): connect.CodeInvalidArgument, string(unknownReference): connect.CodeNotFound, string(samePerson): connect.CodePermissionDenied,
		}[string(r.reason)]
		return connect.NewError(cmp.Or(code, connect.CodeFailedPrecondition), r.Error())
	}
	if u, ok := errors.AsType[*unsealed](err); ok {
		return connect.NewError(connect.CodeUnavailable, u.Error())
	}
	if r, ok := errors.AsType[*client.RefusedError](err); ok {
		return coded(check(r.Reason))
	}
	if errors.Is(err, client.ErrLostPoint) {
		return coded(refuse(badField, "%s: %v.", api.AtLeastHeader, err))
	}
	if _, ok := err.(*connect.Error); ok { // One that is wrapped is a node's, whose code says nothing of this call.
		return err
	}
	return connect.Errorf(connect.CodeUnavailable, "NO_ANSWER: send the same again: %v", err)
}
