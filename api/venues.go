package api

import (
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// MandatesPerPage is the most mandates in one answer of GetMandates.
const MandatesPerPage = 4096

// FromMandate converts a mandate to its message.
func FromMandate(m protocol.Mandate) *pb.Mandate {
	return &pb.Mandate{
		Member: m.Member, Venue: m.Venue, Number: m.Number, Revoke: m.Revoke, Skip: m.Skip, CashLimit: m.Cash, FaceLimit: m.Face,
		Allowance: m.Allowance, DecidedAtMs: m.DecidedAtMS, Signature: m.Signature[:],
	}
}

// ToMandate converts a message.
func ToMandate(m *pb.Mandate) protocol.Mandate {
	return protocol.Mandate{
		Member: m.GetMember(), Venue: m.GetVenue(), Number: m.GetNumber(), Revoke: m.GetRevoke(), Skip: m.GetSkip(),
		Limits:    protocol.Limits{Cash: m.GetCashLimit(), Face: m.GetFaceLimit()},
		Allowance: m.GetAllowance(), DecidedAtMS: m.GetDecidedAtMs(), Signature: signature(m.GetSignature()),
	}
}

// FromBundle converts a bundle to its message.
func FromBundle(b protocol.Bundle) *pb.Bundle {
	m := &pb.Bundle{Venue: b.Venue, Seed: b.Seed[:], Signature: b.Signature[:]}
	if len(b.Omitted) > 0 {
		m.Omitted = wire.AppendList(nil, b.Omitted, protocol.Omission.Append)
	}
	return m
}

// ToBundle converts a message. It fails if the seed or the omissions do not have their form.
func ToBundle(m *pb.Bundle) (b protocol.Bundle, err error) {
	b = protocol.Bundle{Venue: m.GetVenue(), Signature: signature(m.GetSignature())}
	if len(m.GetSeed()) != len(b.Seed) {
		return b, protocol.ErrMalformed
	}
	copy(b.Seed[:], m.GetSeed())
	if len(m.GetOmitted()) > 0 {
		b.Omitted, err = wire.Parse(m.GetOmitted(), protocol.ReadOmissions)
	}
	return b, err
}
