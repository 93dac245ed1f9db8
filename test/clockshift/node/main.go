// Command node is korvane node with clocks that a test can move. See package clockshift.
package main

import (
	"korvane.example/korvane/test/adjusted"
	"korvane.example/korvane/test/clockshift"
)

func main() {
	adjusted.Main(clockshift.Inject)
}
