package archive

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"korvane.example/korvane/internal/storage/index"
	"korvane.example/korvane/internal/storage/vfs"
)

const (
	// indexBytes is how many bytes of volumes are indexed in one go.
	indexBytes = 64 << 20
	// The folders of the indexes: one of lasting records, and one for each day's serial ones.
	lastingName = "index"
	dayFormat   = "day-%08d"
)

// A view is how to find what has left memory. It never changes.
type view struct {
	days     []indexedDay // newest first
	archived *archived
}

type indexedDay struct {
	ranges ranges
	index  *index.Index
}

func (a *Archive) dayDir(date uint32) string {
	return filepath.Join(a.dir, fmt.Sprintf(dayFormat, date))
}

func (a *Archive) openIndexes() (err error) {
	if err := vfs.RemoveAll(filepath.Join(a.dir, overflowName)); err != nil {
		return err
	}
	a.lasting, err = index.Open(filepath.Join(a.dir, lastingName), a.fatal)
	if err != nil {
		return err
	}
	folders, err := vfs.ReadDir(a.dir)
	for _, folder := range folders {
		var date uint32
		if _, notADay := fmt.Sscanf(folder.Name(), dayFormat, &date); notADay == nil && err == nil {
			_, err = a.dayIndex(date)
		}
	}
	return err
}

func (a *Archive) dayIndex(date uint32) (*index.Index, error) {
	if a.days[date] == nil {
		x, err := index.Open(a.dayDir(date), a.fatal)
		if err != nil {
			return nil, err
		}
		a.days[date] = x
	}
	return a.days[date], nil
}

// usable returns how many of so many volumes an index already has. One that has more is of no use.
func usable(x *index.Index, volumes int) int {
	if x == nil || x.Count() > volumes {
		return 0
	}
	return x.Count()
}

// Lacks returns the volumes that Load would have to read: the lasting ones, and the serial
// ones of each day that is not archived. It must not run beside Load.
func (a *Archive) Lacks(c Contents, fetch Fetch) (lasting []Hash, serial map[uint32][]Hash, _ error) {
	days, total := c.Days(), 0
	for _, s := range days {
		total += s.lasting
	}
	skip, serial := usable(a.lasting, total), map[uint32][]Hash{}
	for _, s := range days {
		hasLasting, hasSerial := min(skip, s.lasting), s.serial
		skip -= hasLasting
		if s.Date >= c.From {
			hasSerial = usable(a.days[s.Date], s.serial)
		}
		if hasLasting == s.lasting && hasSerial == s.serial {
			continue
		}
		day, err := c.Day(s, fetch)
		if err != nil {
			return nil, nil, err
		}
		lasting = append(lasting, day.Lasting[hasLasting:]...)
		serial[s.Date] = day.SerialHashes()[hasSerial:]
	}
	return lasting, serial, nil
}

// Load makes the indexes hold exactly these contents, durably, and removes those of archived days. If
// it removed any, it returns when the last of them was last added to. It gets what it needs with fetch.
// Get goes on to use recall, to read archived records.
func (a *Archive) Load(c Contents, fetch, recall Fetch) (archivedAt time.Time, _ error) {
	lasting, serial, err := a.Lacks(c, fetch)
	if err != nil {
		return archivedAt, err
	}
	next := view{archived: &archived{fetch: fetch, recall: recall, recent: &a.recent}}
	total := 0
	unwanted := maps.Clone(a.days)
	for _, s := range c.Days() {
		total += s.lasting
		if s.Date < c.From {
			next.archived.add(s)
		} else if s.serial > 0 {
			x, err := a.dayIndex(s.Date)
			if err == nil {
				err = fill(x, s.serial, serial[s.Date], fetch)
			}
			if err != nil {
				return archivedAt, fmt.Errorf("archive: day %d: %w", s.Date, err)
			}
			next.days = slices.Insert(next.days, 0, indexedDay{ranges: s.ranges, index: x})
			delete(unwanted, s.Date)
		}
	}
	if err := fill(a.lasting, total, lasting, fetch); err != nil {
		return archivedAt, fmt.Errorf("archive: %w", err)
	}
	// New keys are asked about in the newest day's index, and seldom in any other.
	for i, day := range next.days {
		if i == 0 && a.screens.Load() {
			day.index.KeepSieve()
		} else {
			day.index.DropSieve()
		}
	}
	a.viewing.Lock()
	a.view = next
	a.viewing.Unlock()

	for date, x := range unwanted {
		if info, err := vfs.Stat(a.dayDir(date)); err == nil && date < c.From && info.ModTime().After(archivedAt) {
			archivedAt = info.ModTime()
		}
		delete(a.days, date)
		// Reset comes first, because it cannot be left half done.
		if err := errors.Join(x.Reset(), x.Close(), vfs.RemoveAll(a.dayDir(date))); err != nil {
			return archivedAt, err
		}
	}
	return archivedAt, nil
}

// Spill indexes sealed records and releases them, and keeps no volume. It is for an archive
// without Series that is thrown away afterwards, and is never loaded.
func (a *Archive) Spill(s *Sealed) error {
	volumes, _ := s.Volumes()
	for volume := range volumes {
		_, records, _ := split(volume)
		if err := a.lasting.Add(a.lasting.Count(), a.lasting.Count()+1, records); err != nil {
			return err
		}
	}
	if err := s.Err(); err != nil {
		return err
	}
	a.Release(s)
	return nil
}

// fill brings an index up to so many volumes, of which it lacks these last ones.
func fill(x *index.Index, total int, lacking []Hash, fetch Fetch) error {
	if x.Count() > total {
		if err := x.Reset(); err != nil {
			return err
		}
	}
	var batches [][]byte
	size := 0
	for i, hash := range lacking {
		records, err := fetchRecords(hash, fetch)
		if err != nil {
			return err
		}
		batches = append(batches, records)
		size += len(records)
		if size >= indexBytes || i == len(lacking)-1 {
			if err := x.Add(x.Count(), x.Count()+len(batches), batches...); err != nil {
				return err
			}
			batches = nil
			size = 0
		}
	}
	return nil
}

func fetchRecords(hash Hash, fetch Fetch) ([]byte, error) {
	volume, err := fetch(hash)
	if err != nil {
		return nil, err
	}
	_, records, err := split(volume)
	if err != nil {
		return nil, fmt.Errorf("volume %x: %w", hash, err)
	}
	return records, nil
}
