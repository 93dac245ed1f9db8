package apiserver

import (
	"net/http"
	"sync"
	"time"
)

const (
	// allUnsentBytes is how much all members' responses may come to that are made and not yet sent, before any is dropped.
	allUnsentBytes = 64 << 20
	// A member that has less than assuredBytes of them may have one more, of any length, whatever others have.
	assuredBytes = 256 << 10
	// mostUnsentBytes bounds them all, however many members there are.
	mostUnsentBytes = 512 << 20
	// A member may pause for as long as it likes within an equal part of pausedBytes. The rest is for long responses that are being read.
	pausedBytes = mostUnsentBytes / 4 * 3
	// A response has stalled if its member has not taken a piece of it for stalledAfter.
	pieceBytes, stalledAfter = 64 << 10, time.Second
)

// unsent bounds the memory of responses that their members have yet to read.
//
// When there are many, a member that has its part already loses those that are made for it next. Only a large league can fill
// the memory even so. Among members with more than their part of pausedBytes, the response that has stalled for longest
// then goes, or if all are being read, one of the member that has the most. It goes to the [shelf] if it can, and is otherwise dropped.
type unsent struct {
	mu        sync.Mutex
	bytes     int
	byMember  map[string]int
	responses map[*unsentResponse]struct{}
	shelf     shelf
}

type unsentResponse struct {
	member string
	bytes  int
	body   *responseBody
	// evict breaks its stream, and moved is when it was made or last read from.
	evict func()
	moved time.Time
}

func newUnsent(scratchDir string) *unsent {
	return &unsent{byMember: map[string]int{}, responses: map[*unsentResponse]struct{}{}, shelf: newShelf(scratchDir)}
}

// take reports whether a response may be kept until it is sent. Either way it must be given back.
func (u *unsent) take(r *unsentResponse) bool {
	kept, leaving := u.makeRoom(r)
	for _, loser := range leaving {
		err := loser.body.shelve(&u.shelf)
		u.mu.Lock()
		u.shelf.writing -= loser.bytes
		if err != nil && u.shelf.holds[loser.member] == loser {
			loser.evict()
		}
		u.mu.Unlock()
	}
	return kept
}

// makeRoom counts a response if it may be kept, and returns those that are to go to the shelf for it.
func (u *unsent) makeRoom(r *unsentResponse) (kept bool, leaving []*unsentResponse) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes+r.bytes > allUnsentBytes && u.byMember[r.member] >= u.partOf(allUnsentBytes) {
		return false, nil
	}
	r.moved = time.Now()
	u.responses[r] = struct{}{}
	u.bytes += r.bytes
	u.byMember[r.member] += r.bytes
	for u.bytes > mostUnsentBytes {
		loser := u.loser(r)
		u.remove(loser)
		switch {
		case u.shelf.admit(loser):
			leaving = append(leaving, loser)
		case loser == r:
			return false, leaving
		default:
			loser.evict() // Its handler has not returned, because that needs the lock.
		}
	}
	return true, leaving
}

// partOf divides so many bytes equally among the members that have anything unread. No part is less than assuredBytes.
func (u *unsent) partOf(bytes int) int { return max(assuredBytes, bytes/max(1, len(u.byMember))) }

// loser returns the response that goes when the newest has overfilled the memory.
func (u *unsent) loser(newest *unsentResponse) *unsentResponse {
	stalest := newest
	greediest := newest
	most, part := u.byMember[newest.member], u.partOf(pausedBytes)
	for r := range u.responses {
		if r.moved.Before(stalest.moved) && u.byMember[r.member] > part {
			stalest = r
		}
		if has := u.byMember[r.member]; has > most {
			greediest = r
			most = has
		}
	}
	if newest.moved.Sub(stalest.moved) >= stalledAfter {
		return stalest
	}
	return greediest
}

func (u *unsent) remove(r *unsentResponse) {
	if _, kept := u.responses[r]; kept {
		delete(u.responses, r)
		u.bytes -= r.bytes
		u.byMember[r.member] -= r.bytes
		if u.byMember[r.member] == 0 {
			delete(u.byMember, r.member)
		}
	}
}

func (u *unsent) move(r *unsentResponse) {
	u.mu.Lock()
	defer u.mu.Unlock()
	r.moved = time.Now()
}

func (u *unsent) give(r *unsentResponse) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.remove(r)
	u.shelf.forget(r)
}

// A heldResponse keeps the body of a member's response until its handler has returned. All that the call has
// decoded and built can then be freed, so a response that is never read costs only its own bytes.
type heldResponse struct {
	http.ResponseWriter
	visit          *visit
	body           []byte
	begun, flushed bool
}

func (h *heldResponse) WriteHeader(status int) {
	h.begun = true
	h.ResponseWriter.WriteHeader(status)
}

func (h *heldResponse) Write(data []byte) (int, error) {
	if !h.visit.known {
		return h.ResponseWriter.Write(data)
	}
	if !h.begun {
		h.WriteHeader(http.StatusOK) // Whatever is set after this is a trailer.
	}
	h.body = append(h.body, data...)
	return len(data), nil
}

// Flush implements http.Flusher.
func (h *heldResponse) Flush() { h.flushed = true }

// Unwrap is for http.ResponseController.
func (h *heldResponse) Unwrap() http.ResponseWriter { return h.ResponseWriter }

// send writes the body, or breaks the stream if it may not be kept.
func (h *heldResponse) send(u *unsent) {
	if len(h.body) > 0 {
		body := &responseBody{size: len(h.body), data: h.body}
		h.body = nil
		defer body.close()
		r := &unsentResponse{member: h.visit.member, bytes: body.size, body: body, evict: h.visit.evict}
		h.visit.call.Answers(body.size)
		defer u.give(r)
		if !u.take(r) {
			panic(http.ErrAbortHandler)
		}
		var piece []byte
		for offset := 0; offset < body.size; offset += pieceBytes {
			var err error
			piece, err = body.piece(piece, offset)
			if err != nil {
				panic(http.ErrAbortHandler)
			}
			if _, err := h.ResponseWriter.Write(piece); err != nil {
				return // The caller has gone, or was evicted.
			}
			u.move(r)
		}
	}
	if h.flushed {
		_ = http.NewResponseController(h.ResponseWriter).Flush() // It fails only if the caller has gone.
	}
}
