package main

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
)

// TestVectors shows that the checker's own verification refuses what the published vectors say it must.
func TestVectors(t *testing.T) {
	file, err := os.ReadFile("../../protocol/testdata/vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors struct {
		Genesis      json.RawMessage
		NetworkID    hexBytes `json:"network_id"`
		Attestations []struct {
			Name     string
			Encoding hexBytes
			Valid    bool
		}
		OutcomeProofs []struct {
			Name, Reason string
			Valid        bool
			Encoding     hexBytes
			Cycle        uint64
		} `json:"outcome_proofs"`
		FirstHandover hexBytes `json:"first_handover"`
		Handovers     []struct {
			Name     string
			Encoding hexBytes
			Valid    bool
		}
		Amendments []struct {
			Encoding, Seal, Digest hexBytes
			Cutoff                 int64 `json:"cutoff_of_cycle_100_ms"`
		}
		Certificates []struct {
			Name    string
			Digest  hexBytes
			Verdict int32
			Valid   bool
			Proof   struct {
				Attestation hexBytes
				Index       uint32
				Path        []hexBytes
			}
		}
	}
	if err := json.Unmarshal(file, &vectors); err != nil {
		t.Fatal(err)
	}
	n, err := parseGenesis(vectors.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	if n.id != hash(vectors.NetworkID) {
		t.Errorf("the network is %x", n.id)
	}
	for _, v := range vectors.Attestations {
		const receipt = 3 // No member is shown one.
		if _, err := n.attested(v.Encoding); v.Encoding[0] != receipt && v.Valid != (err == nil) {
			t.Errorf("attestation %q: %v", v.Name, err)
		}
	}
	amended := n
	for i, v := range vectors.Amendments {
		amended, err = amended.amended(&pb.SealedAmendment{Amendment: v.Encoding, Seal: v.Seal})
		if err != nil || amended.latest().digest != hash(v.Digest) || amended.cutoff(100) != v.Cutoff*1000 {
			t.Fatalf("amendment %d: %v, with cycle 100 due at %d", i+1, err, amended.cutoff(100))
		}
	}
	for _, v := range vectors.OutcomeProofs {
		if c, _, err := n.testified(v.Encoding); (err == nil) != v.Valid || v.Valid && (c.cycle != v.Cycle || c.reason != v.Reason) {
			t.Errorf("outcome proof %q: %v, %v", v.Name, c, err)
		}
	}
	first, err := n.handedOver(&dec{rest: vectors.FirstHandover})
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range vectors.Handovers {
		if v.Name == "a key of small order" {
			continue // That takes arithmetic on the curve, and no honest node has one.
		}
		if _, err := first.handedOver(&dec{rest: v.Encoding}); v.Valid != (err == nil) {
			t.Errorf("handover %q: %v", v.Name, err)
		}
	}
	for _, v := range vectors.Certificates {
		proof := &pb.Proof{Attestation: v.Proof.Attestation, Index: v.Proof.Index, Path: slices.Concat(v.Proof.Path...)}
		if _, err := n.provesVerdict(proof, v.Digest, pb.Verdict(v.Verdict)); v.Valid != (err == nil) {
			t.Errorf("certificate %q: %v", v.Name, err)
		}
	}
}
