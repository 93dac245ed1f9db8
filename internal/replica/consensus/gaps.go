package consensus

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"korvane.example/korvane/internal/storage/disk"
)

// Damage leaves a gap in the store, and the sound blocks on both sides of it stay. This file has the
// store's part in that, and backfill.go fills the gaps.

// errMissing is about a block that was here and was not pruned.
var errMissing = errors.New("block lost from this disk")

// arrange takes all the segments, oldest first, and strands those before the last gap. It needs the lock.
func (s *store) arrange(all []*segment) {
	all = slices.DeleteFunc(all, func(seg *segment) bool { return seg.next() == seg.first })
	split := 0
	for i := 1; i < len(all); i++ {
		before, seg := all[i-1], all[i]
		if before.next() > seg.first {
			before.endAt(seg.first) // Its last blocks once failed to be read, and have another file since.
		}
		if before.next() < seg.first {
			split = i
		}
	}
	s.stranded = all[:split:split]
	s.segments = all[split:]
	s.noteHeight()
}

// noteHeight needs the lock.
func (s *store) noteHeight() {
	_, height := s.spanLocked()
	s.reached = max(s.reached, height)
	s.short.Store(height < s.reached)
}

// highest returns the last height that the store has had since it was opened.
func (s *store) highest() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reached
}

// hasGap reports whether the block before the base is missing.
func (s *store) hasGap() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	base, _ := s.spanLocked()
	return len(s.segments) > 0 && s.floor < base
}

// writeSegment gives consecutive records a file of their own, which is whole or absent after a crash.
func (s *store) writeSegment(first uint64, records [][]byte) (*segment, error) {
	seg := &segment{first: first, offsets: []int64{0}}
	var data []byte
	for _, record := range records {
		data = seal(data, binary.BigEndian.AppendUint64(nil, seg.next()), record)
		seg.offsets = append(seg.offsets, int64(len(data)))
		seg.prints = append(seg.prints, printIn(record))
	}
	return seg, replaceSynced(s.path(first), data)
}

// prepend puts consecutive blocks in front of the base, if they still end there. It may run beside append.
func (s *store) prepend(blocks fetched) error {
	s.removing.Lock()
	defer s.removing.Unlock()
	s.mu.Lock()
	base, _ := s.spanLocked()
	first := blocks[0].Height
	if len(s.stranded) > 0 {
		first = max(first, s.stranded[len(s.stranded)-1].next())
	}
	s.mu.Unlock()
	if blocks[len(blocks)-1].Height+1 != base {
		return nil
	}
	var records [][]byte
	for _, b := range blocks[first-blocks[0].Height:] {
		records = append(records, b.record)
	}
	seg, err := s.writeSegment(first, records)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arrange(slices.Concat(s.stranded, []*segment{seg}, s.segments))
	s.floor = min(s.floor, first)
	s.announce()
	return nil
}

// excise forgets a damaged block. The sound ones that follow it in its file get files of their own.
// Later blocks stay in memory, which may have their last sound copies.
func (s *store) excise(height uint64) error {
	s.removing.Lock()
	defer s.removing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	damaged := s.holder(height)
	if damaged == nil {
		return nil // It has just been pruned.
	}
	var rescued []*segment
	var sound [][]byte
	for at := damaged.next() - 1; at >= height; at-- {
		if at > height {
			if b, ok := s.remembered(at); ok {
				sound = slices.Insert(sound, 0, b.record)
				continue
			}
			record, err := s.read(damaged, at)
			if err == nil {
				sound = slices.Insert(sound, 0, record)
				continue
			} else if !errors.Is(err, errDamaged) {
				return err
			}
		}
		if len(sound) > 0 {
			seg, err := s.writeSegment(at+1, sound)
			if err != nil {
				return err
			}
			rescued = slices.Insert(rescued, 0, seg)
			sound = nil
		}
	}
	if height == damaged.first {
		if err := s.remove(height); err != nil {
			return err
		}
	}
	wasLast := damaged == s.last()
	all := slices.Concat(s.stranded, s.segments)
	all = slices.Insert(all, slices.Index(all, damaged)+1, rescued...)
	damaged.endAt(height)
	s.arrange(all)
	for len(s.recent) > 0 && s.recent[0].Height <= height {
		s.forgetOldest()
	}
	if !wasLast {
		return nil
	}
	return s.moveTail()
}

// moveTail has appending go on in what is now the last segment. It needs the lock.
func (s *store) moveTail() error {
	if err := s.closeTail(); err != nil || len(s.segments) == 0 {
		return err
	}
	found, err := disk.ReadOrSalvage(s.path(s.last().first), s.log)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	blocks := make([]byte, s.last().end())
	copy(blocks, found) // Whatever is lacking fails its checksum in its turn.
	if err := s.renewTail(blocks); err != nil {
		return err
	}
	return s.openTail()
}
