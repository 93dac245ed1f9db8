package client

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// answerInRange saves every row for cycle 3, in the middle of a larger batch, and proves them together.
func (f *fake) answerInRange(r *pb.SubmitRequest, slot protocol.Slot) *pb.SubmitResponse {
	items, response := [][]byte{{1}, {2}, {3}}, new(pb.SubmitResponse)
	for _, m := range r.Obligations {
		response.Answers = append(response.Answers, &pb.Answer{Cycle: 3, Attestation: new(uint32), Index: uint32(len(items))})
		items = append(items, protocol.AppendAnswer(nil, new(api.ToObligation(m)), protocol.Answer{Cycle: 3}))
	}
	tree := protocol.TreeOf(append(items, []byte{4}, []byte{5}))
	response.Attestations = [][]byte{f.attest(tree.Claim(slot)).Append(nil)}
	response.RangePaths = [][]byte{api.FromPath(tree.RangePath(3, len(r.Obligations)))}
	return response
}

var firstAnswers = protocol.Slot{Kind: protocol.Answers, Number: 1}

func TestAProofBuiltOnDemandIsTheOneThatComesUnasked(t *testing.T) {
	w := newWorld(t)
	var rows []protocol.Obligation
	for i := range 37 {
		rows = append(rows, w.obligation(fmt.Sprint(i)))
	}
	for _, f := range w.fakes {
		f.submit = func(r *pb.SubmitRequest) *pb.SubmitResponse { return w.fakes[0].answerInRange(r, firstAnswers) }
	}
	sparing := New(w.Network(), DialWith(w.dialer), ProofsOnDemand())
	defer sparing.Close()
	usual, err := w.alice.Submit(w.ctx, rows...)
	w.must(err)
	alice := sparing.As("alice", key("alice"))
	spare, err := alice.Submit(w.ctx, rows...)
	w.must(err)
	for i := range rows {
		w.must(w.Network().VerifyAnswer(&rows[i], spare[i].Answer, spare[i].BuildProof()))
		if spare[i].Proof != nil || usual[i].BuildProof() != usual[i].Proof || !reflect.DeepEqual(spare[i].BuildProof(), usual[i].Proof) {
			t.Fatalf("row %d has the proofs %+v and %+v", i, spare[i].BuildProof(), usual[i].Proof)
		}
	}
	if got := alice.seen.Point().At(api.BatchMark(0)); got != 1 {
		t.Errorf("the handle's reads will wait for batch %d, not 1", got)
	}
}

func TestAFalseRangeIsNotBelieved(t *testing.T) {
	w := newWorld(t)
	sent := cargo{rows: spell([]protocol.Obligation{w.obligation("a"), w.obligation("b"), w.obligation("c")})}
	believes := func(slot protocol.Slot, spoil func(*pb.SubmitResponse)) bool {
		w.fakes[0].submit = func(r *pb.SubmitRequest) *pb.SubmitResponse {
			response := w.fakes[0].answerInRange(r, slot)
			spoil(response)
			return response
		}
		_, err := w.alice.submitSigned(w.ctx, w.seat(0), &sent, new(try))
		return err == nil
	}
	leave := func(*pb.SubmitResponse) {}
	if !believes(firstAnswers, leave) {
		t.Fatal("the true range is not believed")
	}
	if believes(protocol.Slot{Kind: protocol.Answers, Stream: 1, Number: 1}, leave) || believes(protocol.Slot{Kind: protocol.BatchStored, Number: 1}, leave) {
		t.Error("the claim of another shard or kind is believed")
	}
	for name, spoil := range map[string]func(*pb.SubmitResponse){
		"another cycle": func(r *pb.SubmitResponse) { r.Answers[1].Cycle++ },
		"another index": func(r *pb.SubmitResponse) { r.Answers[2].Index++ },
		"a refusal":     func(r *pb.SubmitResponse) { r.Answers[0].Refusal = api.Refusal(protocol.Conflict, "") },
		"no proof":      func(r *pb.SubmitResponse) { r.Answers[2].Attestation = new(uint32(1)) },
		"another path":  func(r *pb.SubmitResponse) { r.RangePaths[0][0]++ },
		"an idle attestation": func(r *pb.SubmitResponse) {
			r.Attestations = slices.Repeat(r.Attestations, 2)
			r.RangePaths = slices.Repeat(r.RangePaths, 2)
		},
	} {
		if believes(firstAnswers, spoil) {
			t.Errorf("a range with %s is believed", name)
		}
	}
}

