package consensus

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

const sealSize = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// seal appends a record to dst: a checksum, the length, and the fields in order.
func seal(dst []byte, fields ...[]byte) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, sealSize)...)
	for _, field := range fields {
		dst = append(dst, field...)
	}
	record := dst[start:]
	binary.BigEndian.PutUint32(record[4:], uint32(len(record)-sealSize))
	binary.BigEndian.PutUint32(record, crc32.Checksum(record[4:], castagnoli))
	return dst
}

// unseal returns the contents of the record at the start of b, if it is whole.
func unseal(b []byte) (contents []byte, ok bool) {
	if len(b) < sealSize {
		return nil, false
	}
	end := sealSize + int64(binary.BigEndian.Uint32(b[4:]))
	if end > int64(len(b)) || crc32.Checksum(b[4:end], castagnoli) != binary.BigEndian.Uint32(b) {
		return nil, false
	}
	return b[sealSize:end], true
}

// syncData is replaced only by the test that simulates power cuts.
var syncData = vfs.SyncData

func writeSynced(f vfs.File, data []byte, offset int64) error {
	if f == nil {
		return fs.ErrClosed // Opening it has failed.
	}
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return syncData(f)
}

// replaceSynced puts a new file in the place of any old one. Its name never stands for contents that are not on the disk.
func replaceSynced(path string, data []byte) error {
	if err := createSynced(path+"-new", data); err != nil {
		return err
	}
	if err := vfs.Rename(path+"-new", path); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}

func createSynced(path string, data []byte) error {
	f, err := vfs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(writeSynced(f, data, 0), f.Close())
}
