package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// The keys that have signed a closing state may be the very ones that were stolen. So a recovery begins only at one that each
// signer's own audits have held against the history, and its approval names that one, for whoever restores a node.

// Results names the folder of one's own earlier audits, and the key that has signed them. It is zero if there is none.
type Results struct {
	Dir string
	Key edsig.Signer
}

// use passes over so many of the latest results.
func (r Results) use(ctx context.Context, a *audit.Audit, back int) error {
	if ctx.Value(everyBookKey{}) != nil {
		a.DraftEveryBook()
	}
	if r.Dir == "" && a.BeginsAtClosingState() {
		return errors.New("the export does not go back to the genesis: give the results of your audits of it")
	} else if r.Dir == "" {
		return nil
	}
	return a.ReadResults(r.Dir, r.Key, back)
}

var errUncheckedStart = errors.New("the plan begins at a closing state that no audit of yours has checked: do not sign it, and plan again")

// chooseStart returns [protocol.Recovery.From].
func (q Request) chooseStart(remains *audit.Remains) (string, error) {
	if q.from != nil {
		if *q.from != "" && !remains.Council.Network().RecoversFromClosingStates() {
			return "", errors.New("only a network that has switched to protocol version 4 can be recovered from a closing state")
		}
		return *q.from, requireChecked(*q.from, len(remains.Began), remains.Checked)
	}
	if !remains.Council.Network().RecoversFromClosingStates() || !slices.ContainsFunc(remains.Began, func(s daily.Signed) bool { return s.Height > 0 }) {
		return "", nil
	}
	var from []byte
	for _, s := range remains.Began {
		digest := s.Digest()
		from = append(from, digest[:]...)
	}
	return string(from), nil
}

func requireChecked(from string, auditLogs int, checked []protocol.Hash) error {
	digests := protocol.Recovery{From: from}.ClosingStates()
	unchecked := func(digest protocol.Hash) bool {
		return digest != (protocol.Hash{}) && !slices.Contains(checked, digest)
	}
	if from != "" && (len(digests) != auditLogs || slices.ContainsFunc(digests, unchecked)) {
		return errUncheckedStart
	}
	return nil
}

// checkOwnStart is chooseStart for an issuer, who has only its own ledger's part.
func (q Request) checkOwnStart(ctx context.Context, g protocol.Group) error {
	if *q.from == "" {
		return nil
	}
	a, err := audit.NewOfLedger(q.Network.Original(), q.History, g)
	if err == nil {
		err = q.Results.use(ctx, a, 0)
	}
	if err != nil {
		return err
	}
	a.Lost(g, nil, nil)
	report, err := a.RunLedger(ctx)
	if err != nil {
		return err
	} else if !report.Passed {
		return report.Finding
	}
	return requireChecked(*q.from, 1, report.Checked)
}

// closing returns the closing state at which an audit log is to be restored. Its file is nil for the genesis.
func (s source) closing(name auditlog.Name) (daily.Log, *daily.ClosingFile, error) {
	log, err := s.log(name)
	i := slices.Index(auditlog.Names(s.net, s.group), name)
	if err != nil || i >= len(s.from) || s.from[i] == (protocol.Hash{}) {
		return log, nil, err
	}
	for _, file := range slices.Backward(log.Closings) {
		if signed, err := file.Signed(s.net); err == nil && signed.Digest() == s.from[i] {
			return log, &file, nil
		}
	}
	return log, nil, fmt.Errorf("%s lacks the closing state %x, at which the plan begins, or has it only with damage", s.dir, s.from[i])
}

// adopt brings a state machine to the closing state at which it is to be restored, if there is one, and returns its head.
func (m *stateMachine) adopt(ctx context.Context, from source) (auditlog.Head, error) {
	log, file, err := from.closing(m.name)
	if file == nil {
		return auditlog.Head{}, err
	}
	signed, state, err := file.State(from.net)
	if err != nil {
		return signed.Head, err
	}
	blobs, out := log.Blobs(), batches{put: func(blobs ...[]byte) error { return m.feed(ctx, nil, blobs) }}
	err = daily.Walk(state.Contents, archive.Contents{}, true, func(hashes []protocol.Hash, kept bool, take func([]byte) error) error {
		get := blobs.Volume
		if kept {
			get = blobs.Kept
		}
		for _, hash := range hashes {
			blob, err := get(hash)
			if err == nil {
				err = errors.Join(ctx.Err(), take(blob), out.add(blob))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err := errors.Join(err, out.flush()); err != nil {
		return signed.Head, err
	}
	if err := m.Adopt(ctx, state); err != nil {
		return signed.Head, err
	}
	if m.log != nil {
		m.log.after = signed.Height
	}
	if m.books != nil {
		m.takenBefore = m.books.Taken()
	}
	return signed.Head, nil
}

// fillArchive copies into the archive folder all that the export has from before the closing state at which a state machine was restored.
func (m *stateMachine) fillArchive(ctx context.Context, from source) error {
	log, file, err := from.closing(m.name)
	if file == nil {
		return err
	}
	out := batches{put: m.node.Fetcher.PutArchived}
	err = log.EachBlob(file.After, func(blob []byte) error { return errors.Join(ctx.Err(), out.add(blob)) })
	return errors.Join(err, out.flush())
}

// batches stores blobs many at a time, since each call syncs the disk.
type batches struct {
	put   func(...[]byte) error
	blobs [][]byte
	size  int
}

func (b *batches) add(blob []byte) error {
	b.blobs = append(b.blobs, blob)
	b.size += len(blob)
	if b.size < syncBytes {
		return nil
	}
	return b.flush()
}

func (b *batches) flush() error {
	blobs := b.blobs
	b.blobs = nil
	b.size = 0
	if len(blobs) == 0 {
		return nil
	}
	return b.put(blobs...)
}
