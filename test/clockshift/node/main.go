// Command node is korvane node with clocks that a test can move. See package clockshift.
package main

import (
	"context"
	"flag"
	"log"
	"os"

	"korvane.example/korvane/internal/server/node"
	"korvane.example/korvane/test/clockshift"
)

func main() {
	process := node.Process{Adjust: clockshift.Inject}
	flags := flag.NewFlagSet("node", flag.ExitOnError)
	flags.StringVar(&process.ConfigFile, "config", "", "the node's configuration")
	flags.BoolVar(&process.ExitWithStdin, "exit-with-stdin", false, "exit when standard input closes")
	_ = flags.Parse(os.Args[min(2, len(os.Args)):]) // It exits on an error.
	if err := process.Run(context.Background()); err != nil {
		log.Fatal(err)
	}
}
