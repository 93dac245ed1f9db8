package main

import (
	"os"
	"runtime"

	"korvane.example/korvane/internal/base/parallel"
)

// keepThreadsSpare keeps the log quick while a node's cores are busy. It leaves a number of threads that is set in the environment, or by a
// control group's quota of processor time: more threads would spend that early in each period, and the whole node would then stand still.
func keepThreadsSpare() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == runtime.NumCPU() {
		parallel.KeepThreadsSpare()
	}
}
