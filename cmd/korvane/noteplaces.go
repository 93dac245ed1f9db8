package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"korvane.example/korvane/internal/storage/disk"
)

// A note lies beside the genesis, where a desk's other logins find it. The user's own state has a link to it, for a repeat with a copy of the genesis.

// placesOfNotes names a folder beside the genesis, which may be a link or read-only, and those in the user's own state.
func placesOfNotes(genesis string) (places []string) {
	if info, err := os.Lstat(genesis); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		if file, err := filepath.EvalSymlinks(genesis); err == nil {
			places = append(places, filepath.Join(filepath.Dir(file), notesFolder))
		}
	}
	return slices.Concat(places, []string{filepath.Join(filepath.Dir(genesis), notesFolder)}, usersPlaces())
}

func usersPlaces() (places []string) {
	if state := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(state) {
		places = append(places, filepath.Join(state, "korvane", notesFolder))
	}
	if home, err := os.UserHomeDir(); err == nil {
		places = append(places, filepath.Join(home, ".local", "state", "korvane", notesFolder))
	}
	return places
}

// allNotes returns each note's own path, once. Unseen is the error of a place that is closed to this user, and err any other.
func (o *order) allNotes() (notes []string, unseen, err error) {
	listed := map[string]bool{}
	for _, place := range o.places {
		entries, fault := os.ReadDir(place)
		if errors.Is(fault, fs.ErrPermission) {
			unseen = fault
		} else if fault != nil && !errors.Is(fault, fs.ErrNotExist) && !errors.Is(fault, syscall.ENOTDIR) {
			err = fault
		}
		for _, entry := range entries {
			note := filepath.Join(place, entry.Name())
			if target, notALink := os.Readlink(note); notALink == nil {
				note = target
			}
			if !listed[entry.Name()] {
				listed[entry.Name()] = true
				notes = append(notes, note)
			}
		}
	}
	return notes, unseen, err
}

// link gives the user's state a link to the order's note. Without one, the note is still found beside its genesis.
func (o *order) link() {
	note, err := filepath.Abs(o.note)
	home, _ := os.UserHomeDir()
	_, homeless := os.Stat(home) // A service's user may have a home that does not exist, and is not to be made for this.
	for _, place := range usersPlaces() {
		if err != nil || place == filepath.Dir(note) || homeless != nil && home != "" && strings.HasPrefix(place, home) {
			return
		}
		if disk.MkdirAll(place) == nil && os.Symlink(note, filepath.Join(place, filepath.Base(note))) == nil && disk.SyncDir(place) == nil {
			return
		}
	}
}

// unlink follows the note's removal. A link that stays leads nowhere, and is passed over.
func (o *order) unlink() {
	for _, place := range usersPlaces() {
		_ = os.Remove(filepath.Join(place, filepath.Base(o.note)))
	}
}
