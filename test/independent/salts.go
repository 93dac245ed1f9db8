package main

// A proposal's hash of a ledger's legs has a salt, which no member is told. This file reads the salts from each ledger's
// audit log, as its issuer. They need no trust, since no other salt gives the certified hash.

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "korvane.example/korvane/api/korvane/v1"
)

// readSalts notes the salt of every lock up to a cycle whose commit all replicas have applied.
func (r *run) readSalts(last uint64) error {
	return r.await("the ledgers' audit logs", func(ctx context.Context) {
		dice := r.dice("salts")
		for _, ledger := range ledgers {
			var auditLog []byte
			for auditLog == nil && sleep(ctx, 100*time.Millisecond) {
				auditLog = r.readAuditLog(ctx, pick(dice, groups[ledger]))
			}
			salts, unstaged := saltsIn(auditLog, ledger, last)
			r.record.add(entry{Kind: noteSalts, Bytes: salts})
			r.record.add(entry{Kind: noteUnstaged, Bytes: unstaged})
		}
	})
}

// readAuditLog returns all of a replica's audit log, or nil.
func (r *run) readAuditLog(ctx context.Context, node int) (auditLog []byte) {
	issuer := r.authToken("", groupOf(node))
	signed, ok := r.call(ctx, node, &pb.SignTapeRequest{Pass: issuer}).(*pb.SignTapeResponse)
	if !ok {
		return nil
	}
	head := dec{rest: signed.Attestation}
	request := toJSON(naming(r.caller, node, &pb.ReadTapeRequest{Pass: issuer, Frames: head.attestation().number}))
	envelope := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...)
	response, err := r.post(ctx, &entry{Kind: "ReadTape", Node: node}, "application/connect+json", envelope)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	stream, err := io.ReadAll(response.Body)
	for d := (dec{rest: stream}); err == nil && len(d.rest) > 0; {
		flags := d.byte()
		body := d.raw(min(int(binary.BigEndian.Uint32(d.raw(4))), len(stream)))
		if flags != 0 {
			var end struct{ Error *connectError }
			if json.Unmarshal(body, &end) != nil || end.Error != nil {
				return nil
			}
			return auditLog
		}
		var part pb.ReadTapeResponse
		err = protojson.Unmarshal(body, &part)
		auditLog = append(auditLog, part.Data...)
	}
	return nil
}

// saltsIn returns the hash of each lock's part, followed by its salt. spec/ leaves the form of an entry to
// the code, so it takes for a lock any bytes that read as one, and whose part has the hash that their proposal names.
// For a part that builds on a stage, it also returns its hash followed by the one that it would have if it had brought all its legs.
func saltsIn(auditLog []byte, ledger int, last uint64) (salts, unstaged []byte) {
	const lockTag, stageTag = 1, 9
	stages := stages{}
	for i, b := range auditLog {
		d := dec{rest: auditLog[i+1:]}
		if b == stageTag {
			maps.Copy(stages, stages.readings(&d))
		}
		if b != lockTag || len(auditLog)-i < 5*len(hash{}) {
			continue
		}
		p := d.proposal()
		if d.bad || p.cycle > last {
			continue
		}
		if part, found := stages.readings(&d)[p.parts[ledger]]; found {
			salts = slices.Concat(salts, p.parts[ledger][:], part.salt)
			if whole := part.leaf(); part.staged {
				unstaged = slices.Concat(unstaged, p.parts[ledger][:], whole[:])
			}
		}
	}
	return salts, unstaged
}

// unstaged returns the hash that a part would have if it had brought all its legs.
func (j *judge) unstaged(part hash) hash {
	for _, e := range j.notesOf(noteUnstaged) {
		for pair := range slices.Chunk(e.Bytes, 2*len(part)) {
			if hash(pair) == part {
				return hash(pair[len(part):])
			}
		}
	}
	return part
}

// salts returns the salt of each part, by the part's hash.
func (j *judge) salts() map[hash][]byte {
	salts := map[hash][]byte{}
	for _, e := range j.notesOf(noteSalts) {
		for pair := range slices.Chunk(e.Bytes, len(hash{})+saltSize) {
			salts[hash(pair)] = pair[len(hash{}):]
		}
	}
	return salts
}
