package apiserver

import (
	"net/http"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/replica"
)

// withSlowness has a node that is slow or out of step send members elsewhere. It speaks only for itself, so a liar cannot turn them away from another.
func withSlowness(n *replica.Node, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.Lateness.Slow(n.ID) {
			w.Header().Set(api.SlowHeader, "1")
		}
		if n.Health.OutOfStep() {
			w.Header().Set(api.OutOfStepHeader, "1")
		}
		next.ServeHTTP(w, r)
	})
}

func slowNodes(n *replica.Node) (names []string) {
	for _, id := range n.Peers(n.Group) {
		if n.Lateness.Named(id) {
			names = append(names, id.String())
		}
	}
	return names
}
