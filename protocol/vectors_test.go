package protocol

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"math"
	"os"
	"slices"
	"strconv"
	"testing"

	"korvane.example/korvane/internal/base/wire"
)

var update = flag.Bool("update", false, "write testdata/vectors.json afresh")

type object = map[string]any

func hexOf(b []byte) string { return hex.EncodeToString(b) }
func hexHash(h Hash) string { return hexOf(h[:]) }

// decimal writes a number as text, since many JSON readers round beyond 2^53.
func decimal(v uint64) string { return strconv.FormatUint(v, 10) }

func each[T, U any](items []T, f func(T) U) []U {
	out := []U{}
	for _, item := range items {
		out = append(out, f(item))
	}
	return out
}

func proofObject(p Proof) object {
	return object{"attestation": hexOf(p.Attestation.Append(nil)), "index": p.Index, "path": each(p.Path, hexHash)}
}

func legObjects(legs []Leg) []object {
	return each(legs, func(l Leg) object {
		return object{"member": l.Account.Member(), "asset": l.Account.Asset(), "amount": strconv.FormatInt(l.Amount, 10)}
	})
}

// partObjects lists the parts of a good shaped trade.
func partObjects(s sample[Obligation]) []object {
	if s.want != OK || s.value.Shape == 0 {
		return []object{}
	}
	return each(s.value.Parts(), func(t Terms) object { return object{"quantity": decimal(t.Quantity), "cash": decimal(t.Cash)} })
}

func parses[T any](read func(*wire.Reader) T) func([]byte) error {
	return func(b []byte) error {
		_, err := wire.Parse(b, read)
		return err
	}
}

var decoders = map[string]func([]byte) error{
	"uint": parses((*wire.Reader).Uint), "text": parses((*wire.Reader).Text), "obligation": parses(ReadObligation),
	"statement": parses(ReadClaim), "attestation": parses(ReadAttestation), "legs": parses(ReadLegs), "step": parses(ReadStep),
}

type malformed struct {
	name, kind string
	bytes      []byte
}

func malformedSamples() []malformed {
	o, a := obligationSamples()[0].value, attestationSamples()[0].value.Append(nil)
	slot := func(b ...byte) []byte { return append(b, make([]byte, 1+1+32)...) }
	return []malformed{
		{"not the shortest form", "uint", []byte{0x81, 0}},
		{"more than 64 bits", "uint", append(bytes.Repeat([]byte{0xff}, 9), 2)},
		{"unfinished", "uint", []byte{0x80}},
		{"shorter than it says", "text", []byte{2, 'a'}},
		{"a byte too many", "obligation", append(o.Append(nil), 0)},
		{"a date of 33 bits", "obligation", slices.Concat(wire.AppendUint(nil, uint64(1<<32+20270104)), o.Append(nil)[4:])},
		{"a mark before a shape of 0", "obligation", slices.Concat([]byte{shapeMark, 0}, o.Append(nil))},
		{"a mark before a timing that is all 0", "obligation", slices.Concat([]byte{timingMark, 0, 0, 0, 0}, o.Append(nil))},
		{"kind 0", "statement", slot(0, 0)},
		{"kind 99", "statement", slot(99, 0)},
		{"shard 256", "statement", slot(byte(Answers), 0x80, 2)},
		{"an instruction to the council", "statement", slot(byte(Instruction), 0)},
		{"a cut with a stream", "statement", slot(byte(Cut), 1)},
		{"a byte too few", "attestation", a[:len(a)-1]},
		{"an account twice", "legs", []byte{2, 5, 2, 0, 2}},
		{"accounts wrap round", "legs", AppendLegs(nil, []Leg{{5, 1}, {4, 1}})},
		{"an amount of zero", "legs", []byte{1, 5, 0}},
		{"an amount of -2^63", "legs", AppendLegs(nil, []Leg{{5, math.MinInt64}})},
		{"a forged length", "legs", wire.AppendUint(nil, uint64(1<<62))},
		{"no such tag", "step", []byte{9}},
		{"no such verdict", "step", Certificate{Verdict: 3}.Append(nil)},
	}
}

