package main

import (
	"os"
	"path/filepath"
	"testing"
)

const root = "../.."

func TestNoGeneratedPageIsStale(t *testing.T) {
	for _, p := range pages {
		t.Run(filepath.Base(p.path), func(t *testing.T) {
			t.Parallel()
			want, err := p.render(root)
			if err != nil {
				t.Fatal(err)
			}
			if got, err := os.ReadFile(filepath.Join(root, p.path)); err != nil || string(got) != want {
				t.Errorf("%s is stale (%v): go run ./test/manual", p.path, err)
			}
		})
	}
}
