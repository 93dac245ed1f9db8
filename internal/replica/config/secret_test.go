package config

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestKeysThatAreMadeAtOnceReplaceNone(t *testing.T) {
	for range 20 {
		path := filepath.Join(t.TempDir(), "member.key")
		var failures [8]error
		var writers sync.WaitGroup
		for i := range failures {
			writers.Go(func() { failures[i] = writeSecret(path, fmt.Sprint(i)) })
		}
		writers.Wait()
		kept, err := os.ReadFile(path)
		for i, failure := range failures {
			if err != nil || (failure == nil) != (string(kept) == fmt.Sprint(i)) {
				t.Fatalf("writer %d was told %v, and the file has %q: %v", i, failure, kept, err)
			}
		}
	}
}
