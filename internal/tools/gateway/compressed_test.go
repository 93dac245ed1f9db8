package gateway

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"korvane.example/korvane/internal/base/serving"
)

func TestACompressedRequestTakesTheRoomOfItsPlainText(t *testing.T) {
	f := start(t)
	routes := serving.Counted(f.routes(nil))
	var calls sync.WaitGroup
	defer calls.Wait()
	read := make(chan struct{})
	defer close(read)
	// send returns the status of a call, whose answer then stays unread.
	send := func(text string, level int) int {
		var body bytes.Buffer
		w, _ := gzip.NewWriterLevel(&body, level)
		_, _ = w.Write([]byte(text))
		f.must(w.Close())
		request := httptest.NewRequestWithContext(connected(t), http.MethodPost, procedures+"GetInfo", &body)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}, "Authorization": {"Bearer " + f.tokens["all"]}}
		answer, written := httptest.NewRecorder(), make(chan int)
		calls.Go(func() {
			routes.ServeHTTP(slowReader{ResponseRecorder: answer, wait: sync.OnceFunc(func() {
				written <- answer.Code
				<-read
			})}, request)
		})
		return <-written
	}
	padded := func(size int) string { return "{}" + strings.Repeat(" ", size-2) }

	for i := range 64 {
		if status := send(padded(8<<10), gzip.NoCompression); status != 200 {
			t.Fatalf("small request %d gives %d", i, status)
		}
	}
	for i := range requestRoom / maxRequest {
		if status := send(padded(maxRequest), gzip.BestCompression); status != 200 {
			t.Fatalf("large request %d gives %d", i, status)
		}
	}
	if status := send(padded(1<<20), gzip.BestCompression); status != 503 {
		t.Errorf("a large request beyond the room gives %d", status)
	}
	if status := send(padded(8<<10), gzip.NoCompression); status != 200 {
		t.Errorf("a small request, such as a hold, gives %d when the room is full", status)
	}
}
