package workload

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// Divide writes some of the shares of an undivided workload, each into its [ShareFolder], and returns how many trades
// they got. It holds one trade at a time. Share 0 gets all the opening balances and events.
func Divide(from, to string, count int, numbers []int) (trades int, err error) {
	w, err := loadWithoutTrades(from)
	if err != nil {
		return 0, err
	}
	if w.Share.Divided() || count < 2 {
		return 0, errors.New("only an undivided workload can be divided, and only into two shares or more")
	}
	files := map[int]*os.File{}
	defer func() {
		for _, f := range files {
			err = errors.Join(err, f.Close())
		}
	}()
	writers := map[int]*csv.Writer{}
	for _, number := range numbers {
		f, err := w.beginShare(to, Share{Number: number, Count: count})
		if err != nil {
			return 0, err
		}
		files[number] = f
		writers[number] = csv.NewWriter(bufio.NewWriterSize(f, 64<<10))
	}
	trades, err = dealTrades(from, count, writers)
	for _, out := range writers {
		out.Flush()
		err = errors.Join(err, out.Error())
	}
	return trades, err
}

// beginShare saves one share of a workload that has no trades, and opens its trades.csv to be added to.
func (w *Workload) beginShare(to string, s Share) (*os.File, error) {
	if err := s.Check(); err != nil {
		return nil, err
	}
	own := New(w.Spec)
	if s.Number == 0 {
		own = w
	}
	own.Share = s
	dir := ShareFolder(to, s.Number)
	if err := own.Save(dir); err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Join(dir, tradesTable.file), os.O_WRONLY|os.O_APPEND, 0)
}

// dealTrades copies each line of trades.csv to the writer of its share, if there is one.
func dealTrades(from string, count int, writers map[int]*csv.Writer) (trades int, err error) {
	f, err := os.Open(filepath.Join(from, tradesTable.file))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	r, _, err := readHeader(f, tradesTable)
	if err != nil {
		return 0, err
	}
	var id []byte
	fields := make([]string, len(tradesTable.columns))
	for r.next() {
		r.sortedMs(0)
		id = append(id[:0], r.text(1)...)
		out := writers[ShareOf(id, count)]
		if out == nil {
			continue
		}
		for column := range fields {
			fields[column] = r.text(column)
		}
		if err := out.Write(fields); err != nil {
			return trades, fmt.Errorf("writing a share: %w", err)
		}
		trades++
	}
	if r.err != io.EOF {
		return trades, r.err
	}
	return trades, nil
}
