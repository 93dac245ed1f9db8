// Package host is what a process asks of its machine, other than files and timers: connections, the time of day and
// its own use of the processor. A simulation puts many processes in one program, and gives each a [Machine] of its own.
package host

import (
	"context"
	"net"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"korvane.example/korvane/internal/base/steadyclock"
)

// A Machine stands in for the real one.
type Machine interface {
	// Dial connects to a TCP address. Its connections have addresses of the type [net.TCPAddr].
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
	Clocks() steadyclock.Reading
	// AtExit takes a function that ends something which a real process leaves for its exit to end.
	AtExit(end func())
}

// A Host is where a process runs. The zero Host is the real machine.
type Host struct{ Simulated Machine }

// Dialer returns a function that connects as d does. A simulated machine heeds only d's timeout.
func (h Host) Dialer(d *net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	if h.Simulated == nil {
		return d.DialContext
	}
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		if d.Timeout == 0 {
			return h.Simulated.Dial(ctx, address)
		}
		ctx, cancel := context.WithTimeout(ctx, d.Timeout)
		defer cancel()
		return h.Simulated.Dial(ctx, address)
	}
}

// Listen listens on a TCP address.
func (h Host) Listen(address string) (net.Listener, error) {
	if h.Simulated == nil {
		return net.Listen("tcp", address)
	}
	return h.Simulated.Listen(address)
}

// Clocks returns the source of the machine's time of day.
func (h Host) Clocks() steadyclock.Source {
	if h.Simulated == nil {
		return steadyclock.Host
	}
	return h.Simulated.Clocks
}

// AtExit has end called when a simulated process dies. A real process never calls it: a node has to survive being
// killed, so that is the only way in which it stops.
func (h Host) AtExit(end func()) {
	if h.Simulated != nil {
		h.Simulated.AtExit(end)
	}
}

// ProcessorTime does some work, and returns the processor time that it took. Simulated work takes none.
func (h Host) ProcessorTime(work func()) time.Duration {
	if h.Simulated != nil {
		work()
		return 0
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := ThreadTime()
	work()
	return ThreadTime() - before
}

// ThreadTime returns the processor time that this thread of the real machine has used.
func ThreadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // It fails only for a clock that does not exist.
	return time.Duration(used.Nano())
}
