// Command shortlog is a node that takes a checkpoint every few blocks, so that its
// log is pruned within seconds. A test may also move its clocks. In all else it is korvane node.
package main

import (
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/test/adjusted"
	"korvane.example/korvane/test/clockshift"
)

func main() {
	adjusted.Main(func(o *replica.Options) {
		o.CheckpointBlocks = 32
		clockshift.Inject(o)
	})
}
