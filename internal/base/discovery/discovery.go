// Package discovery serves gRPC's standard reflection and health services, by which
// stock tools find out what a server offers and whether to use it. Neither asks who is calling.
package discovery

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/grpcreflect/v2"
	"golang.org/x/time/rate"

	"korvane.example/korvane/internal/base/serving"
)

const (
	// MaxBodyBytes is the most that one call may send, over all its messages.
	MaxBodyBytes = 32 << 10
	// maxMessageBytes has room for any name that could be asked about.
	maxMessageBytes = 1 << 10
	// maxQuestions is how many one stream of reflection may ask. To describe a whole API takes one for each service and file.
	maxQuestions = 256
	// questionsPerSecond is for all callers together. The answer to one can take a fifth of a millisecond to encode.
	questionsPerSecond = 200

	pathPrefix = "/grpc."
)

// Serves reports whether a path is that of a procedure which [Mount] adds. Its caller may wait for an answer before it has sent all its messages.
func Serves(path string) bool { return strings.HasPrefix(path, pathPrefix) }

// Mount adds both services to a mux, for all that has been registered with a server. Ready says why the server should not be used just now.
func Mount(mux *http.ServeMux, described *connect.Server, ready func() error) {
	own := connect.NewServer(ration(rate.NewLimiter(questionsPerSecond, maxQuestions)))
	h := &health{ready: ready}
	h.register(own)
	grpcreflect.Register(own, grpcreflect.WithNamer(grpcreflect.NamerFunc(func() []string { return h.services })))
	h.services = servicesOf(described, own)

	inner := http.NewServeMux()
	connecthttp.Mount(inner, own, connecthttp.WithReadMaxBytes(maxMessageBytes), connecthttp.WithCompressors())
	for spec := range own.Specs() {
		mux.HandleFunc(spec.Procedure, func(w http.ResponseWriter, r *http.Request) {
			defer context.AfterFunc(servingOf(r.Context()), func() { r.Body.Close() })() // Reflection may be waiting for a question.
			http.MaxBytesHandler(inner, MaxBodyBytes).ServeHTTP(w, r)
		})
	}
}

type servingKey struct{}

// Until returns the base context for a server that finishes its calls after serving has ended. Neither
// service's streams end by themselves, so they end then, and whoever watches is told NOT_SERVING first.
func Until(serving context.Context) context.Context {
	return context.WithValue(context.Background(), servingKey{}, serving)
}

func servingOf(call context.Context) context.Context {
	if serving, ok := call.Value(servingKey{}).(context.Context); ok {
		return serving
	}
	return context.Background()
}

func servicesOf(servers ...*connect.Server) (names []string) {
	for _, server := range servers {
		for spec := range server.Specs() {
			names = append(names, strings.Split(spec.Procedure, "/")[1])
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ration bounds the questions on two-way streams, which only reflection has.
func ration(pace *rate.Limiter) connect.ServerInterceptor {
	return func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			if spec.StreamType == connect.StreamTypeBidi {
				serving.CallOf(ctx).Duplex()
				stream = &rationed{ServerStream: stream, turn: func() error { return pace.Wait(ctx) }}
			}
			return next(ctx, spec, stream)
		}
	}
}

type rationed struct {
	connect.ServerStream
	turn  func() error
	asked int
}

func (s *rationed) Receive(message any) error {
	if err := s.ServerStream.Receive(message); err != nil {
		return err
	}
	s.asked++
	if s.asked > maxQuestions || s.turn() != nil {
		return connect.NewError(connect.CodeResourceExhausted, "too many questions; open another stream later")
	}
	return nil
}
