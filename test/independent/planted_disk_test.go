//go:build long

package main

import "korvane.example/korvane/internal/lab/sim/plant"

const storeFile = "internal/replica/consensus/store.go"

// oldDiskBugs are the old bugs of storage.
var oldDiskBugs = []oldBug{
	{name: "disk-1", fault: "syncs fail, and later", edits: []plant.Edit{
		{storeFile, "\treturn replaceSynced(s.path(s.last().first), slices.Concat(blocks, zeros[min(len(blocks), segmentSize):]))", `
	f, err := vfs.OpenFile(s.path(s.last().first), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(writeSynced(f, zeros[min(len(blocks), segmentSize):], int64(len(blocks))), f.Close())`},
	}},
	{name: "disk-3", fault: "refuse one kind of file", edits: []plant.Edit{
		{storeFile, "err = s.createSpare() // That failure may be hours old.", ""},
	}},
	{name: "disk-sound-blocks-dropped", fault: "one rotten block", edits: []plant.Edit{
		{"internal/replica/consensus/rescue.go", "soundStretches(data[seg.end():], ", "soundStretches(nil, "},
	}},
	{name: "disk-full-merge-called-damage", fault: "refuse one kind of file", edits: []plant.Edit{
		{"internal/storage/index/index.go", "go x.mergeFailed(x.fail(err))", "go x.mergeFailed(errors.Join(ErrDamaged, x.fail(err)))"},
	}},
	{name: "log-8", fault: "disks rot", edits: []plant.Edit{
		{"internal/replica/consensus/wal.go", "disk.ReadOrSalvage(w.path, e.log.cfg.Log)", "vfs.ReadFile(w.path)"},
		{"internal/replica/consensus/signer.go", "disk.ReadOrSalvage(path, log)", "disk.Insist(func() ([]byte, error) { return vfs.ReadFile(path) })"},
	}},
}
