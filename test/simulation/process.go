package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/simdisk"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/server/node"
	"korvane.example/korvane/protocol"
)

// A process is one life of a node or a worker, and its machine. Goroutines cannot be killed. So when it dies it loses its
// connections and its log, the world goes on with a copy of its disk, and what is left of it winds down where nobody can see.
type process struct {
	world *World
	seat  protocol.NodeID
	name  string
	ip    netip.Addr
	dir   string // its data folder
	done  chan struct{}
	gone  atomic.Bool

	// These need world.mu.
	dead, paused bool
	code         int
	atExit       []func()
	hidden       map[*process]bool // those who have no link to it, since they have one to its twin
	port         uint16
	lineFree     [2]time.Time // outwards and inwards
	listeners    []*listener
	conns        []*conn
}

// newProcess needs w.mu.
func (w *World) newProcess(seat protocol.NodeID, name string) *process {
	p := &process{world: w, seat: seat, name: name, ip: netip.AddrFrom4([4]byte{127, 0, 1, byte(seat)}), done: make(chan struct{})}
	w.living = append(w.living, p)
	return p
}

// mount gives a disk a new path beside the folder that it stands for. It needs w.mu.
func (w *World) mount(dir string, disk *simdisk.Disk) string {
	w.lives++
	at := fmt.Sprint(dir, "-", w.lives)
	disk.Mount(at)
	return filepath.Join(at, "data")
}

// Start implements localnet.Simulator.
func (w *World) Start(configFile string, options localnet.NodeOptions, log io.Writer) (localnet.Run, error) {
	c, err := config.Load(configFile)
	if err != nil {
		return nil, err
	}
	return w.start(c, options, log), nil
}

func (w *World) start(c *config.Node, options localnet.NodeOptions, out io.Writer) *process {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.newProcess(c.ID, c.Process().String())
	p.dir = c.DataDir
	c.DataDir = w.mount(p.dir, w.disk(p.dir))
	c.Host.Simulated = p
	ctx, stop := context.WithCancel(context.Background())
	p.atExit = append(p.atExit, stop)

	log := slog.New(node.Process{}.LogHandler(whileAlive{process: p, out: out})).With("node", p.name)
	fatal := func(err error) {
		p.exit(node.Farewell(log, err))
		runtime.Goexit()
	}
	adjust := w.Programs[options.Binary](func(name string) string {
		for _, setting := range slices.Backward(options.Env) {
			if value, ok := strings.CutPrefix(setting, name+"="); ok {
				return value
			}
		}
		return ""
	})
	go func() {
		if err := node.Serve(ctx, replica.Options{Config: c, Log: log, Fatal: fatal}, adjust); err != nil {
			log.Error("cannot start", "err", err)
			p.exit(1)
		}
	}()
	return p
}

type whileAlive struct {
	*process
	out io.Writer
}

func (w whileAlive) Write(line []byte) (int, error) {
	if w.gone.Load() {
		return len(line), nil
	}
	return w.out.Write(line)
}

// Clocks implements host.Machine. Timers cannot be held up, so a paused process runs until it looks at the time or needs the network.
func (p *process) Clocks() steadyclock.Reading {
	w := p.world
	w.mu.Lock()
	defer w.mu.Unlock()
	for p.paused && Exact {
		w.changed.Wait()
	}
	ahead := w.clocks[p.seat]
	return steadyclock.Reading{Wall: time.Now().Add(ahead.wall), Running: time.Since(w.began) + ahead.running}
}

// AtExit implements host.Machine.
func (p *process) AtExit(end func()) {
	p.world.mu.Lock()
	defer p.world.mu.Unlock()
	if p.dead {
		go end()
		return
	}
	p.atExit = append(p.atExit, end)
}

// Signal implements localnet.Run.
func (p *process) Signal(signal os.Signal) error {
	w := p.world
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case p.dead:
		return os.ErrProcessDone
	case signal == syscall.SIGSTOP || signal == syscall.SIGCONT:
		p.paused = signal == syscall.SIGSTOP
		w.stir()
	default:
		p.end(-1, 0)
	}
	return nil
}

// Wait implements localnet.Run.
func (p *process) Wait() int {
	<-p.done
	return p.code
}

func (p *process) exit(code int) {
	p.world.mu.Lock()
	defer p.world.mu.Unlock()
	p.end(code, 0)
}

// end needs w.mu. Its peers hear that their connections are gone after the silence.
func (p *process) end(code int, silence time.Duration) {
	if p.dead {
		return
	}
	w := p.world
	p.gone.Store(true)
	p.dead = true
	p.paused = false
	p.code = code
	w.living = slices.DeleteFunc(w.living, func(other *process) bool { return other == p })
	w.disks[p.dir] = w.disk(p.dir).AfterKill()
	p.atExit[0]() // With its context ended, it takes no failure for a reason to stop.
	for _, end := range p.atExit[1:] {
		go end()
	}
	for _, l := range p.listeners {
		l.unbind()
	}
	for _, c := range slices.Clone(p.conns) {
		c.abrupt = c.abrupt || silence > 0
		c.close(silence)
	}
	w.stir()
	close(p.done)
}

// Twins are two honest processes with one node's keys and address. Each has a disk of its own, and links to only some of
// the others, so together they say whatever two honest nodes might.
type Twins [2]*process

// StartTwin starts a second process beside the one that runs from a node.toml, on a copy of its disk. It dies with the first.
func (w *World) StartTwin(configFile string, options localnet.NodeOptions, log io.Writer) (Twins, error) {
	c, err := config.Load(configFile)
	if err != nil {
		return Twins{}, err
	}
	w.mu.Lock()
	first, copied := w.runningOn(c.DataDir), w.disk(c.DataDir).AfterKill()
	c.DataDir += "-twin"
	w.disks[c.DataDir] = copied
	w.mu.Unlock()
	if first == nil {
		return Twins{}, fmt.Errorf("%s is not running", c.ID)
	}
	second := w.start(c, options, log)
	first.AtExit(func() { second.exit(-1) })
	return Twins{first, second}, nil
}

// Divide links the first of each pair of twins to one side and to the other first twins, and the second likewise.
func (w *World) Divide(pairs []Twins, sides [2][]protocol.NodeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, pair := range pairs {
		for which, p := range pair {
			p.hidden = map[*process]bool{}
			for _, other := range w.living {
				opposite := slices.ContainsFunc(pairs, func(t Twins) bool { return t[1-which] == other })
				p.hidden[other] = opposite || slices.Contains(sides[1-which], other.seat)
			}
			// A peer whose connection ends dials again at once, and so finds the other twin.
			for _, c := range slices.Clone(p.conns) {
				if p.hidden[c.peer.owner] {
					c.peer.close(0)
					c.close(0)
				}
			}
		}
	}
	w.stir()
}
