package audit

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A shard report is what the audit of one shard hands to the audit of the council. Its file is a title, and then parts, each
// after its length in four bytes. A closed cycle has one part for each chunk of its contribution, and then one with the
// cancellations that the audit itself counted. The open cycle has only the chunks. The last part is the conclusion, in JSON. The file ends with that part's
// offset in eight bytes, the hash of all before the hash, and the auditor's signature of that hash.
const (
	shardReportTitle = "korvane shard report 6\n"
	shardReportTail  = 8 + sha256.Size + ed25519.SignatureSize
)

// ShardReportFile returns the name of a shard's report.
func ShardReportFile(shard int) string { return fmt.Sprintf("shard-%d.report", shard) }

// A conclusion is what the audit of a shard found.
type conclusion struct {
	Genesis protocol.Key `json:"genesis_hash"`
	Shard   int          `json:"shard"`
	// Header is that of the audit log, with its signed head and the handovers before it. A damaged audit log has none.
	Header  []byte   `json:"header"`
	Finding *Finding `json:"finding"`
	// Before counts the closed cycles that the report leaves out, since the audit of the council begins after them.
	Before uint64 `json:"before,omitzero"`
	// Cycles has the offset of each later closed cycle's first part.
	Cycles []int64 `json:"cycles"`
	// Open is that of the open cycle, or zero if there is a finding.
	Open int64 `json:"open"`
	// Governed has the hash of all amendments and mandates at each closed cycle's cut.
	Governed []protocol.Key `json:"governed"`
	// Amendments has all that the shard had where its audit log ends.
	Amendments []amendmentMark `json:"amendments"`

	Saved        uint64 `json:"saved"`
	Signatures   uint64 `json:"signatures"`
	Attestations uint64 `json:"attestations"`
}

func (c *conclusion) closed() uint64 { return c.Before + uint64(len(c.Cycles)) }

// contradicts reports whether the shard is known to have had other amendments or mandates by a cycle's cut.
func (c *conclusion) contradicts(cycle uint64, governed protocol.Key) bool {
	return cycle > c.Before && cycle-c.Before <= uint64(len(c.Governed)) && c.Governed[cycle-c.Before-1] != governed
}

// A shardReportWriter remembers its first error, for finish to return.
type shardReportWriter struct {
	path   string
	file   *os.File
	out    *bufio.Writer
	sum    hash.Hash
	offset int64
}

// createShardReport writes beside the path, so that only a whole report has its name.
func createShardReport(path string) (*shardReportWriter, error) {
	file, err := disk.CreateBeside(path)
	if err != nil {
		return nil, err
	}
	w := &shardReportWriter{path: path, file: file, sum: sha256.New()}
	w.out = bufio.NewWriterSize(io.MultiWriter(file, w.sum), 64<<10)
	w.write([]byte(shardReportTitle))
	return w, nil
}

func (w *shardReportWriter) write(data []byte) {
	_, _ = w.out.Write(data) // Flush reports it.
	w.offset += int64(len(data))
}

func (w *shardReportWriter) part(data []byte) {
	w.write(binary.BigEndian.AppendUint32(nil, uint32(len(data))))
	w.write(data)
}

// finish returns the report's hash.
func (w *shardReportWriter) finish(c conclusion, key edsig.Signer) (sum protocol.Hash, _ error) {
	data, err := json.Marshal(c)
	offset := w.offset
	w.part(data)
	w.write(binary.BigEndian.AppendUint64(nil, uint64(offset)))
	if err := errors.Join(err, w.out.Flush()); err != nil {
		return sum, err
	}
	sum = protocol.Hash(w.sum.Sum(nil))
	signature, err := key.Sign(sum)
	if err != nil {
		return sum, err
	}
	_, err = w.file.Write(append(sum[:], signature[:]...))
	if err := errors.Join(err, w.file.Sync(), w.file.Close()); err != nil {
		return sum, err
	}
	if err := os.Rename(w.file.Name(), w.path); err != nil {
		return sum, err
	}
	return sum, disk.SyncDir(filepath.Dir(w.path))
}

// abandon removes a report, unless it was finished.
func (w *shardReportWriter) abandon() {
	_ = w.file.Close()
	_ = os.Remove(w.file.Name())
}

// A shardReport is an open file whose hash and signature have been checked.
type shardReport struct {
	conclusion
	file *os.File
	size int64
	sum  protocol.Hash
}

func (a *Audit) openShardReport(path string, shard int) (*shardReport, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r := &shardReport{file: file}
	err = r.load(a.key.Public())
	if err == nil && (r.Genesis != a.genesis.ID || r.Shard != shard) {
		err = fmt.Errorf("it is of shard %d of genesis %x", r.Shard, r.Genesis[:])
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w; audit that shard again", path, err), file.Close())
	}
	return r, nil
}

var (
	errDamagedReport = errors.New("it is damaged, or is no shard report of this version")
	errForeignReport = errors.New("its signature is damaged, or your key has not signed it")
)

func (r *shardReport) load(auditor protocol.Key) error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	r.size = info.Size()
	title, tail := make([]byte, len(shardReportTitle)), make([]byte, shardReportTail)
	if r.size < int64(len(title)+len(tail)) {
		return errDamagedReport
	}
	_, errTitle := r.file.ReadAt(title, 0)
	_, errTail := r.file.ReadAt(tail, r.size-shardReportTail)
	sum := sha256.New()
	_, errAll := io.Copy(sum, io.NewSectionReader(r.file, 0, r.size-shardReportTail+8))
	if err := errors.Join(errTitle, errTail, errAll); err != nil {
		return err
	}
	r.sum = protocol.Hash(sum.Sum(nil))
	if string(title) != shardReportTitle || !bytes.HasPrefix(tail[8:], r.sum[:]) {
		return errDamagedReport
	}
	if !edsig.VerifyOnce(auditor, r.sum, edsig.Signature(tail[8+sha256.Size:])) {
		return errForeignReport
	}
	last := partReader{report: r, offset: int64(binary.BigEndian.Uint64(tail))}
	data, err := last.next()
	if err != nil {
		return err
	}
	return json.Unmarshal(data, &r.conclusion)
}

// A partReader goes through a report's parts. Each has an offset of its own.
type partReader struct {
	report *shardReport
	offset int64
}

// cycle returns a reader at the first chunk of a cycle that the report has.
func (r *shardReport) cycle(cycle uint64) *partReader {
	if cycle > r.closed() {
		return &partReader{report: r, offset: r.Open}
	}
	return &partReader{report: r, offset: r.Cycles[cycle-r.Before-1]}
}

func (p *partReader) next() ([]byte, error) {
	var length [4]byte
	if _, err := p.report.file.ReadAt(length[:], p.offset); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(length[:]))
	if size > p.report.size {
		return nil, errDamagedReport
	}
	data := make([]byte, size)
	_, err := p.report.file.ReadAt(data, p.offset+int64(len(length)))
	p.offset += int64(len(length)) + size
	return data, err
}

func parsePart[T any](p *partReader, read func(*wire.Reader) T) (v T, err error) {
	data, err := p.next()
	if err == nil {
		v, err = wire.Parse(data, read)
	}
	if err != nil {
		return v, fmt.Errorf("%s: %w", p.report.file.Name(), err)
	}
	return v, nil
}

func (p *partReader) chunk() (intake.Chunk, error) { return parsePart(p, intake.ReadChunk) }

// cancelled reads the part after a cycle's last chunk.
func (p *partReader) cancelled() ([]intake.Ref, error) {
	return parsePart(p, func(r *wire.Reader) []intake.Ref { return wire.List(r, 3, protocol.ReadPosition) })
}
