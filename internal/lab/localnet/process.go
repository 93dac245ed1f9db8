package localnet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// RestartCode is the exit code by which a node asks to be started again.
const RestartCode = 75

const (
	// A node that keeps ending is started again after a wait that doubles between these.
	minRestartWait = 50 * time.Millisecond
	maxRestartWait = 5 * time.Second
	// shutdownWait is how long a node has to stop politely.
	shutdownWait = 3 * time.Second
	// maxExits bounds the list of exits. It is the first few that explain a failure.
	maxExits = 1000
)

// An Exit says that a node ended without being told to, or failed as it shut down.
type Exit struct {
	Node   protocol.NodeID
	Worker int // 0 unless it was one of the node's workers.
	At     time.Time
	Code   int    // -1 if a signal ended it.
	Status string // As in "exit status 2".
	Log    string // The last of its output, or the first of its panic.
	// Meant says that the node was set up to fail. See [NodeOptions.MayFail].
	Meant bool
}

// Crashed reports whether the node did anything but ask for a restart, retire, or fail as it was meant to.
func (e Exit) Crashed() bool { return e.Code != RestartCode && e.Code != RetiredCode && !e.Meant }

// String describes the exit in one line.
func (e Exit) String() string {
	name := config.WorkerID{Node: e.Node, Worker: e.Worker}
	if e.Code == RetiredCode {
		return fmt.Sprintf("%s has been replaced", name)
	}
	if e.Code != RestartCode {
		return fmt.Sprintf("%s ended unexpectedly (%s)", name, e.Status)
	}
	return fmt.Sprintf("%s asked to be restarted", name)
}

// Usage is what a node has used in all its runs since the cluster was opened.
// Outside Linux, CPU leaves out the present run and PeakRSS is zero.
type Usage struct {
	PID     int // Zero if it is not running.
	CPU     time.Duration
	PeakRSS int64 // In bytes.
}

// A node is the place of one process after another.
type node struct {
	cluster   *Cluster
	id        protocol.NodeID
	worker    int
	shards    []int        // Of a worker.
	delegates bool         // Whether it leaves all shards to workers.
	ports     *portBlock   // Of a worker, or of a successor.
	holder    int          // How many have held the seat before.
	linkKey   protocol.Key // Of a successor.

	// mu is held throughout each action on the node.
	mu          sync.Mutex
	options     NodeOptions
	restartWait time.Duration
	// process is the latest run, which may have ended. It is nil if the node is
	// meant to be down. It may be read without mu.
	process atomic.Pointer[process]
	// retired is set once a run has ended because the seat has gone to other keys.
	retired atomic.Bool

	usageMu sync.Mutex
	used    Usage // CPU counts finished runs only.
}

type process struct {
	Run
	pid    int // Zero if it is simulated.
	paused atomic.Bool
	told   atomic.Bool // Whether it was told to end.
	done   chan struct{}
}

func (p *process) alive() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Running lists the nodes that have a process which is not paused.
func (c *Cluster) Running() []protocol.NodeID {
	return slices.DeleteFunc(All(), func(id protocol.NodeID) bool {
		p := c.own(id).process.Load()
		return !p.alive() || p.paused.Load()
	})
}

// Usage returns what a node's own process has used.
func (c *Cluster) Usage(id protocol.NodeID) Usage { return c.own(id).usage() }

// OwnCPU returns the processor time that the calling process has used.
func OwnCPU() time.Duration {
	cpu, _ := measure(os.Getpid())
	return cpu
}

func (n *node) usage() Usage {
	n.usageMu.Lock()
	defer n.usageMu.Unlock()
	p := n.process.Load()
	if !p.alive() || p.pid == 0 {
		return n.used
	}
	cpu, peak := measure(p.pid)
	n.used.PeakRSS = max(n.used.PeakRSS, peak)
	return Usage{PID: p.pid, CPU: n.used.CPU + cpu, PeakRSS: n.used.PeakRSS}
}

func (n *node) logPath() string { return filepath.Join(n.cluster.dir, n.folder(0), logFile) }

// start needs n.mu.
func (n *node) start() error {
	c := n.cluster
	if c.ctx.Err() != nil {
		return errors.New("the cluster is closed")
	}
	if n.process.Load().alive() {
		return nil
	}
	if err := n.saveConfig(); err != nil {
		return err
	}
	log, err := os.OpenFile(n.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	logStart, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return errors.Join(err, log.Close())
	}
	options := n.options
	options.Binary = cmp.Or(options.Binary, c.options.Binary)
	options.Env = slices.Concat(c.options.Env, options.Env)
	started := make(chan error)
	c.goroutines.Go(func() { n.supervise(options, log, logStart, started) })
	return <-started
}

// A child is a [Run] on this host.
type child struct{ *exec.Cmd }

func startChild(configFile string, options NodeOptions, log *os.File) (child, error) {
	cmd := exec.Command(options.Binary, "node", "--config", configFile, "--exit-with-stdin")
	cmd.Env = slices.Concat(os.Environ(), runtimeSettings(), options.Env)
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = childAttributes()
	// The pipe is never written. It closes when this process ends, and the node then follows.
	if _, err := cmd.StdinPipe(); err != nil {
		return child{}, err
	}
	return child{Cmd: cmd}, cmd.Start()
}

func (c child) Signal(signal os.Signal) error { return c.Process.Signal(signal) }

