package console

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// KeepOpen asks of a demo's console all that an open page does, until ctx ends, so that its cost
// can be measured on a machine with no browser. It returns how many cycles it was shown as final.
func (c *Console) KeepOpen(ctx context.Context) (cycles uint64) {
	get := func(into any, path string, number uint64) bool {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(c.URL, path, number), nil) // The URL is our own.
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(into) == nil
	}
	for ctx.Err() == nil {
		var state State
		if get(&state, "/api/state?after=", cycles) && state.Final > cycles {
			cycles = state.Final
			get(new(any), "/api/shortfalls?cycle=", cycles)
		}
		select {
		case <-time.After(Refresh):
		case <-ctx.Done():
		}
	}
	return cycles
}
