package client

import (
	"context"
	"net/http"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
)

// recheckSlow is how often a node that has called itself slow is asked whether it still is, while its group is in use.
const recheckSlow = 5 * time.Second

// noteSlowness takes a node's word on whether its group finds it slow.
func (n *node) noteSlowness(response *http.Response) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.recheckAt = time.Time{}
	if response.Header.Get(api.SlowHeader) != "" {
		n.recheckAt = time.Now().Add(recheckSlow)
	}
}

// stillSlow reports a node's last word. It asks again in the background, so that no member's call has to find out. It needs n.mu.
func (n *node) stillSlow(now time.Time) bool {
	if n.recheckAt.IsZero() {
		return false
	}
	if now.After(n.recheckAt) {
		n.recheckAt = now.Add(recheckSlow)
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), recheckSlow)
			defer cancel()
			_, _ = n.about.GetInfo(ctx, &pb.GetInfoRequest{}) // Only the header matters, and without one it stays slow.
		}()
	}
	return true
}
