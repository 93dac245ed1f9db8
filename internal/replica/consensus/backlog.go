package consensus

import "cmp"

// maxBacklog is the default of Config.MaxBacklog.
const maxBacklog = 512 << 20

// Applied says how far all the readers in this process have come. A node whose blocks beyond that pass
// Config.MaxBacklog neither votes nor fetches more, so a reader that is stuck cannot fill the disk. It discards
// nothing, and goes on as soon as the readers do.
func (l *Log) Applied(height uint64) {
	limit := cmp.Or(l.cfg.MaxBacklog, maxBacklog)
	if l.full.Load() {
		limit -= limit / 8 // It does not start and stop with each block.
	}
	full := l.store.bytesAfter(height) > limit
	if l.full.Swap(full) == full {
		return
	}
	if full {
		l.cfg.Log.Error("a state machine is so far behind that the log takes no more blocks until it moves on", "applied", height, "height", l.Height())
	}
	signal(l.nudge)
}

// bytesAfter returns the length of the files that hold only blocks after a height.
func (s *store) bytesAfter(height uint64) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if seg.first > height {
			bytes += seg.end()
		}
	}
	return bytes
}