func TestARepeatedAnswerIsProvedForEachOfItsRows(t *testing.T) {
	w := newWorld(t)
	sent := cargo{rows: spell([]protocol.Obligation{w.obligation("a"), w.obligation("b"), w.obligation("c")})}
	submit := func(spoil func(*pb.SubmitResponse)) ([]ballot[rowAnswer], error) {
		w.fakes[0].submit = func(r *pb.SubmitRequest) *pb.SubmitResponse {
			response := w.fakes[0].answerInRange(r, firstAnswers)
			response.Answers = response.Answers[:2]
			response.Answers[1].Repeats = 1
			spoil(response)
			return response
		}
		return w.alice.submitSigned(w.ctx, w.seat(0), &sent, new(try))
	}
	for _, onDemand := range []bool{false, true} {
		w.alice.client.proofsOnDemand = onDemand
		ballots, err := submit(func(*pb.SubmitResponse) {})
		w.must(err)
		for row := range sent.rows.Len() {
			w.must(w.Network().VerifyAnswer(sent.salted(row), protocol.Answer{Cycle: 3}, answerOf(ballots[row]).BuildProof()))
		}
	}
	for name, spoil := range map[string]func(*pb.SubmitResponse){
		"too few repeats":  func(r *pb.SubmitResponse) { r.Answers[1].Repeats = 0 },
		"too many repeats": func(r *pb.SubmitResponse) { r.Answers[1].Repeats = 2 },
		"repeats that wrap": func(r *pb.SubmitResponse) {
			r.Answers[0].Repeats = 1<<32 - 1
			r.Answers[1].Repeats = 2
		},
		"another cycle":   func(r *pb.SubmitResponse) { r.Answers[1].Cycle++ },
		"no range":        func(r *pb.SubmitResponse) { r.RangePaths = nil },
		"no proof":        func(r *pb.SubmitResponse) { r.Answers[1].Attestation = nil },
		"a missing proof": func(r *pb.SubmitResponse) { r.Answers[1].Attestation = new(uint32(1)) },
	} {
		if _, err := submit(spoil); err == nil {
			t.Errorf("a response with %s is believed", name)
		}
	}
}

func usualAnswers(t testing.TB, pairs int) []byte {
	answers := []*pb.Answer{{Cycle: 300, Attestation: new(uint32), Index: 200}, {Kept: api.Refusal(protocol.Unmatched, ""), Differs: 4, Attestation: new(uint32)}}
	data, err := proto.Marshal(&pb.SubmitResponse{Answers: slices.Repeat(answers, pairs), Attestations: [][]byte{{1}}, Trickle: true})
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestUsualAnswersNeedNoGeneratedCode(t *testing.T) {
	answers, _ := takeAnswers(usualAnswers(t, 500))
	if len(answers) != 1000 || answers[1].Kept != answers[999].Kept {
		t.Errorf("it took %d answers of 1,000, which should share one reason", len(answers))
	}
}

func FuzzDecodeAnswers(f *testing.F) {
	usual := usualAnswers(f, 2)
	for _, seed := range []string{
		"", "\x0a\x00", "\x08\x01", "\x0a\x01\x10", "\x0a\x04\x10\x01\x10\x02", "\x0a\x03\x90\x00\x01", "\x0a\x02\x0a\x05",
		"\x0a\x04\x42\x02\x08\x01", "\x0a\x05\x0a\x03\x0a\x01\xff", "\x0a\x03\x32\x01\x00", "\x0a\x04\x0a\x00\x4a\x00", "\x0a\x02\x20\x01",
	} {
		f.Add(append([]byte(seed), usual...))
		f.Add(append(slices.Clone(usual), seed...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want pb.SubmitResponse
		left := allowance{fields: 20, parts: maxPartsInResponse, items: maxItemsInResponse}
		good := left.covers(data, want.ProtoReflect().Descriptor(), 0) && proto.Unmarshal(data, &want) == nil
		err := boundedCodec{maxFields: func() int { return 20 }}.UnmarshalRead(t.Context(), bytes.NewBuffer(data), &got)
		if good != (err == nil) || good && !proto.Equal(&got, &want) {
			t.Fatalf("it gives %v and %v, not %v and %v", &got, err, &want, good)
		}
	})
}

// A Byzantine authority has true answers to three rows, and may do anything to their bytes but sign for others.
func FuzzOnlyProvedAnswersAreBelieved(f *testing.F) {
	f.Add([]byte{}, uint8(0), true)
	f.Add([]byte{}, uint8(1), true)
	f.Add([]byte{0, 3, 1}, uint8(0), false)
	f.Add([]byte{0, 5, 1}, uint8(0), true)
	f.Fuzz(func(t *testing.T, edits []byte, swap uint8, onDemand bool) {
		w := newWorld(t)
		w.alice.client.proofsOnDemand = onDemand
		sent := cargo{rows: spell([]protocol.Obligation{w.obligation("a"), w.obligation("b"), w.obligation("c")})}
		w.fakes[0].submit = func(r *pb.SubmitRequest) *pb.SubmitResponse {
			other := int(swap) % len(r.Obligations)
			r.Obligations[0], r.Obligations[other] = r.Obligations[other], r.Obligations[0]
			data, _ := proto.Marshal(w.fakes[0].answerInRange(r, firstAnswers))
			for e := edits; len(e) >= 3; e = e[3:] {
				data[(int(e[0])<<8|int(e[1]))%len(data)] ^= e[2]
			}
			response := new(pb.SubmitResponse)
			response.ProtoReflect().SetUnknown(data)
			return response
		}
		ballots, err := w.alice.submitSigned(w.ctx, w.seat(0), &sent, new(try))
		if len(edits) == 0 && swap == 0 {
			w.must(err)
		}
		for i, b := range ballots {
			a := answerOf(b)
			if proof := a.BuildProof(); proof != nil {
				w.must(w.Network().VerifyAnswer(sent.salted(i), a.Answer, proof))
				if a.Answer != (protocol.Answer{Cycle: 3}) {
					t.Errorf("row %d is proved to have the answer %+v", i, a.Answer)
				}
			} else if a.Answered && (!a.Refused() || b.need < believed(protocol.Council)) {
				t.Errorf("one authority's word gives row %d the answer %+v", i, a.Answer)
			}
		}
	})
}

// answerOf returns what a ballot says, which is nothing if it counts for nothing.
func answerOf(b ballot[rowAnswer]) (a Answer) {
	if b.need > 0 {
		b.value.write(&a)
	}
	return a
}
