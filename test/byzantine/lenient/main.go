// Command lenient is a node that votes for a proposer's blocks however much it has wasted. In all else it is korvane node.
package main

import (
	"context"
	"flag"
	"log"
	"os"

	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/node"
)

func main() {
	process := node.Process{Adjust: func(o *replica.Options) { o.WasteAllowance = 1 << 40 }}
	flags := flag.NewFlagSet("node", flag.ExitOnError)
	flags.StringVar(&process.ConfigFile, "config", "", "the node's configuration")
	flags.BoolVar(&process.ExitWithStdin, "exit-with-stdin", false, "exit when standard input closes")
	_ = flags.Parse(os.Args[min(2, len(os.Args)):]) // It exits on an error.
	if err := process.Run(context.Background()); err != nil {
		log.Fatal(err)
	}
}
