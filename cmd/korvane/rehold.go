package main

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// The repeat of a hold undoes no change from another desk. But after a change from this computer, the same line is its user's
// last word. So such a change leaves a file in the hold's note, with the rows that are to be held anew.
// A mandate does the same to a revocation, which heeds that only once it is stale, since until then it may be a retry.

const changedPrefix = "changed-"

// fingerprints names the member's trades briefly.
func (c *caller) fingerprints(identities []protocol.Identity) []uint64 {
	all := make([]uint64, len(identities))
	for i := range identities {
		all[i] = c.fingerprint(identities[i].Append(nil))
	}
	return all
}

func (c *caller) fingerprint(name []byte) uint64 {
	hash := sha256.Sum256(slices.Concat(wire.AppendBytes(nil, c.member), name, c.network.ID[:]))
	return binary.BigEndian.Uint64(hash[:])
}

// tellHolds tells the notes of other, unanswered holds that this order changes some trades.
func (o *order) tellHolds(trades []uint64) (failures error) {
	changed := map[uint64]bool{}
	for _, trade := range trades {
		changed[trade] = true
	}
	notes, _, _ := o.allNotes() // No hold of this user could take over what it cannot read.
	for _, note := range notes {
		hold, err := readNote(note)
		if err != nil || filepath.Base(note) == filepath.Base(o.note) {
			continue
		}
		var rows []int
		for row, trade := range hold.Held {
			if changed[trade] {
				rows = append(rows, row)
			}
		}
		if err := writeChanged(note, rows); !errors.Is(err, fs.ErrNotExist) { // It may just have had its result.
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func writeChanged(note string, rows []int) error {
	if rows == nil {
		return nil
	}
	text, _ := json.Marshal(rows) // Numbers cannot fail.
	path := filepath.Join(note, changedPrefix+rand.Text())
	if err := disk.WriteOutput(path, text); err != nil {
		return err
	}
	return os.Chmod(path, 0o644) // The note's folder decides who may read it.
}

// changedRows returns the rows of a hold that this computer has changed since it was noted, and the files that say so.
func (o *order) changedRows(flag string) (rows map[int]bool, files []string, _ error) {
	if _, named := o.Given[flag]; named || !o.recalled {
		return nil, nil, nil
	}
	entries, err := os.ReadDir(o.note)
	rows = map[int]bool{}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), changedPrefix) {
			continue
		}
		path := filepath.Join(o.note, entry.Name())
		var some []int
		if text, err := os.ReadFile(path); err != nil {
			return nil, nil, err
		} else if err := json.Unmarshal(text, &some); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		files = append(files, path)
		for _, row := range some {
			rows[row] = true
		}
	}
	return rows, files, err
}

// renew gives a note another value for a flag, in place of the files that asked for that.
func (o *order) renew(flag, value string, files []string) error {
	o.MadeUp[flag] = value
	o.updateSpares()
	err := o.write(o.note)
	for _, file := range files {
		if err == nil {
			err = os.Remove(file)
		}
	}
	return errors.Join(err, disk.SyncDir(o.note))
}
