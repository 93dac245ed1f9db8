package workload

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A long table is read in blocks of about blockBytes, and written in blocks of blockRows, on all cores.
const (
	blockBytes = 1 << 20
	blockRows  = 1 << 14
)

// block is a run of whole rows in a file. A quoted field may span lines, so it has at most as many rows as lines.
type block struct {
	offset, size int64
	lines        int
}

// findBlocks cuts what follows an offset into blocks, at ends of lines that are outside quotes.
func findBlocks(f io.ReaderAt, offset int64) ([]block, error) {
	var blocks []block
	for buffer := make([]byte, blockBytes); ; {
		n, err := f.ReadAt(buffer, offset)
		if err == io.EOF {
			return append(blocks, block{offset: offset, size: int64(n), lines: bytes.Count(buffer[:n], []byte("\n")) + 1}), nil
		} else if err != nil {
			return nil, err
		}
		for quotes := bytes.Count(buffer, []byte(`"`)); n > 0 && (quotes%2 == 1 || buffer[n-1] != '\n'); n-- {
			if buffer[n-1] == '"' {
				quotes--
			}
		}
		if n == 0 {
			return nil, errors.New("a row is longer than a block")
		}
		blocks = append(blocks, block{offset: offset, size: int64(n), lines: bytes.Count(buffer[:n], []byte("\n"))})
		offset += int64(n)
	}
}

// readBlocks parses the rows that follow an offset on all cores. It reports false for anything amiss, since only
// a reader that has seen every line before can say where that is.
func readBlocks[T any](f io.ReaderAt, offset int64, header row, parse func(*row) T) ([]part[T], []T, bool) {
	blocks, err := findBlocks(f, offset)
	if err != nil {
		return nil, nil, false
	}
	lines := 0
	for _, b := range blocks {
		lines += b.lines
	}
	all := make([]T, lines)
	parts := make([]part[T], len(blocks))
	start := 0
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, b := range blocks {
		room := all[start:start]
		start += b.lines
		readers.Go(func() (err error) {
			r := header
			r.reader = header.reader.Part(io.NewSectionReader(f, b.offset, b.size))
			parts[i], err = readRows(&r, room, parse)
			return err
		})
	}
	if readers.Wait() != nil {
		return nil, nil, false
	}

	// Blocks with fewer rows than lines have left gaps.
	end, lastMs := 0, 0.0
	parts = slices.DeleteFunc(parts, func(p part[T]) bool { return len(p.rows) == 0 })
	for i, p := range parts {
		if p.firstMs < lastMs {
			return nil, nil, false
		}
		lastMs = p.lastMs
		parts[i].rows = all[end : end+len(p.rows)]
		end += copy(parts[i].rows, p.rows)
	}
	return parts, all[:end], true
}

// writeRows formats blocks of rows on all cores, and writes them in order.
func writeRows[T any](out io.Writer, rows []T, format func(*line, *T)) (err error) {
	queue := make(chan chan []byte, 2*runtime.GOMAXPROCS(0))
	spare := make(chan []byte, cap(queue)+2)
	for range cap(spare) {
		spare <- nil
	}
	go func() {
		defer close(queue)
		for some := range slices.Chunk(rows, blockRows) {
			text := make(chan []byte, 1)
			queue <- text
			l := line{b: <-spare}
			go func() {
				for i := range some {
					format(&l, &some[i])
					l.b[len(l.b)-1] = '\n'
				}
				text <- l.b
			}()
		}
	}()
	for text := range queue {
		b := <-text
		if err == nil {
			_, err = out.Write(b)
		}
		spare <- b[:0]
	}
	return err
}
