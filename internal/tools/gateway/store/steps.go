package store

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
)

// A step is a statement that a setting has run. It says what was meant, such as to end all limits, where rows say only which limits this copy had.
type step struct {
	query string
	args  []cell
}

func (tx *Tx) stepOf(query string, args []any) step {
	s := step{query: query, args: make([]cell, len(args))}
	for i, arg := range args {
		tx.get("SELECT ?", []any{arg}, &s.args[i])
	}
	return s
}

func (s step) append(b []byte) []byte { return appendCells(wire.AppendBytes(b, s.query), s.args) }

func readStep(r *wire.Reader) step {
	return step{
		query: r.Text(),
		args:  readCells(r),
	}
}

// unsealedFormat begins the writes that a folder keeps of a change until that is sealed. They have whole rows, and steps.
const unsealedFormat = 2

func encodeUnsealed(writes []*write) []byte {
	return wire.AppendList([]byte{unsealedFormat}, writes, func(w *write, b []byte) []byte {
		return wire.AppendList(w.append(b), w.steps, step.append)
	})
}

func parseUnsealed(encoded []byte) ([]*write, error) {
	writes, err := wire.Parse(encoded, func(r *wire.Reader) []*write {
		r.Require(r.Byte() == unsealedFormat)
		return wire.List(r, 11, func(r *wire.Reader) *write {
			w := readWrite(r)
			w.steps = wire.List(r, 2, readStep)
			return w
		})
	})
	if err != nil {
		return nil, disk.UnknownFormat("a change that the gateway has yet to have sealed")
	}
	return writes, nil
}
