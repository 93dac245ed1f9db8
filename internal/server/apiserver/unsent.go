package apiserver

import (
	"net/http"
	"sync"
)

const (
	// allUnsentBytes is how much all members' responses may come to that are made and not yet sent, before any is dropped.
	allUnsentBytes = 64 << 20
	// A member that has less than assuredBytes of them may have one more, of any length, whatever others have.
	assuredBytes = 256 << 10
)

// unsent bounds the memory of responses that their members have yet to read.
//
// A node cannot tell a slow reader from one that never reads, so no response is ever dropped to make room for another.
// When there are too many, a member that has its part already loses those that are made for it next.
type unsent struct {
	mu       sync.Mutex
	bytes    int
	byMember map[string]int
}

func newUnsent() *unsent { return &unsent{byMember: map[string]int{}} }

// take reports whether a response may be kept until it is sent.
func (u *unsent) take(member string, bytes int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes+bytes > allUnsentBytes && u.byMember[member] >= assuredBytes {
		return false
	}
	u.bytes += bytes
	u.byMember[member] += bytes
	return true
}

func (u *unsent) give(member string, bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes -= bytes
	u.byMember[member] -= bytes // There are only so many members.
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
		if !u.take(h.visit.member, len(h.body)) {
			panic(http.ErrAbortHandler)
		}
		defer u.give(h.visit.member, len(h.body))
		_, _ = h.ResponseWriter.Write(h.body) // This fails only if the caller has gone, as does the next.
	}
	if h.flushed {
		_ = http.NewResponseController(h.ResponseWriter).Flush()
	}
}
