package consensus

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

const walFile = "wal"

// maxWAL is the size of the file between heights. It is filled with zeros, so that
// a sync changes nothing but its contents: an append costs three times as much.
const maxWAL = 1 << 20

// fromSigner marks the copy of a vote that is written as it is signed. It is for the
// signer alone: the consensus counts that vote later, and a replay must do the same.
const fromSigner = "signer"

// wal is CometBFT's write-ahead log, in CometBFT's encoding. It holds one height, and the next
// overwrites it, since a stored block makes those records useless. Each height seals its records with
// a new salt, so that nothing which an older one left behind, in a hole of a torn write or inside a
// Byzantine node's block, is read as a record. CometBFT syncs before and after everything that it
// signs and at the end of each height. Here the signer decides, and that is once a block if all goes
// well.
type wal struct {
	engine *engine
	path   string
	file   vfs.File
	salt   [8]byte
	end    int64        // Where the records of this height stop in the file.
	unsent bytes.Buffer // Those that are not yet in the file.

	after  int64 // The height that the records to replay follow.
	replay []consensus.WALMessage
}

// openWAL rewrites the WAL as the end-of-height marker for the last stored block,
// and the whole records that followed it. So there is never a torn tail, nor a
// missing marker that would make a later replay skip this height and its lock.
func openWAL(e *engine, after int64) (*wal, error) {
	w := &wal{engine: e, path: filepath.Join(e.log.cfg.Dir, walFile), after: after}
	data, err := disk.ReadOrSalvage(w.path, e.log.cfg.Log)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var known bool
	w.replay, known = recordsAfter(after, data)
	if !known {
		return nil, disk.UnknownFormat(w.path)
	}
	for _, record := range w.replay {
		if vote := voteIn(peek(record)); vote != nil {
			e.log.signer.recall(vote)
		}
	}
	e.log.signer.recalled = true
	return w, w.rewrite(after, w.replay)
}

// recordsAfter returns the whole records in a WAL's file that follow the end of a height, unless its format is not known.
func recordsAfter(height int64, data []byte) (records []consensus.WALMessage, known bool) {
	ended := int64(-1)
	var salt [8]byte
	first, _ := unseal(data)
	copy(salt[:], first)
	for {
		contents, _ := unseal(data)
		encoded, ours := bytes.CutPrefix(contents, salt[:])
		if !ours {
			return records, true // After the last record, or where a write was torn.
		}
		data = data[sealSize+len(contents):]
		record, err := consensus.NewWALDecoder(bytes.NewReader(encoded)).Decode()
		if err != nil {
			return records, ended >= 0 // The first record is always this node's own marker.
		}
		if end, ok := record.Msg.(consensus.EndHeightMessage); ok {
			ended = end.Height
		} else if ended == height {
			records = append(records, record.Msg)
		}
	}
}

func (w *wal) rewrite(after int64, records []consensus.WALMessage) (err error) {
	var data bytes.Buffer
	rand.Read(w.salt[:])
	for _, record := range append([]consensus.WALMessage{consensus.EndHeightMessage{Height: after}}, records...) {
		if err := w.add(&data, record); err != nil {
			return err
		}
	}
	w.end = int64(data.Len())
	data.Write(make([]byte, max(0, maxWAL-data.Len())))
	if err := replaceSynced(w.path, data.Bytes()); err != nil {
		return err
	}
	file, err := vfs.OpenFile(w.path, os.O_WRONLY, 0)
	if err == nil {
		w.file = file // Otherwise the closed one stays, and fails every write.
	}
	return err
}

// begin starts the next height. Until its first sync the file still shows the last.
func (w *wal) begin(end consensus.EndHeightMessage) error {
	grown := w.end > maxWAL
	w.unsent.Reset()
	if grown {
		w.unsent = bytes.Buffer{}
		return errors.Join(w.file.Close(), w.rewrite(end.Height, nil))
	}
	w.end = 0
	rand.Read(w.salt[:])
	return w.add(&w.unsent, end)
}

