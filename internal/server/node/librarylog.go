package node

import (
	"log"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// Libraries may write so many lines at once, and then one in each libraryLineEvery.
const (
	libraryLines     = 10
	libraryLineEvery = 10 * time.Second
)

// throttleLibraries takes over the standard log. Package net/http writes a line to it for many a fault of a peer's,
// and a peer must not be able to fill the disk that way.
func throttleLibraries(standard *log.Logger, to *slog.Logger) {
	standard.SetFlags(0)
	standard.SetOutput(libraryLog{to: to, lines: rate.NewLimiter(rate.Every(libraryLineEvery), libraryLines)})
}

type libraryLog struct {
	to    *slog.Logger
	lines *rate.Limiter
}

func (l libraryLog) Write(line []byte) (int, error) {
	if l.lines.Allow() {
		l.to.Warn("a library reports a fault", "text", strings.TrimSpace(string(line)))
	}
	return len(line), nil
}
