package authority

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// maxUnsearched is far more attempts than a restart ever makes again.
const maxUnsearched = 1 << 14

// A searchRecord makes an authority net an attempt after a restart as it did before. Netting does without the search for
// value if that panics twice. A faulty host may do so in one life and not in the next, and must not sign both proposals.
type searchRecord struct {
	path string
	log  *slog.Logger
	// last is the latest attempt that needed the search, and unsearched has those that did without it.
	last       council.AttemptID
	unsearched []council.AttemptID
	// searching says that the last attempt needed the search. ready is then the next one's record, as it is if the search goes well.
	searching bool
	ready     *disk.Prepared
}

func openSearchRecord(path string, log *slog.Logger) (*searchRecord, error) {
	s := &searchRecord{path: path, log: log}
	attempts, err := readChecked(path, log, func(r *wire.Reader) []council.AttemptID { return wire.List(r, 2, readAttemptID) })
	if len(attempts) == 0 { // Like any loss of data, damage to it counts against the fault budget.
		return s, err
	}
	s.last = attempts[0]
	s.unsearched = attempts[1:]
	return s, nil
}

func readAttemptID(r *wire.Reader) council.AttemptID {
	return council.AttemptID{
		Cycle:   r.Uint(),
		Attempt: r.Uint32(),
	}
}

// run runs a job. Its proposal may be signed only if there is no error.
func (s *searchRecord) run(job *council.Job, tally *council.Tally) error {
	attempt, nets := job.Attempt()
	if !nets {
		job.Run(tally)
		return nil
	}
	if slices.Contains(s.unsearched, attempt) {
		job.SkipSearch()
	}
	return s.record(attempt, func() council.Search {
		job.Run(tally)
		s.log.Debug("netted", "kind", protocol.Cut.String(), "stream", 0, "number", attempt.Cycle) // for bench/trace.py
		return job.Search()
	})
}

// record nets an attempt, and notes how the search fared. The lock waits for that, so the first of the two syncs is done while it nets.
func (s *searchRecord) record(attempt council.AttemptID, net func() council.Search) (err error) {
	var preparing sync.WaitGroup
	if s.searching {
		s.ready = new(disk.Prepared)
		preparing.Go(func() { *s.ready, err = disk.Prepare(s.path, s.encode(attempt)) })
	}
	search := net()
	preparing.Wait()
	if err == nil {
		err = s.note(attempt, search)
	}
	if err == nil && s.ready != nil {
		err = s.ready.Discard()
	}
	s.ready = nil
	s.searching = s.last == attempt
	return err
}

func (s *searchRecord) encode(last council.AttemptID) []byte {
	body := wire.AppendList(nil, append([]council.AttemptID{last}, s.unsearched...), func(a council.AttemptID, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(b, a.Cycle), a.Attempt)
	})
	return withChecksum(body)
}

func (s *searchRecord) note(attempt council.AttemptID, search council.Search) error {
	if search.Panic != "" {
		s.log.Error("the search for value panicked", "cycle", attempt.Cycle, "attempt", attempt.Attempt, "given_up", search.GivenUp, "panic", search.Panic)
	}
	isNew := attempt.Cycle > s.last.Cycle || attempt.Cycle == s.last.Cycle && attempt.Attempt > s.last.Attempt
	if !isNew && search.GivenUp && !slices.Contains(s.unsearched, attempt) {
		return fmt.Errorf("the search for value panics at attempt %d of cycle %d, whose proposal this node may have signed before: test this host's memory, or give it an empty data folder",
			attempt.Attempt, attempt.Cycle)
	}
	if !isNew || !search.Needed {
		return nil
	}
	s.last = attempt
	if search.GivenUp {
		s.unsearched = append(s.unsearched[max(0, len(s.unsearched)-maxUnsearched):], attempt)
	}
	ready := s.ready
	s.ready = nil
	if ready != nil && !search.GivenUp {
		return ready.Install()
	}
	return disk.WriteFile(s.path, s.encode(attempt)) // This takes the place of whatever was prepared.
}
