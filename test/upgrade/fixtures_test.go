package upgrade

import (
	"archive/tar"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eachRelease runs a test on a fresh copy of one part of every release's fixtures.
func eachRelease(t *testing.T, part string, test func(t *testing.T, dir string)) {
	paths, err := filepath.Glob(filepath.Join("testdata", "*", part+".tar.zst"))
	if must(t, err); len(paths) == 0 {
		t.Fatal("there are no fixtures")
	}
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) { test(t, unpack(t, path)) })
	}
}

func unpack(t *testing.T, path string) (dir string) {
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	plain, err := zstd.NewReader(file)
	must(t, err)
	defer plain.Close()
	dir = t.TempDir()
	root, err := os.OpenRoot(dir)
	must(t, err)
	defer root.Close()
	for entries := tar.NewReader(plain); ; {
		entry, err := entries.Next()
		if err == io.EOF {
			return dir
		}
		must(t, err)
		if entry.Typeflag == tar.TypeDir {
			must(t, root.MkdirAll(entry.Name, 0o700))
			continue
		}
		data, err := io.ReadAll(entries)
		must(t, err)
		must(t, root.WriteFile(entry.Name, data, 0o600))
	}
}

// read returns what a JSON file holds, or nothing if the fixture has no such file.
func read[T any](t *testing.T, dir, file string) (value T) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, file))
	if !os.IsNotExist(err) {
		must(t, err)
		must(t, json.Unmarshal(text, &value))
	}
	return value
}

func genesisIn(t *testing.T, dir string) *protocol.Network {
	t.Helper()
	net, err := config.ReadGenesis(filepath.Join(dir, "genesis.json"))
	must(t, err)
	return net
}

// audited returns the report on an export, which must be sound.
func audited(t *testing.T, genesis *protocol.Network, dir string) *audit.Report {
	t.Helper()
	a, err := audit.New(genesis, dir)
	must(t, err)
	report, err := a.Run(t.Context())
	if must(t, err); !report.Passed {
		t.Fatal(report)
	}
	return report
}
