package replica

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"korvane.example/korvane/internal/storage/disk"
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

func (f *Fetcher) pairingPaths() (data, archive string) {
	return filepath.Join(f.Config.DataDir, pairingFile), filepath.Join(f.coldStorage.dir, pairingFile)
}

// readToken returns the data folder's token, if it has one, and whether the archive folder has it too. It needs f.pairing.
func (f *Fetcher) readToken() (token []byte, paired bool, _ error) {
	data, archive := f.pairingPaths()
	token, err := readSealed(data, f.Log)
	if token == nil {
		return nil, false, err
	}
	known, err := readSealed(archive, f.Log)
	for other := range slices.Chunk(known, tokenSize) {
		paired = paired || bytes.Equal(other, token)
	}
	return token, paired, err
}

// isPaired reports whether the archive folder's lists count.
func (f *Fetcher) isPaired() bool {
	f.pairing.Lock()
	defer f.pairing.Unlock()
	_, paired, _ := f.readToken() // A folder whose token cannot be read is not paired.
	return paired
}

// pair comes before a list is saved in the archive folder.
func (f *Fetcher) pair() error {
	f.pairing.Lock()
	defer f.pairing.Unlock()
	_, err := f.pairLocked()
	return err
}

// pairLocked gives the archive folder the data folder's token, if it lacks that, and first removes its lists.
func (f *Fetcher) pairLocked() (token []byte, _ error) {
	token, paired, err := f.readToken()
	if paired || err != nil {
		return token, err
	}
	data, archive := f.pairingPaths()
	if token == nil {
		token = newToken()
		if err := writeSealed(data, token); err != nil {
			return nil, err
		}
	}
	if err := removeLists(f.coldStorage.dir); err != nil {
		return nil, err
	}
	return token, writeSealed(archive, token)
}

// unpairOthers comes after a file's blobs have reached the archive folder, and before the file is removed.
// That folder gets the next token beside the present one, so it stays paired through a crash at any point.
func (f *Fetcher) unpairOthers() error {
	f.pairing.Lock()
	defer f.pairing.Unlock()
	token, err := f.pairLocked()
	if err != nil {
		return err
	}
	data, archive := f.pairingPaths()
	next := newToken()
	if err := writeSealed(archive, slices.Concat(token, next)); err != nil {
		return err
	}
	return writeSealed(data, next)
}

func newToken() []byte {
	token := make([]byte, tokenSize)
	rand.Read(token)
	return token
}

func removeLists(dir string) error {
	if err := disk.MkdirAll(dir); err != nil {
		return err
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if strings.HasSuffix(file.Name(), daysSuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, file.Name())))
		}
	}
	return errors.Join(err, disk.SyncDir(dir))
}
