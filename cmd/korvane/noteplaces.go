package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"korvane.example/korvane/internal/storage/disk"
)

// A note lies beside the genesis, where a desk's other logins find it. The user's own state has a link to it, for a repeat with a copy of the genesis.
// It also has a spare, which counts only once the note's whole folder has moved or gone.

const (
	sparesFolder = "unanswered-spares"
	// A folder of notes has an empty file with a random name, which tells it from a later one with the same path. A spare's placeFile has that name,
	// and the folder's inode, which tells it from a copy.
	tokenPrefix = ".folder-"
	placeFile   = "place"
)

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
				note = follow(place, target)
			}
			if !listed[entry.Name()] && !strings.HasPrefix(entry.Name(), tokenPrefix) {
				listed[entry.Name()] = true
				notes = append(notes, note)
			}
		}
	}
	return notes, unseen, err
}

func spareOf(usersPlace, note string) string {
	return filepath.Join(filepath.Dir(usersPlace), sparesFolder, filepath.Base(note))
}

// tokenOf returns the name of a folder's token, which it makes if there is none.
func tokenOf(place string) (string, error) {
	entries, err := os.ReadDir(place)
	if err != nil {
		return "", err
	}
	if i := slices.IndexFunc(entries, func(e fs.DirEntry) bool { return strings.HasPrefix(e.Name(), tokenPrefix) }); i >= 0 {
		return entries[i].Name(), nil
	}
	token := tokenPrefix + rand.Text()
	return token, errors.Join(os.WriteFile(filepath.Join(place, token), nil, 0o600), disk.SyncDir(place))
}

// identityWith is empty unless a folder has that token.
func identityWith(place, token string) string {
	info, err := os.Stat(place)
	if _, missing := os.Stat(filepath.Join(place, token)); err != nil || missing != nil {
		return ""
	}
	return fmt.Sprintf("%s %d", token, info.Sys().(*syscall.Stat_t).Ino)
}

func isSpare(note string) bool { return filepath.Base(filepath.Dir(note)) == sparesFolder }

// follow returns the note that a link names, or its spare. One that is missing from its own folder has had its result, or was given up.
func follow(usersPlace, note string) string {
	spare := spareOf(usersPlace, note)
	identity, err := os.ReadFile(filepath.Join(spare, placeFile))
	if _, missing := os.Stat(note); err != nil || !errors.Is(missing, fs.ErrNotExist) {
		return note
	}
	if token, _, _ := strings.Cut(string(identity), " "); identityWith(filepath.Dir(note), token) != string(identity) {
		return spare
	}
	_ = os.RemoveAll(spare) // A later move must not bring it back.
	return note
}

func (o *order) saveSpare(spare string) error {
	token, err := tokenOf(filepath.Dir(o.note))
	if err != nil {
		return err
	}
	if err := disk.MkdirAll(filepath.Join(spare, firstRun)); err != nil {
		return err
	}
	return errors.Join(o.write(spare), disk.WriteFile(filepath.Join(spare, placeFile), []byte(identityWith(filepath.Dir(o.note), token))))
}

// updateSpares follows a change of the note.
func (o *order) updateSpares() {
	for _, place := range usersPlaces() {
		_ = o.write(spareOf(place, o.note)) // It fails where there is none.
	}
}

// link gives the user's state a link to the order's note. Without one, the note is still found beside its genesis.
func (o *order) link() {
	note, err := filepath.Abs(o.note)
	resolved, unresolved := filepath.EvalSymlinks(note)
	home, _ := os.UserHomeDir()
	_, homeless := os.Stat(home) // A service's user may have a home that does not exist, and is not to be made for this.
	for _, place := range usersPlaces() {
		if err != nil || unresolved != nil || place == filepath.Dir(note) || homeless != nil && home != "" && strings.HasPrefix(place, home) {
			return
		}
		if disk.MkdirAll(place) == nil && os.Symlink(resolved, filepath.Join(place, filepath.Base(note))) == nil && disk.SyncDir(place) == nil {
			_ = o.saveSpare(spareOf(place, note)) // The link does without one.
			return
		}
	}
}

// unlink precedes the note's removal. A link that stays leads nowhere, and is passed over.
func (o *order) unlink() {
	for _, place := range usersPlaces() {
		_ = os.Remove(filepath.Join(place, filepath.Base(o.note)))
		_ = os.RemoveAll(spareOf(place, o.note))
	}
}
