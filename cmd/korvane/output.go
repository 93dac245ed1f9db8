package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/progress"
)

// warn says something on standard error that does not end the command.
func (c *caller) warn(format string, args ...any) {
	c.cmd.PrintErrf("%s: %s\n", c.cmd.CommandPath(), fmt.Sprintf(format, args...))
}

// longWork is how long work goes on before its progress is shown.
const longWork = time.Second

func (c *caller) showProgress(name string, count func() (done, total int64)) (end func()) {
	return showLongWork(c.cmd.ErrOrStderr(), name, count)
}

// showLongWork shows what count returns, if the work turns out to be long, until end is called.
func showLongWork(out io.Writer, name string, count func() (done, total int64)) (end func()) {
	shown := make(chan func(), 1)
	timer := time.AfterFunc(longWork, func() { shown <- progress.Show(out, name, count) })
	return func() {
		if !timer.Stop() {
			(<-shown)()
		}
	}
}

// patiently runs work of any length, and ends it only if it does not call moved within each --timeout.
// The time for which a table waits for its own reader does not count.
func (c *caller) patiently(ctx context.Context, work func(ctx context.Context, moved func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(c.timeout, func() {
		if !c.writing.Load() {
			cancel(fmt.Errorf("nothing came for %v", c.timeout))
		}
	})
	defer timer.Stop()
	moved := func() { timer.Reset(c.timeout) }
	c.patience = timer
	err := work(client.WithProgress(ctx, moved), moved)
	c.patience = nil
	if e, ok := errors.AsType[*client.UnansweredError](err); ok && ctx.Err() != nil {
		e.Cause = context.Cause(ctx)
	}
	return err
}

// An output is the command's standard output, whose reader may take as long as it likes.
type output struct{ *caller }

func (o output) Write(data []byte) (int, error) {
	o.writing.Store(true)
	defer o.writing.Store(false)
	if o.patience != nil {
		defer o.patience.Reset(o.timeout)
	}
	return o.cmd.OutOrStdout().Write(data)
}

// bindTable is bind for a command whose rows can also be had as CSV.
func (c *caller) bindTable(cmd *cobra.Command, act func(ctx context.Context, args []string) error) *cobra.Command {
	c.bind(cmd, act).Flags().BoolVar(&c.csv, "csv", false, "print CSV")
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	return cmd
}

// A table prints any number of rows in the form that was asked for. It remembers its first error.
type table struct {
	out  *bufio.Writer
	csv  *csv.Writer
	json *json.Encoder
	err  error
}

func (c *caller) table(columns []string) *table {
	t := &table{out: bufio.NewWriter(output{caller: c})}
	if c.json {
		t.json = json.NewEncoder(t.out)
	} else if c.csv {
		t.csv = csv.NewWriter(t.out)
		t.err = t.csv.Write(columns)
	}
	return t
}

func (t *table) add(value any, fields func() []string, text func(io.Writer)) {
	switch {
	case t.err != nil:
	case t.json != nil:
		t.err = t.json.Encode(value)
	case t.csv != nil:
		t.err = t.csv.Write(fields())
	default:
		text(t.out)
	}
}

func (t *table) flush() error {
	if t.csv != nil {
		t.csv.Flush()
	}
	return cmp.Or(t.err, t.out.Flush())
}
