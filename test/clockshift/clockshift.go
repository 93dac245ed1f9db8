// Package clockshift lets a test move the clocks of nodes that are running, and leaves the host's own alone.
// Only programs that are built for tests call [Inject]. The shipped program has no such door.
package clockshift

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// Program is the package of a node that is korvane node in all but its clock.
const Program = "korvane.example/korvane/test/clockshift/node"

const variable = "KORVANE_TEST_CLOCKS"

// FundingWait stands for any wait for funding after an outage, since hours pass here only when the test says so.
const FundingWait = time.Second

// Clocks is a folder with a file for each seat whose host's clocks are shifted. An authority's workers share its file.
type Clocks string

// Env returns the environment variable that makes a node go by these clocks.
func (c Clocks) Env() string { return variable + "=" + string(c) }

func (c Clocks) path(id protocol.NodeID) string { return filepath.Join(string(c), fmt.Sprint(int(id))) }

// Set puts the hosts' wall clocks and their counts of running time so far ahead of the real ones.
// To move only the wall clock is a jump. To move both alike is to let time pass.
func (c Clocks) Set(wall, running time.Duration, ids ...protocol.NodeID) error {
	for _, id := range ids {
		path := c.path(id)
		if err := os.WriteFile(path+".new", fmt.Append(nil, int64(wall), int64(running)), 0o600); err != nil {
			return err
		}
		if err := os.Rename(path+".new", path); err != nil {
			return err
		}
	}
	return nil
}

// Inject gives a node the clocks that its environment names, if it names any.
func Inject(o *replica.Options) {
	clocks := Clocks(os.Getenv(variable))
	if clocks == "" {
		return
	}
	o.FundingWait = FundingWait
	o.Clock = steadyclock.New(func() steadyclock.Reading {
		var wall, running time.Duration
		text, err := os.ReadFile(clocks.path(o.Config.ID))
		if err == nil {
			_, err = fmt.Sscan(string(text), &wall, &running)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			panic(err)
		}
		host := steadyclock.Host()
		return steadyclock.Reading{Wall: host.Wall.Add(o.Config.ClockOffset + wall), Running: host.Running + running}
	})
}
