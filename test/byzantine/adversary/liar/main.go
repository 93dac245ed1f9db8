// Command liar is korvane node with the attacks of package adversary.
package main

import (
	"os"

	"korvane.example/korvane/test/adjusted"
	"korvane.example/korvane/test/byzantine/adversary"
)

func main() { adjusted.Main(adversary.Corrupt(os.Getenv)) }
