package main

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/lab/localnet"
)

func TestANodeMayAskForARestartOnlyIfItsOwnDiskWasHarmed(t *testing.T) {
	const node, other = 3, 4
	for what, c := range map[string]struct {
		before func(*episode)
		code   int
		crash  bool
	}{
		"with no damage":              {func(*episode) {}, localnet.RestartCode, true},
		"with another node damaged":   {func(e *episode) { e.markDamaged([]int{other}) }, localnet.RestartCode, true},
		"after damage":                {func(e *episode) { e.markDamaged([]int{node}) }, localnet.RestartCode, false},
		"while its disk fails":        {func(e *episode) { e.excuses[node].Store("input/output error") }, localnet.RestartCode, false},
		"as the run ends":             {func(e *episode) { e.closing.Store(true) }, localnet.RestartCode, false},
		"a panic, even after damage":  {func(e *episode) { e.markDamaged([]int{node}) }, 2, true},
		"a panic, even as a run ends": {func(e *episode) { e.closing.Store(true) }, 2, true},
	} {
		path := filepath.Join(t.TempDir(), recordName)
		record, err := newRecorder(path)
		if err != nil {
			t.Fatal(err)
		}
		e := &episode{run: &run{caller: &caller{record: record}}}
		c.before(e)
		e.noteExit(localnet.Exit{Node: node, Code: c.code})
		if err := record.close(); err != nil {
			t.Fatal(err)
		}
		if crash := bytes.Contains(unzipped(t, path), []byte(`"`+noteCrash+`"`)); crash != c.crash {
			t.Errorf("%s: a crash is recorded: %t", what, crash)
		}
	}
}

func unzipped(t *testing.T, path string) []byte {
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	reader, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	lines, err := io.ReadAll(reader)
	if err != nil {
		t.Fatal(err)
	}
	return lines
}