func (w *wal) add(to *bytes.Buffer, record consensus.WALMessage) error {
	var encoded bytes.Buffer
	if err := encodeWAL(&encoded, record); err != nil {
		return err
	}
	to.Write(seal(to.AvailableBuffer(), w.salt[:], encoded.Bytes()))
	return nil
}

func (w *wal) flush() error {
	_, err := w.file.WriteAt(w.unsent.Bytes(), w.end)
	w.end += int64(w.unsent.Len())
	w.unsent.Reset()
	return err
}

func encodeWAL(to io.Writer, record consensus.WALMessage) error {
	return consensus.NewWALEncoder(to).Encode(&consensus.TimedWALMessage{Time: voteTime(0), Msg: record})
}

// peek returns the message in a record, whose own type is not exported, or nil.
func peek(record consensus.WALMessage) *cmtcons.MsgInfo {
	pb, _ := consensus.WALToProto(record) // Writing the record reports any error.
	return pb.GetMsgInfo()
}

func voteIn(info *cmtcons.MsgInfo) *types.Vote {
	if info == nil {
		return nil
	}
	vote, _ := types.VoteFromProto(info.Msg.GetVote().GetVote())
	return vote
}

// Write is called with each message and timeout just before CometBFT handles it.
func (w *wal) Write(record consensus.WALMessage) error {
	if _, ok := record.(types.EventDataRoundState); ok {
		return nil // Replay only prints these.
	}
	if info := peek(record); info != nil {
		w.engine.beforeHandling(info)
	}
	err := w.add(&w.unsent, record)
	if err == nil && w.unsent.Len() > maxWAL {
		err = w.flush()
	}
	return w.check(err)
}

// WriteSync is called with this node's own messages, which the signer has made safe
// already, and with the end of a height, whose block is already synced.
func (w *wal) WriteSync(record consensus.WALMessage) error {
	if end, ok := record.(consensus.EndHeightMessage); ok {
		return w.check(w.begin(end))
	}
	if info := peek(record); info != nil {
		w.engine.pushProposal(&info.Msg)
	}
	return w.Write(record)
}

// FlushAndSync is called before each signature. The signer calls sync if it must.
func (w *wal) FlushAndSync() error { return nil }

// syncWith syncs the WAL with this node's vote at its end, after all that led to it.
func (w *wal) syncWith(vote *types.Vote) error {
	message := cmtcons.Message{Sum: &cmtcons.Message_Vote{Vote: &cmtcons.Vote{Vote: vote.ToProto()}}}
	record, err := consensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_MsgInfo{MsgInfo: &cmtcons.MsgInfo{Msg: message, PeerID: fromSigner}}})
	if err == nil {
		err = w.add(&w.unsent, record)
	}
	if err != nil {
		return w.check(err)
	}
	return w.sync()
}

func (w *wal) sync() error {
	if err := w.flush(); err != nil {
		return w.check(err)
	}
	return w.check(syncData(w.file))
}

// check is needed since CometBFT only logs most failures of its WAL.
func (w *wal) check(err error) error {
	if err != nil {
		w.engine.log.fail(fmt.Errorf("writing the consensus WAL: %w", err))
	}
	return err
}

func (w *wal) SearchForEndHeight(height int64, _ *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	if height != w.after {
		return nil, false, nil
	}
	return io.NopCloser(&replayer{wal: w}), true, nil
}

func (w *wal) Start() error { return nil }
func (w *wal) Wait()        {}

// Stop may be called twice.
func (w *wal) Stop() error {
	if w.file == nil {
		return nil
	}
	err := errors.Join(w.flush(), w.file.Close())
	w.file = nil
	return err
}

// replayer hands over one record at a time, so that the engine can prepare for each
// exactly as it did when the record was written.
type replayer struct {
	wal    *wal
	record bytes.Buffer
}

func (r *replayer) Read(p []byte) (int, error) {
	for w := r.wal; r.record.Len() == 0 && len(w.replay) > 0; w.replay = w.replay[1:] {
		if info := peek(w.replay[0]); info.GetPeerID() == fromSigner {
			continue
		} else if info != nil {
			w.engine.beforeHandling(info)
		}
		if err := encodeWAL(&r.record, w.replay[0]); err != nil {
			return 0, err
		}
	}
	return r.record.Read(p)
}
