// Package goruntime has tests of faults in Go itself that have reached us.
package goruntime

import (
	"runtime"
	"testing"

	"korvane.example/korvane/test/knownbug"
)

// rules is too large for registers, so it is passed on the stack.
type rules struct {
	limits  [16]int
	members []*int
}

// neighbours keep the span of the members in use.
var neighbours [8][]*int

//go:noinline
func fill(r *rules) {
	for i := range neighbours {
		neighbours[i] = make([]*int, 37)
	}
	r.limits[0] = 1
	r.members = neighbours[4]
	neighbours[4] = nil
}

// unwind lets the collector free what its argument points to, and has it run again while the frame is unwound.
//
//go:noinline
func unwind(r rules, end func()) {
	defer runtime.GC()
	fill(&r)
	runtime.GC()
	runtime.GC()
	end()
}

// The result depends on the release of Go, so it is only reported.
func TestUnwindingRevivesNoDeadArgument(t *testing.T) {
	t.Setenv("GOTRACEBACK", "single") // This crash needs no core dump.
	knownbug.Sometimes(t, "sdk-free-object", `found pointer to free object`, func(*testing.T) {
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			unwind(rules{}, runtime.Goexit)
		}()
		<-ended
	})
}
