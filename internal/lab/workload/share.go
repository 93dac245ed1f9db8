package workload

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
)

// MaxShares is the most shares into which a workload can be divided.
const MaxShares = 1024

// A Share says which part of a divided workload a folder holds. The zero value stands for an undivided workload.
//
// A workload that is too large for one host is divided into shares, each of which is a workload folder of its own.
// The whole workload is their sum: it has the trades and the events of them all, and each account opens with the
// total of its opening balances in them all. The trade id decides which share has a row, so all the rows of one
// identity are in the same share.
type Share struct {
	Number int `json:"number"` // From 0.
	Count  int `json:"count"`
}

// Divided reports whether the workload has other shares than this one.
func (s Share) Divided() bool { return s.Count > 1 }

// Check says why there can be no such share.
func (s Share) Check() error {
	if s.Count < 0 || s.Count > MaxShares {
		return fmt.Errorf("a workload has at most %d shares, not %d", MaxShares, s.Count)
	}
	if s.Number < 0 || s.Number >= max(s.Count, 1) {
		return fmt.Errorf("there is no share %d among %d, as they are numbered from 0", s.Number, max(s.Count, 1))
	}
	return nil
}

// ShareOf returns which of so many shares has the rows with this trade id.
func ShareOf(tradeID []byte, count int) int { return int(crc32.ChecksumIEEE(tradeID) % uint32(count)) }

// ShareFolder returns where a folder with all the shares of a workload, or of a record, keeps one of them.
func ShareFolder(dir string, number int) string {
	return filepath.Join(dir, fmt.Sprint("share-", number))
}

// CountShares returns how many shares a folder holds in folders of their own. That is 0 if it is itself a workload.
func CountShares(dir string) (int, error) {
	if _, err := os.Stat(filepath.Join(dir, specFile)); !errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	spec, err := loadSpec(filepath.Join(ShareFolder(dir, 0), specFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return spec.Share.Count, err
}
