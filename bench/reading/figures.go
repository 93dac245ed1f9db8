package main

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"korvane.example/korvane/protocol"
)

// A figure is something that the member does a few times.
type figure struct {
	name  string
	times int
	// do returns how many rows it has dealt with, if a rate is of interest.
	do func(context.Context, *day) (rows int, _ error)
}

var figures = []figure{
	{name: "needs", times: 5, do: func(ctx context.Context, d *day) (int, error) { return 0, d.funding(ctx, `{"needsOnly": true}`, 0) }},
	{name: "funding", times: 5, do: func(ctx context.Context, d *day) (int, error) { return 0, d.funding(ctx, `{}`, min(len(d.held), 1000)) }},
	{name: "requests", times: 5, do: func(ctx context.Context, d *day) (int, error) {
		a, err := d.gateway.call(ctx, "ListCancellationRequests", `{}`)
		return 0, expect(err, "requests", len(a.Trades), min(len(d.requested), 1000))
	}},
	{name: "outcomes", times: 5, do: func(ctx context.Context, d *day) (int, error) {
		_, err := d.gateway.call(ctx, "ListOutcomes", `{}`)
		return 0, err
	}},
	{name: "exceptions", times: 3, do: func(ctx context.Context, d *day) (int, error) {
		a, err := d.gateway.call(ctx, "ListOutcomes", `{"exceptionsOnly": true}`)
		return 0, expect(err, "exceptions", len(a.Outcomes), 0)
	}},
	{name: "csv", times: 3, do: func(ctx context.Context, d *day) (rows int, _ error) {
		err := d.gateway.do(ctx, http.MethodGet, "/statements/outcomes.csv?day="+time.Now().UTC().Format(time.DateOnly), "", "", func(r io.Reader) error {
			lines := bufio.NewScanner(r)
			lines.Buffer(make([]byte, 1<<20), 1<<20)
			for lines.Scan() {
				rows++
			}
			return lines.Err()
		})
		return rows, expect(err, "rows", rows, 1+*trades)
	}},
	{name: "sese.024", times: 1, do: func(ctx context.Context, d *day) (messages int, _ error) {
		err := d.gateway.do(ctx, http.MethodGet, "/statements/sese.024.tar?day="+time.Now().UTC().Format(time.DateOnly), "", "", func(r io.Reader) error {
			for archive := tar.NewReader(bufio.NewReaderSize(r, 1<<20)); ; messages++ {
				if _, err := archive.Next(); errors.Is(err, io.EOF) {
					return nil
				} else if err != nil {
					return err
				}
			}
		})
		return messages, expect(err, "messages", messages, *trades)
	}},
	{name: "feed", times: 3, do: func(ctx context.Context, d *day) (int, error) {
		_, err := d.gateway.call(ctx, "ReadFeed", `{}`)
		return 0, err
	}},
	{name: "news", times: 5, do: func(ctx context.Context, d *day) (int, error) { return 0, d.hearOfASide(ctx) }},
	{name: "sese.023x1", times: 2, do: func(ctx context.Context, d *day) (int, error) { return d.instruct(ctx, 128, 16, 1) }},
	{name: "sese.023x100", times: 2, do: func(ctx context.Context, d *day) (int, error) { return d.instruct(ctx, 16, 8, 100) }},
	{name: "search", times: 2, do: func(ctx context.Context, d *day) (int, error) {
		a, err := d.gateway.call(ctx, "SearchTrades", `{"text": "T7"}`)
		return 0, expect(err, "trades found", len(a.Trades), 1)
	}},
}

func expect[T comparable](err error, what string, got, want T) error {
	if err == nil && got != want {
		return fmt.Errorf("the %s are %v, and should be %v", what, got, want)
	}
	return err
}

// measure prints each time, with pauses between that fall in different parts of a cycle.
func (f figure) measure(ctx context.Context, d *day) error {
	fmt.Printf("%-13s", f.name)
	defer fmt.Println()
	for range f.times {
		time.Sleep(*cycle / 4)
		before, _ := d.gateway.usage()
		began := time.Now()
		rows, err := f.do(ctx, d)
		took := time.Since(began).Seconds()
		if err != nil {
			fmt.Printf("  failed after %.1f s", took)
			return fmt.Errorf("%s: %w", f.name, err)
		}
		fmt.Printf("  %.3f s", took)
		if after, peak := d.gateway.usage(); rows > 0 {
			fmt.Printf(" (%.0f a second, %.1f us of the gateway each, peak %d MB)", float64(rows)/took, (after-before)*1e6/float64(rows), peak)
		}
	}
	return nil
}

func (d *day) funding(ctx context.Context, request string, held int) error {
	a, err := d.gateway.call(ctx, "GetFunding", request)
	var pays string
	for _, need := range slices.Concat(a.Needs, a.Later) {
		if need.Asset == protocol.CashName {
			pays = need.Out
		}
	}
	return expect(expect(err, "payments", pays, fmt.Sprintf("%d.%02d", d.pays/100, d.pays%100)), "trades on hold", len(a.Held), held)
}
