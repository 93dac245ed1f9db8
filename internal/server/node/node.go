// Package node is the process of any one node: it reads the configuration, and
// runs a council process, a worker or a ledger's replica until it is told to stop or must.
package node

import (
	"context"
	"errors"
	"io"
	standardlog "log"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // served only on debug_listen
	"os"
	"time"

	"korvane.example/korvane/internal/base/lanes"
	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/server/authority"
	"korvane.example/korvane/internal/server/founding"
	"korvane.example/korvane/internal/server/ledgernode"
	"korvane.example/korvane/internal/server/shardrouter"
	"korvane.example/korvane/internal/server/worker"
	"korvane.example/korvane/internal/storage/index"
	"korvane.example/korvane/protocol"
)

// exitRestart is EX_TEMPFAIL: starting again will put things right.
const exitRestart = 75

// exitRetired is EX_CONFIG: the seat has gone to other keys, and starting again is useless.
const exitRetired = 78

// scrapers keeps callers of the metrics and profiles from using up the files and memory that the node needs.
var scrapers = serving.Limits{Strangers: serving.Room{Connections: 64, Bytes: 32 << 20}}

// A Process says how to run a node.
type Process struct {
	ConfigFile    string
	ExitWithStdin bool
	// JSON makes each line of the log a JSON object.
	JSON bool
	// Adjust may change how the node is wired before it starts. Tests that need a Byzantine node build
	// their own program round it.
	Adjust func(*replica.Options)
}

// Run runs the node. The process must exit when it returns.
func (p Process) Run(ctx context.Context) error {
	c, err := config.Load(p.ConfigFile)
	if err != nil {
		return err
	}
	log := p.NewLog().With("node", c.Process().String())
	throttleLibraries(standardlog.Default(), log)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer func() {
		if ctx.Err() != nil {
			log.Info("stopping", "cause", context.Cause(ctx))
		}
	}()
	if p.ExitWithStdin {
		go func() {
			_, err := io.Copy(io.Discard, os.Stdin)
			stop(errors.Join(errors.New("standard input has closed"), err))
		}()
	}
	watched := monitor.New()
	if c.MetricsListen != "" {
		// A node that its supervisor cannot see should not start.
		port, err := net.Listen("tcp", c.MetricsListen)
		if err != nil {
			return err
		}
		server := serving.NewServer(watched, log)
		server.WriteTimeout = 30 * time.Second
		go func() {
			log.Warn("metrics are not served", "err", server.Serve(serving.NewPort(port, scrapers)))
		}()
	}
	if c.DebugListen != "" {
		http.Handle("/", watched)
		go func() {
			port, err := net.Listen("tcp", c.DebugListen)
			if err == nil {
				err = serving.NewServer(http.DefaultServeMux, log).Serve(serving.NewPort(port, scrapers))
			}
			log.Warn("profiles are not served", "err", err)
		}()
	}

	log.Info("signatures and hashes", "path", lanes.Best().String())
	if c.Worker == 0 {
		go warmHeap(c.Network, c.ID.Group())
	}

	return Serve(ctx, replica.Options{Config: c, Log: log, Monitor: watched, Fatal: func(err error) { os.Exit(Farewell(log, err)) }}, p.Adjust)
}

// Farewell logs why a node must stop, and returns the code with which its process exits.
func Farewell(log *slog.Logger, err error) int {
	if errors.Is(err, replica.ErrRetired) {
		log.Warn("stopping for good", "err", err)
		return exitRetired
	}
	log.Error("stopping, so as not to sign or answer anything wrong", "err", err)
	if errors.Is(err, index.ErrDamaged) {
		return exitRestart
	}
	return 1
}

// Serve runs a node until ctx ends. It touches nothing that belongs to the whole program, so one program can hold
// many. It makes the links, and then lets adjust, unless that is nil, change the options.
func Serve(ctx context.Context, options replica.Options, adjust func(*replica.Options)) error {
	c, log := options.Config, options.Log
	err := founding.Await(ctx, c, log)
	if err == nil {
		err = replica.AwaitSeat(ctx, c, log)
	}
	if ctx.Err() != nil {
		return nil // It was told to stop.
	} else if err != nil {
		return err
	}
	router, err := shardrouter.Connect(c, log)
	if err != nil {
		return err
	}
	options.Links = router
	if adjust != nil {
		adjust(&options)
	}
	switch {
	case c.Worker != 0:
		return worker.Run(ctx, options, router)
	case c.ID.Group() == protocol.Council:
		return authority.Run(ctx, options, router)
	}
	return ledgernode.Run(ctx, options)
}

// NewLog writes to standard error. KORVANE_LOG=debug adds a line for each step of
// a cycle, and those are a fraction of a millisecond apart.
func (p Process) NewLog() *slog.Logger { return slog.New(p.LogHandler(os.Stderr)) }

// LogHandler is the handler of NewLog, for any writer.
func (p Process) LogHandler(out io.Writer) slog.Handler {
	var level slog.Level
	_ = level.UnmarshalText([]byte(os.Getenv("KORVANE_LOG"))) // anything else leaves it at info
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey && a.Value.Kind() == slog.KindTime {
			return slog.String(a.Key, a.Value.Time().UTC().Format("2006-01-02T15:04:05.000000Z"))
		}
		return a
	}}
	if p.JSON {
		return slog.NewJSONHandler(out, options)
	}
	return slog.NewTextHandler(out, options)
}