func (c child) Wait() int {
	_ = c.Cmd.Wait() // ProcessState says how it ended.
	return c.ProcessState.ExitCode()
}

// supervise sees one run through, and starts the next if the node ended by itself.
func (n *node) supervise(options NodeOptions, log *os.File, logStart int64, started chan<- error) {
	c, began := n.cluster, time.Now()
	p := &process{done: make(chan struct{})}
	var err error
	if c.options.Simulator != nil {
		p.Run, err = c.options.Simulator.Start(n.path(configFile), options, log)
	} else {
		// Linux kills the child when the thread that started it ends, so that thread
		// must last exactly as long as this process wants the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		p.Run, err = startChild(n.path(configFile), options, log)
	}
	if err != nil {
		started <- errors.Join(fmt.Errorf("starting %s: %w", n.name(), err), log.Close())
		return
	}
	onHost, isChild := p.Run.(child)
	if isChild {
		p.pid = onHost.Process.Pid
	}
	n.process.Store(p)
	started <- nil
	code := p.Wait()
	log.Close()
	status, cpu := fmt.Sprint("exit status ", code), time.Duration(0)
	if isChild {
		status = onHost.ProcessState.String()
		cpu = onHost.ProcessState.UserTime() + onHost.ProcessState.SystemTime()
	}

	// A node may have failed just before it was told to end, and that still counts.
	if !p.told.Load() || code > 0 {
		c.report(Exit{
			Node:   n.id,
			Worker: n.worker,
			At:     time.Now(),
			Code:   code,
			Status: status,
			Log:    excerpt(n.logPath(), logStart),
			Meant:  options.MayFail,
		})
	}
	n.usageMu.Lock()
	n.used.CPU += cpu
	close(p.done)
	n.usageMu.Unlock()
	if code == RetiredCode {
		n.retire()
	} else if !p.told.Load() {
		n.restart(p, time.Since(began))
	}
}

// retiredPath is outside the node's folder, since that may be destroyed with its key.
func (n *node) retiredPath() string { return filepath.Join(n.cluster.dir, n.folder(0)+".retired") }

// retire notes that the seat has gone to other keys, also for whoever opens the cluster next.
func (n *node) retire() {
	if n.worker == 0 {
		_ = disk.WriteFile(n.retiredPath(), nil) // Without it, the node is run once more, and retires again.
	}
	n.retired.Store(true)
}

// destroyed reports whether the node has retired, and its key has been destroyed since.
func (n *node) destroyed() bool { return missing(n.path(keyFile)) && !missing(n.retiredPath()) }

func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (n *node) restart(ended *process, lasted time.Duration) {
	n.mu.Lock()
	if lasted > maxRestartWait {
		n.restartWait = 0
	}
	n.restartWait = min(max(2*n.restartWait, minRestartWait), maxRestartWait)
	wait := n.restartWait
	n.mu.Unlock()
	if idle.For(n.cluster.ctx, wait) != nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.Load() != ended {
		return // It was killed or started meanwhile.
	}
	if err := n.start(); err != nil && n.cluster.ctx.Err() == nil {
		n.cluster.report(Exit{Node: n.id, Worker: n.worker, At: time.Now(), Code: -1, Status: err.Error()})
	}
}

func (c *Cluster) report(e Exit) {
	c.mu.Lock()
	if len(c.exits) < maxExits || e.Crashed() && !slices.ContainsFunc(c.exits, Exit.Crashed) {
		c.exits = append(c.exits, e)
	}
	c.mu.Unlock()
	if c.options.OnExit != nil {
		c.options.OnExit(e)
	}
}

// kill returns once the process is gone. It needs n.mu.
func (n *node) kill() {
	n.usage() // The peak cannot be read afterwards.
	if p := n.process.Swap(nil); p != nil {
		p.told.Store(true)
		_ = p.Signal(os.Kill) // It may have ended already.
		<-p.done
	}
}

func (n *node) shutDown() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.process.Load(); p.alive() {
		n.usage()
		p.told.Store(true)
		_ = p.Signal(syscall.SIGTERM) // It may have ended already.
		_ = p.Signal(syscall.SIGCONT)
		select {
		case <-p.done:
		case <-time.After(shutdownWait):
		}
	}
	n.kill()
}

// excerpt returns the part of a run's output that best explains its end.
func excerpt(path string, start int64) string {
	const searched, kept = 4 << 20, 4 << 10
	f, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	end, _ := f.Seek(0, io.SeekEnd)
	text, _ := io.ReadAll(io.NewSectionReader(f, max(start, end-searched), searched))
	from := max(0, len(text)-kept)
	for _, mark := range []string{"panic: ", "fatal error: ", "WARNING: DATA RACE"} {
		if i := bytes.Index(text, []byte(mark)); i >= 0 {
			from = min(from, i)
		}
	}
	return string(text[from:min(from+kept, len(text))])
}

// runtimeSettings suit the Go runtime of a node to a host that it shares.
func runtimeSettings() []string {
	return []string{
		// A node leaves some of its cores free for the log. That does no good if each of the seven authorities
		// takes all the host's to be its own.
		fmt.Sprint("GOMAXPROCS=", max(2, (runtime.GOMAXPROCS(0)+3)/protocol.Authorities)),
		// Freed memory stays mapped until the system wants it. Otherwise every
		// netting begins with some 700 page faults, which a virtual machine makes slow.
		"GODEBUG=madvdontneed=0," + os.Getenv("GODEBUG"),
	}
}
