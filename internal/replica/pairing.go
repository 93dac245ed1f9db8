package replica

import (
	"bytes"
	"crypto/rand"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// An archive folder's lists of days count on blobs that were in the data folder when the lists were saved. A move makes them false of every folder but
// the one that it wrote to: of a mount point that the storage was hiding, for example, or of a backup. So the data folder has a random token, which
// changes whenever a file leaves it, and only the lists of an archive folder that has that token count. Such a folder is paired.
const (
	pairingFile = "pairing"
	tokenSize   = 16
	// daysSuffix ends the name of each state machine's list in the archive folder.
	daysSuffix = ".days"
)

func (f *Fetcher) tokenPath() string { return filepath.Join(f.Config.DataDir, pairingFile) }

// readToken returns the data folder's token, if it has one, and whether an archive folder has it too. It needs f.pairing.
func (f *Fetcher) readToken(archive vfs.Root) (token []byte, paired bool, _ error) {
	token, err := readSealed(f.tokenPath(), f.Log)
	if token == nil {
		return nil, false, err
	}
	known, err := readSealedIn(archive, pairingFile)
	if len(token) != tokenSize || len(known)%tokenSize != 0 {
		err = disk.UnknownFormat(f.tokenPath() + ", or its like in " + archive.Name() + ",")
		f.Fatal(err)
		return nil, false, err
	}
	for other := range slices.Chunk(known, tokenSize) {
		paired = paired || bytes.Equal(other, token)
	}
	return token, paired, err
}

// isPaired reports whether an archive folder's lists count.
func (f *Fetcher) isPaired(archive vfs.Root) bool {
	f.pairing.Lock()
	defer f.pairing.Unlock()
	_, paired, _ := f.readToken(archive) // A folder whose token cannot be read is not paired.
	return paired
}

// saveList pairs an archive folder, and gives it a list that was made after so many departures. It fails with errReplaced if another
// folder has been open since, for that one may have taken a move. No move can end while it holds the lock.
func (f *Fetcher) saveList(archive vfs.Root, departures uint64, name string, list []byte) error {
	identity, err := archive.Stat(".")
	if err != nil {
		return err
	}
	f.pairing.Lock()
	defer f.pairing.Unlock()
	if f.coldStorage.hasOpenedAnother(identity, departures) {
		return errReplaced
	}
	if _, err := f.pairLocked(archive); err != nil {
		return err
	}
	return disk.WriteFileIn(archive, name+daysSuffix, seal(list))
}

// pairLocked gives an archive folder the data folder's token, if it lacks that, and first removes its lists.
func (f *Fetcher) pairLocked(archive vfs.Root) (token []byte, _ error) {
	token, paired, err := f.readToken(archive)
	if paired || err != nil {
		return token, err
	}
	if token == nil {
		token = newToken()
		if err := writeSealed(f.tokenPath(), token); err != nil {
			return nil, err
		}
	}
	if err := removeLists(archive); err != nil {
		return nil, err
	}
	return token, disk.WriteFileIn(archive, pairingFile, seal(token))
}

// unpairOthers comes after a file's blobs have reached the archive folder, and before the file is removed. It fails unless the folder that is there has them.
// That folder gets the next token beside the present one, so it stays paired through a crash at any point.
func (f *Fetcher) unpairOthers(moved [][]byte) error {
	f.pairing.Lock()
	defer f.pairing.Unlock()
	archive, err := f.coldStorage.holderOf(moved)
	if err != nil {
		return err
	}
	defer archive.Close()
	token, err := f.pairLocked(archive)
	if err != nil {
		return err
	}
	next := newToken()
	if err := disk.WriteFileIn(archive, pairingFile, seal(slices.Concat(token, next))); err != nil {
		return err
	}
	return writeSealed(f.tokenPath(), next)
}

func newToken() []byte {
	token := make([]byte, tokenSize)
	rand.Read(token)
	return token
}

func removeLists(archive vfs.Root) error {
	files, err := archive.ReadDir(".")
	for _, file := range files {
		if strings.HasSuffix(file.Name(), daysSuffix) {
			err = errors.Join(err, archive.Remove(file.Name()))
		}
	}
	return errors.Join(err, disk.SyncRoot(archive))
}
