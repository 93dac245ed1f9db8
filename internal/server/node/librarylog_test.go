package node

import (
	"log"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestLibrariesCannotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written strings.Builder
		standard := log.New(&written, "", log.LstdFlags)
		throttleLibraries(standard, slog.New(slog.NewTextHandler(&written, nil)))
		for range 2 {
			for range 1000 {
				standard.Print("protocol error: received DATA after END_STREAM")
			}
			time.Sleep(libraryLineEvery + time.Second)
		}
		if lines := strings.Count(written.String(), "END_STREAM"); lines != libraryLines+1 {
			t.Errorf("the log has %d lines", lines)
		}
	})
}
