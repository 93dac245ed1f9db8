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
	writers := map[int]*csv.Writer{}
	err = w.saveShares(to, count, numbers, writers, func() (err error) {
		trades, err = dealTrades(from, count, writers)
		for _, out := range writers {
			out.Flush()
			err = errors.Join(err, out.Error())
		}
		return err
	})
	return trades, err
}

// saveShares saves some shares of a workload that has no trades. It calls deal while writers has the trades.csv of them all.
func (w *Workload) saveShares(to string, count int, numbers []int, writers map[int]*csv.Writer, deal func() error) error {
	if len(numbers) == 0 {
		return deal()
	}
	s := Share{Number: numbers[0], Count: count}
	if err := s.Check(); err != nil {
		return err
	}
	own := New(w.Spec)
	if s.Number == 0 {
		own = w
	}
	own.Share = s
	return own.saveWrapping(ShareFolder(to, s.Number), func(f io.Writer, writeHeader func(io.Writer) error) error {
		if err := writeHeader(f); err != nil {
			return err
		}
		writers[s.Number] = csv.NewWriter(bufio.NewWriterSize(f, 64<<10))
		return w.saveShares(to, count, numbers[1:], writers, deal)
	})
}

// dealTrades copies each line of trades.csv to the writer of its share, if there is one.
func dealTrades(from string, count int, writers map[int]*csv.Writer) (trades int, err error) {
	f, err := os.Open(filepath.Join(from, tradesTable.file))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	r, err := readHeader(f, tradesTable)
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
		fields[5] = r.amount(5)
		fields[6] = r.amount(6)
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
