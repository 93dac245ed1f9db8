// Command lenient is a node that votes for a proposer's blocks however much it has wasted. In all else it is korvane node.
package main

import (
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/test/adjusted"
)

func main() {
	adjusted.Main(func(o *replica.Options) { o.WasteAllowance = 1 << 40 })
}
