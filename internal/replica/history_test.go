package replica

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/heads"
	"korvane.example/korvane/protocol"
)

type noPeers struct{ consensus.Network }

func (noPeers) Send(int, bool, []byte) {}
func (noPeers) Alive(int) bool         { return false }

// loneLog returns the log of a group of one, which has ordered these entries. The entry "handover" begins epoch 1.
func loneLog(t *testing.T, entries ...[]byte) *resumedLog {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	validators := []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}
	log := must(consensus.Open(consensus.Config{
		Dir: t.TempDir(), Chain: "lone", Validators: validators, Key: key, Net: noPeers{}, Founding: true, Fatal: func(err error) { t.Error(err) },
		Admit: func(entry []byte) ([32]byte, bool, bool) { return sha256.Sum256(entry), false, true },
		Handover: func(epoch uint32, entry []byte) ([]ed25519.PublicKey, bool) {
			return validators, epoch == 1 && string(entry) == "handover"
		},
	}))
	t.Cleanup(func() { log.Close() })
	log.StartVoting()
	height := uint64(1)
	for _, entry := range entries {
		must(0, log.Submit(entry, false))
		for ordered := false; !ordered; height++ {
			ordered = len(must(log.Read(t.Context(), height)).Entries) > 0
		}
	}
	return &resumedLog{Log: log}
}

func TestAHeadIsComparedThoughItsBlockIsPruned(t *testing.T) {
	t.Parallel()
	var entries [][]byte
	for i := range byte(4) {
		entries = append(entries, bytes.Repeat([]byte{i}, 600_000))
	}
	h := &history{log: loneLog(t, entries...)}
	own := heads.Mark{Height: 1, Hash: must(h.log.Hash(1))}
	h.log.Prune(h.log.Height())
	if mine, lost := h.Find(own), h.Find(heads.Mark{Height: 1, Hash: protocol.Hash{1}}); mine != heads.Forgotten || lost != heads.Differs {
		t.Errorf("its own pruned block has the finding %d, and a lost history's %d", mine, lost)
	}
}

type announcementBoard struct {
	unlinked
	announcement *[]byte
}

func (b announcementBoard) Post(announcement []byte) { *b.announcement = announcement }

// The next handover goes by these announcements.
func TestANodeClaimsNoHandoverThatItsHeadsHaveNotBeenCarriedThrough(t *testing.T) {
	t.Parallel()
	log := loneLog(t, []byte("handover"))
	for _, deciding := log.Epochs(); deciding == 0; _, deciding = log.Epochs() {
		time.Sleep(time.Millisecond)
	}
	for version, want := range map[int]uint32{2: 1, 3: 0} {
		c := cast.New(func(g *protocol.Genesis) { g.Version = version })
		c.Succeed(protocol.TitleNet.Node(0))
		var announcement []byte
		r := distantRegistrar(c, protocol.TitleNet.Node(3), config.Keys{}, nil)
		r.Links, r.consensusLog, r.roster = announcementBoard{announcement: &announcement}, log, c.Net.Roster()
		r.heads = heads.New(heads.Config{Self: r.ID, Links: r.Links}, heads.Saved{})
		r.ready.Store(true)
		r.steerLog()
		if posted := readAnnouncement(wire.NewReader(announcement)); posted.deciding != want || posted.passed != 1 {
			t.Errorf("under version %d it claims epoch %d for the next handover, and %d for a retired node", version, posted.deciding, posted.passed)
		}
	}
}
