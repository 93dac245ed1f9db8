package search

import (
	"fmt"
	"os"
	"slices"
	"time"
)

// hold stops at a book that has an obligation for 101 cents, so all authorities stop at the same cycle.
// It waits for as long as the file named by KORVANE_HOLD exists, and leaves a mark beside it to say so.
func hold(due [][]Obligation) {
	if !slices.ContainsFunc(slices.Concat(due...), func(o Obligation) bool { return o.Cash == 101 }) {
		return
	}
	file := os.Getenv("KORVANE_HOLD")
	for _, err := os.Stat(file); err == nil; _, err = os.Stat(file) {
		_ = os.WriteFile(fmt.Sprint(file, ".", os.Getpid()), nil, 0o600)
		time.Sleep(20 * time.Millisecond)
	}
}
