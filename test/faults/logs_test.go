//go:build long

package faults

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/protocol"
)

// noLinks is the network of a log that is only being read.
type noLinks struct{}

func (noLinks) Send(int, bool, []byte) {}
func (noLinks) Alive(int) bool         { return false }
func (noLinks) Call(context.Context, int, []byte, func()) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// blocks returns the blocks on a node's disk. It reads a copy, so the node may be running.
func (s *story) blocks(id protocol.NodeID) (blocks []consensus.Block) {
	dir, err := os.MkdirTemp("", "korvane-log-")
	s.must(err)
	defer os.RemoveAll(dir)
	s.must(os.Mkdir(filepath.Join(dir, "blocks"), 0o700))
	for _, path := range s.files(id, "log/blocks/*.blocks") {
		data, err := os.ReadFile(path)
		if !errors.Is(err, fs.ErrNotExist) { // It may just have been pruned.
			s.must(errors.Join(err, os.WriteFile(filepath.Join(dir, "blocks", filepath.Base(path)), data, 0o600)))
		}
	}

	public, key, _ := ed25519.GenerateKey(nil)
	log, err := consensus.Open(consensus.Config{
		Dir: dir, Chain: "copy", Validators: []ed25519.PublicKey{public}, Key: key, Net: noLinks{}, Fatal: func(error) {},
	})
	s.must(err)
	defer log.Close()
	for height := log.Status().Base; height <= log.Height(); height++ {
		block, err := log.Read(s.ctx, height)
		s.must(err)
		blocks = append(blocks, block)
	}
	return blocks
}

// block returns one of them.
func (s *story) block(id protocol.NodeID, height uint64) consensus.Block {
	blocks := s.blocks(id)
	return blocks[height-blocks[0].Height]
}

// entries returns what is in the longest log of a group.
func (s *story) entries(g protocol.Group) (entries []machine.Entry) {
	var longest []consensus.Block
	for _, id := range members(g) {
		if blocks := s.blocks(id); len(longest) == 0 || len(blocks) > 0 && blocks[len(blocks)-1].Height > longest[len(longest)-1].Height {
			longest = blocks
		}
	}
	for _, block := range longest {
		for _, data := range block.Entries {
			e, err := machine.ParseEntry(data)
			s.must(err)
			entries = append(entries, e)
		}
	}
	return entries
}

// files lists what matches a pattern on a node's disks, in order of process and then of name.
func (s *story) files(id protocol.NodeID, pattern string) (paths []string) {
	for _, p := range s.processes(id) {
		more, err := filepath.Glob(filepath.Join(p.DataDir(), pattern))
		s.must(err)
		paths = append(paths, more...)
	}
	return paths
}

// processes returns a node's own process, and then its workers.
func (s *story) processes(id protocol.NodeID) (all []localnet.Process) {
	for _, name := range s.Local.Processes(id) {
		p, err := s.Local.Process(name)
		s.must(err)
		all = append(all, p)
	}
	return all
}
