package statement

import (
	"crypto/sha256"
	"fmt"
	"io"

	"korvane.example/korvane/client"
)

// WriteUnmatched writes a sese.024 that says why one of the member's sides is unmatched now. It needs no Period.
func (s *Statement) WriteUnmatched(status client.SideStatus) error {
	var now client.Status
	if status.Hold {
		now.OnHoldBy = status.From
	}
	hash := sha256.Sum256(status.Append(nil))
	return s.file(fmt.Sprintf("sese.024/unmatched/%X.xml", hash[:16]), func(w io.Writer) error { return s.AdviseSide(w, status, now) })
}
