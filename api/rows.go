package api

import (
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Rows are those of a SubmitRequest, in whichever of its two fields they came. They are for one goroutine at a time.
type Rows struct {
	messages []*pb.Obligation
	spelling *protocol.Spelling // nil until it is needed, if the rows came as messages
	spelt    bool
	// FurtherParts is how many more obligations than rows they would make.
	FurtherParts int
}

// RowsOf fails with the error for the caller if the request's spelt rows are malformed or too many.
func RowsOf(request *pb.SubmitRequest) (*Rows, error) {
	r := &Rows{messages: request.Obligations, spelt: len(request.SpeltRows) > 0}
	count := func(o *protocol.Obligation) { r.FurtherParts += min(o.PartCount(), protocol.MaxParts) - 1 }
	if !r.spelt {
		for _, m := range r.messages {
			count(&protocol.Obligation{Terms: ToTerms(m)})
		}
		return r, nil
	}
	spelling, err := protocol.ParseSpelling(request.SpeltRows, MaxRows, count)
	switch {
	case err != nil && spelling.Len() == MaxRows:
		return nil, Error(protocol.TooLarge)
	case err != nil || len(r.messages) > 0:
		return nil, Error(protocol.Malformed)
	}
	r.spelling = spelling
	return r, nil
}

// Len returns the number of rows.
func (r *Rows) Len() int {
	if r.spelt {
		return r.spelling.Len()
	}
	return len(r.messages)
}

// Read makes o a row, and returns o.
func (r *Rows) Read(row int, o *protocol.Obligation) *protocol.Obligation {
	if r.spelt {
		return r.spelling.Read(row, o)
	}
	*o = ToObligation(r.messages[row])
	return o
}

// Obligations returns some of the rows.
func (r *Rows) Obligations(rows []int) []protocol.Obligation {
	obligations := make([]protocol.Obligation, len(rows))
	for i, row := range rows {
		r.Read(row, &obligations[i])
	}
	return obligations
}

// Spelling returns the rows for hashing. A message can hold what no spelling reads back as, so read them with [Rows.Read].
func (r *Rows) Spelling() *protocol.Spelling {
	if r.spelling == nil {
		r.spelling = new(protocol.Spelling)
		r.spelling.Grow(len(r.messages), protocol.UsualSpelling*len(r.messages))
		var o protocol.Obligation
		for row := range r.messages {
			r.spelling.Add(r.Read(row, &o))
		}
	}
	return r.spelling
}

// Load puts some of the rows in another request, in the form in which they came.
func (r *Rows) Load(request *pb.SubmitRequest, rows []int) {
	if r.spelt {
		request.SpeltRows = r.spelling.Pick(rows).Bytes()
		return
	}
	for _, row := range rows {
		request.Obligations = append(request.Obligations, r.messages[row])
	}
}

// Unspell has a request's spelt rows as messages instead. It is for stand-ins for a node, and leaves a malformed request as it is.
func Unspell(request *pb.SubmitRequest) {
	if rows, err := RowsOf(request); err == nil && rows.spelt {
		for row := range rows.Len() {
			request.Obligations = append(request.Obligations, FromObligation(rows.Read(row, new(protocol.Obligation))))
		}
		request.SpeltRows = nil
		request.RepeatAnswers = false
	}
}
