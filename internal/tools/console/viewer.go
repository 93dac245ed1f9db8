package console

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"time"
)

// KeepOpen logs in, and asks all that an open page does until ctx ends, so that the cost can be
// measured on a host with no browser. It returns the last cycle that it was shown as final.
func (c *Console) KeepOpen(ctx context.Context, user, password string) (cycles uint64) {
	jar, _ := cookiejar.New(nil) // It never fails.
	browser := &http.Client{Jar: jar}
	if response, err := browser.PostForm(c.URL+"/api/login", url.Values{"user": {user}, "password": {password}}); err == nil {
		response.Body.Close()
	}
	get := func(into any, path string, number uint64) bool {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(c.URL, path, number), nil) // The URL is our own.
		response, err := browser.Do(request)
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
