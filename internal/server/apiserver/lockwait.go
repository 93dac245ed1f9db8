package apiserver

import (
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// maxLockWait is how long a call stays open for rows that wait for a cycle's lock. That is longer than most locks last.
// A lock can also last as long as a partition, and such calls must not keep their room for that long.
const maxLockWait = time.Second

// A LockWait is one call's patience with rows that wait for a cycle's lock.
type LockWait struct{ until time.Time }

// NewLockWait starts the wait of a call that has just come.
func NewLockWait() LockWait { return LockWait{until: time.Now().Add(maxLockWait)} }

// Result returns nil while the call should wait for such a row, and then the result that asks the caller to come back.
func (w LockWait) Result() *pb.Result {
	if time.Now().Before(w.until) {
		return nil
	}
	return &pb.Result{Refusal: api.Refusal(protocol.WaitingForLock, "")}
}