func TestMalformedBytesAreRefused(t *testing.T) {
	for _, s := range malformedSamples() {
		if err := decoders[s.kind](s.bytes); err != ErrMalformed {
			t.Errorf("%s, %s: got %v", s.kind, s.name, err)
		}
	}
	items := report.Items()
	for i, bad := range [][][]byte{nil, items[:2], {items[2], items[2]}, {append(items[0][:33:33], 6), items[2]}} {
		if _, err := ParseReport(bad); err != ErrMalformed {
			t.Errorf("report %d: got %v", i, err)
		}
	}
}

// vectors publishes the samples that the other tests hold this package to.
func vectors() object {
	return object{
		"genesis": home.Genesis, "network_id": hexHash(home.ID),
		"uints": each([]uint64{0, 127, 128, 20270104, math.MaxUint64}, func(v uint64) object {
			return object{"value": decimal(v), "encoding": hexOf(wire.AppendUint(nil, v))}
		}),
		"ints": each([]int64{0, -1, 1, -65, math.MaxInt64}, func(v int64) object {
			return object{"value": strconv.FormatInt(v, 10), "encoding": hexOf(wire.AppendInt(nil, v))}
		}),
		"obligations": each(obligationSamples(), func(s sample[Obligation]) object {
			o := &s.value
			return object{
				"name": s.name, "reason": s.want, "trade_date": o.TradeDate, "buyer": o.Buyer, "seller": o.Seller, "trade_id": o.TradeID,
				"isin": o.ISIN, "quantity": decimal(o.Quantity), "cash": decimal(o.Cash), "cancel": o.Cancel,
				"shape": o.Shape, "parts": partObjects(s),
				"settlement_date": o.SettlementDate, "last_day": o.LastDay, "accept_by_ms": decimal(o.AcceptByMS), "may_hold": o.MayHold,
				"shard": home.Shard(&o.Identity), "digest": hexHash(home.ObligationDigest(o)), "encoding": hexOf(o.Append(nil)),
			}
		}),
		"orders": each(transactionSamples(), func(s sample[Transaction]) object {
			o := &s.value
			return object{
				"name": s.name, "reason": s.want, "sent_to": ReserveLedger, "ledger": o.Ledger, "kind": o.Kind, "id": o.ID, "from": o.From,
				"postings": each(o.Postings, func(p Posting) object {
					return object{"member": p.Member, "asset": p.Asset, "amount": decimal(p.Amount)}
				}),
				"digest": hexHash(home.TransactionDigest(o)), "encoding": hexOf(o.Append(nil)),
			}
		}),
		"requests": each(requestSamples(), func(s sample[Request]) object {
			q := &s.value
			return object{
				"name": s.name, "reason": s.want, "action": q.Action, "id": q.ID, "member": q.Member, "beneficiary": q.Beneficiary,
				"asset": q.Asset, "amount": decimal(q.Amount), "reservation": q.Reservation,
				"digest": hexHash(home.RequestDigest(q)), "encoding": hexOf(q.Append(nil)), "certified_digest": hexHash(home.ReservationDigest(q)),
			}
		}),
		"passes": each(authTokenSamples(), func(s sample[AuthToken]) object {
			p := &s.value
			return object{
				"name": s.name, "reason": s.want, "sent_to": TitleNet, "position": 2, "only": p.Only, "now_ms": passTime.UnixMilli(),
				"member": p.Member, "group": p.Group, "expires_ms": p.Expires, "digest": hexHash(home.AuthTokenDigest(p)), "signature": hexOf(p.Signature[:]),
			}
		}),
		"venues":        venueVectors(),
		"sides":         sideVectors(),
		"modifications": modificationVectors(),
		"kinds":         kindVectors(),
		"repos":         repoVectors(),
		"seals":         sealVectors(),
		"trees": each([]int{1, 2, 3, 7}, func(n int) object {
			items := [][]byte{{}, {1}, {2}, {3}, {4}, {5}, {6}}[:n]
			tree := TreeOf(items)
			var paths [][]string
			for i := range n {
				paths = append(paths, each(tree.Path(i), hexHash))
			}
			return object{"items": each(items, hexOf), "root": hexHash(tree.Claim(Slot{}).Root), "paths": paths}
		}),
		"attestations": each(attestationSamples(), func(s claim[Attestation]) object {
			return object{
				"name": s.name, "valid": s.want == nil,
				"digest": hexHash(home.ClaimDigest(s.value.Claim)), "encoding": hexOf(s.value.Append(nil)),
			}
		}),
		"answers": each(answerSamples(), func(s claim[answered]) object {
			o, a := &s.value.obligation, s.value.answer
			return object{
				"name": s.name, "valid": s.want == nil, "obligation": hexOf(o.Append(nil)), "reason": a.Reason, "cycle": a.Cycle,
				"differs": a.Differs, "item": hexOf(AppendAnswer(nil, o, a)), "proof": proofObject(s.value.proof),
			}
		}),
		"proposal": object{
			"epoch": proposal.Epoch, "cycle": proposal.Cycle, "attempt": proposal.Attempt, "legs": proposal.Legs,
			"previous": hexHash(proposal.Previous), "intake": hexHash(proposal.Intake), "outcomes": hexOf(proposal.Outcomes.Append(nil)),
			"parts": each([]Part{bondsPart, cashPart}, func(p Part) object {
				return object{"salt": hexOf(p.Salt[:]), "legs": legObjects(p.Legs), "cover": legObjects(p.Cover), "encoding": hexOf(p.Append(nil)), "root": hexHash(p.Root())}
			}),
			"encoding": hexOf(proposal.Append(nil)), "digest": hexHash(home.ProposalDigest(&proposal)),
		},
		"amendments": amendmentVectors(),
		"steps":      each(stepSamples(), func(s Step) string { return hexOf(s.Append(nil)) }),
		"certificates": each(certificateSamples(), func(s claim[certified]) object {
			c := s.value.certificate
			return object{"name": s.name, "valid": s.want == nil, "digest": hexHash(c.Digest), "verdict": c.Verdict, "proof": proofObject(s.value.proof)}
		}),
		"receipt": object{
			"results": each(report.Results, func(r Result) object { return object{"digest": hexHash(r.Digest), "outcome": r.Outcome} }),
			"changed": legObjects(report.Changed), "unchanged": legObjects(report.Unchanged), "more": report.More, "items": each(report.Items(), hexOf),
		},
		"evidence": each(evidenceSamples(), func(s accusation) object {
			return object{"name": s.name, "encoding": hexOf(s.evidence.Append(nil)), "liars": each(s.equivocators, NodeID.String)}
		}),
		"outcome_proofs": each(outcomeSamples(), func(s claim[*OutcomeProof]) object {
			proven, _ := networkWith(func(*Genesis) {}).VerifyOutcome(s.value)
			return object{"name": s.name, "valid": s.want == nil, "encoding": hexOf(s.value.Encode()), "cycle": proven.Cycle, "reason": proven.Reason, "part": proven.Part}
		}),
		"first_handover": hexOf(handoverChain(1)[0].Append(nil)),
		"handovers": each(handoverSamples(), func(s claim[Handover]) object {
			return object{"name": s.name, "valid": s.want == nil, "encoding": hexOf(s.value.Append(nil))}
		}),
		"malformed": each(malformedSamples(), func(s malformed) object {
			return object{"name": s.name, "type": s.kind, "encoding": hexOf(s.bytes)}
		}),
	}
}

func TestVectors(t *testing.T) {
	const path = "testdata/vectors.json"
	want, err := json.MarshalIndent(vectors(), "", " ")
	if want = append(want, '\n'); err == nil && *update {
		err = os.WriteFile(path, want, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%s is not what this code makes (%v). A change to signed bytes breaks every client; if it is meant, run go test -update", path, err)
	}
}
