package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

// archivist is peers that answer calls for blobs with serve.
type archivist struct {
	transport.Network
	serve func(ctx context.Context, request []byte) ([]byte, error)
}

func (*archivist) Alive(int) bool                                           { return true }
func (*archivist) Serve(transport.Topic, func(int, []byte) ([]byte, error)) {}

func (a *archivist) Call(ctx context.Context, _ int, _ transport.Topic, request []byte) ([]byte, error) {
	return a.serve(ctx, request)
}

// A past is one state machine's history of three days. Each has a serial record, a lasting record, a batch, an instruction and a receipt.
// All were written at once, as in a rebuild, and then the first day was archived and moved.
type past struct {
	*checkpoints
	peers   *archivist
	history records
}

func serialKey(day uint64) []byte  { return binary.BigEndian.AppendUint64([]byte{'s'}, day) }
func batchOfDay(day uint64) []byte { return fmt.Append(nil, "the batch of day ", day) }

func instructionOfDay(day uint64) protocol.Slot {
	return protocol.Slot{Kind: protocol.Instruction, Stream: uint16(protocol.ReserveLedger), Number: day}
}

func newPast(t *testing.T) past {
	p := newUnmovedPast(t, "")
	f := p.fetcher
	must(0, p.followers.move(t.Context(), f, time.Now().Add(time.Hour)))
	must(0, errors.Join(f.Blobs.Close(), f.lasting.Close(), f.coldStorage.folder.Load().store.Close()))
	p.fetcher = must(openFetcher(p.self, Alone{})) // It has empty caches, and has yet to open the archive folder.
	return p
}

// newUnmovedPast is a past whose first day is archived, and still in the data folder.
func newUnmovedPast(t *testing.T, archiveDir string) past {
	peers := &archivist{serve: func(context.Context, []byte) ([]byte, error) { return nil, nil }}
	net := story.New(t).Net
	options := Options{
		Config: &config.Node{DataDir: t.TempDir(), ArchiveDir: archiveDir, Network: net}, Links: peers, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) },
		Clock: steadyclock.New(func() steadyclock.Reading { return steadyclock.Reading{Wall: net.Opened(1).Add(time.Minute)} }),
	}
	self := &Self{Options: options, Group: protocol.Council}
	self.ready.Store(true)
	f := must(openFetcher(self, Alone{}))
	followers := &Followers{Self: self, byName: map[string]*checkpoints{}}
	c := must(openCheckpoints(self, f, followers, "machine"))
	t.Cleanup(func() { must(0, errors.Join(c.archive.Close(), c.fetcher.Blobs.Close(), c.fetcher.lasting.Close())) })
	c.archive.Series['s'] = 1
	for key := range machine.SlotKeys {
		c.archive.Series[key] = machine.SlotSeries
	}
	for day := uint64(1); day <= 3; day++ {
		f.Blobs.Divide()
		machine.Issue(c.records(), instructionOfDay(day), [][]byte{[]byte("an instruction")})
		machine.Take(c.records(), protocol.Attestation{Claim: receipt(day).Claim})
		c.archive.Put(serialKey(day), []byte("serial"))
		c.archive.Put(fmt.Append(nil, "lasting ", day), []byte("lasting"))
		c.archive.Keep(must(f.Blobs.Put(batchOfDay(day)))[0])
		sealed := c.archive.Seal()
		must(0, c.load(t.Context(), must(c.loaded().Extend(sealed, uint32(day), uint32(day-1), f.Blobs.Put))))
		c.archive.Release(sealed)
	}
	// A segment can be moved once it is indexed, which the next one but one waits for.
	for i := range byte(2) {
		f.Blobs.Divide()
		must(f.Blobs.Put([]byte{i}))
	}
	return past{checkpoints: c, peers: peers, history: records{Archive: c.archive, of: c, restoring: new(restoreLock)}}
}

func TestWhatARebuildNeedsStaysInTheDataFolder(t *testing.T) {
	p := newPast(t)
	contents := p.loaded()
	for _, shelf := range contents.Days() {
		day, err := contents.Day(shelf, func(hash protocol.Hash) ([]byte, error) {
			list, _ := p.fetcher.atHand(hash)
			return list, nil
		})
		if err != nil || !p.fetcher.hasAtHand(day.Lasting[0]) {
			t.Fatalf("the list or the lasting volume of day %d has left (error: %v)", shelf.Date, err)
		}
		for _, hash := range []protocol.Hash{day.Serial[0].Hash, sha256.Sum256(batchOfDay(uint64(shelf.Date)))} {
			if stayed := p.fetcher.hasAtHand(hash); stayed != (shelf.Date > 1) {
				t.Errorf("a blob of day %d has stayed: %v", shelf.Date, stayed)
			}
		}
	}
}

// A mount that is lost or late leaves an empty folder, and its return would hide whatever had been moved there. All nodes may be in that state at once.
func TestNoHistoryIsMovedToAnEmptyStandInForTheArchiveFolder(t *testing.T) {
	for name, mend := range map[string]func(p past, dir string) error{
		"the folder comes back": func(_ past, dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".away", dir)) },
		"a peer refills it": func(p past, dir string) error {
			peers := must(blob.Open(dir + ".away"))
			defer peers.Close()
			contents := p.loaded()
			first := must(contents.Day(contents.Past[0], p.fetch(t.Context())))
			return p.fetcher.coldStorage.put(batchOfDay(1), must(peers.Get(first.SerialHashes()[0])))
		},
		"it is given up": func(_ past, dir string) error { return os.WriteFile(filepath.Join(dir, archiveMark), nil, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPast(t)
			cold := p.fetcher.coldStorage
			must(0, os.Rename(cold.dir, cold.dir+".away"))
			contents := p.loaded()
			contents.From++
			must(0, p.load(t.Context(), contents))
			moves := func() bool {
				err := p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour))
				return err == nil || !p.fetcher.hasAtHand(sha256.Sum256(batchOfDay(2)))
			}
			if moves() {
				t.Fatal("a day was moved while there was no archive folder")
			}
			must(0, errors.Join(os.Mkdir(cold.dir, 0o700), cold.look()))
			defer func() { must(0, cold.folder.Load().store.Close()) }()
			if moves() {
				t.Fatal("a day was moved to the empty mount point")
			}
			must(0, cold.put([]byte("what a peer still had in its data folder")))
			if moves() {
				t.Fatal("a day was moved to the mount point once a peer had given one blob")
			}
			must(0, mend(p, cold.dir))
			if !moves() || p.fetcher.hasAtHand(sha256.Sum256(batchOfDay(2))) {
				t.Error("the day is still not moved")
			}
		})
	}
}

// Before the first move, an empty mount point looks just like the archive. Later, one blob from a peer would make it look so again.
func TestHistoryIsMovedToAFolderThatWasSetOnlyIfItIsMarked(t *testing.T) {
	p := newUnmovedPast(t, filepath.Join(t.TempDir(), "mount-point"))
	cold := p.fetcher.coldStorage
	must(0, errors.Join(os.Mkdir(cold.dir, 0o700), cold.look()))
	defer func() { must(0, cold.folder.Load().store.Close()) }()
	moves := func(day uint64) bool {
		err := p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour))
		return err == nil || !p.fetcher.hasAtHand(sha256.Sum256(batchOfDay(day)))
	}
	if moves(1) {
		t.Fatal("the first day was moved to the empty mount point")
	}
	must(0, cold.put([]byte("what a peer still had in its data folder")))
	if moves(1) {
		t.Fatal("a day was moved to the mount point once a peer had given one blob")
	}
	must(0, os.WriteFile(filepath.Join(cold.dir, archiveMark), nil, 0o600))
	if !moves(1) || p.fetcher.hasAtHand(sha256.Sum256(batchOfDay(1))) {
		t.Error("the day is not moved to the marked folder")
	}
}

// A store keeps copies of its latest blobs in memory, and a quiet node may write little in all the days until those are archived.
func TestACopyInMemoryDoesNotPassForArchivedHistory(t *testing.T) {
	for name, lose := range map[string]func(dir string) error{
		"the folder is replaced": func(dir string) error { return errors.Join(os.Rename(dir, dir+".away"), os.Mkdir(dir, 0o700)) },
		"its files are emptied": func(dir string) (err error) {
			for _, path := range must(filepath.Glob(filepath.Join(dir, "segments", "*"))) {
				err = errors.Join(err, os.Truncate(path, 0))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newUnmovedPast(t, "")
			cold := p.fetcher.coldStorage
			must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour)))
			must(0, errors.Join(lose(cold.dir), cold.look()))
			defer func() { must(0, cold.folder.Load().store.Close()) }()
			if len(must(p.firstToLeaveDataFolder(t.Context()))) == 0 {
				t.Error("the next day could be moved to an empty stand-in")
			}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			p.peers.serve = func(context.Context, []byte) ([]byte, error) {
				stop()
				return nil, nil
			}
			if err := p.scrubArchivedDays(ctx); err == nil || p.MissingDays() == 0 {
				t.Error("the node says that it has a day that is on none of its disks")
			}
		})
	}
}

// An archived day's lasting records stay in the data folder for good, and the rest until a move succeeds.
func TestTheScrubOfAnArchivedDayReadsTheDataFoldersFiles(t *testing.T) {
	for _, store := range []string{"blobs", "lasting"} {
		t.Run(store, func(t *testing.T) {
			p := newUnmovedPast(t, "")
			if store == "lasting" {
				must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour)))
				defer func() { must(0, p.fetcher.coldStorage.folder.Load().store.Close()) }()
			}
			for _, path := range must(filepath.Glob(filepath.Join(p.self.Config.DataDir, store, "segments", "*"))) {
				must(0, os.Truncate(path, 0))
			}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			p.peers.serve = func(context.Context, []byte) ([]byte, error) {
				stop()
				return nil, nil
			}
			if err := p.scrubArchivedDays(ctx); err == nil || p.MissingDays() == 0 {
				t.Error("the node says that it has a day that is on none of its disks")
			}
		})
	}
}

func TestANodeThatIsStoppedBeforeItIsReadyMovesNothing(t *testing.T) {
	p := newUnmovedPast(t, "")
	p.self.ready.Store(false)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if err := p.followers.move(stopped, p.fetcher, time.Now().Add(time.Hour)); err == nil || !p.fetcher.hasAtHand(sha256.Sum256(batchOfDay(1))) {
		t.Errorf("the move went on (error: %v)", err)
	}
}

func TestARecordThatIsOutOfReachIsNeverCalledMissing(t *testing.T) {
	p := newPast(t)
	read := func(day uint64) func(machine.Records) {
		return func(records machine.Records) {
			if _, ok := records.Get(serialKey(day)); !ok {
				t.Errorf("the record of day %d is called missing", day)
			}
		}
	}
	must(0, AtHand(p.history, read(2)))
	if err := AtHand(p.history, read(1)); !errors.Is(err, ErrArchived) {
		t.Errorf("without the archive folder, the read gave %v", err)
	}
	if err := Recall(t.Context(), time.Millisecond, p.history, read(1)); !errors.Is(err, ErrArchiveAway) {
		t.Errorf("with the archive folder away, the read gave %v", err)
	}
	must(0, p.fetcher.coldStorage.look())
	defer p.fetcher.coldStorage.folder.Load().store.Close()
	must(0, Recall(t.Context(), time.Minute, p.history, read(1)))
}

func TestReadingThePastFromPeersStoresNothing(t *testing.T) {
	p, peer := newPast(t), newPast(t)
	must(0, peer.fetcher.coldStorage.look())
	defer peer.fetcher.coldStorage.folder.Load().store.Close()
	p.peers.serve = func(_ context.Context, request []byte) ([]byte, error) { return peer.fetcher.ServeBlobs(request) }

	batch := sha256.Sum256(batchOfDay(1))
	must(p.fetcher.RecallBlob(t.Context(), time.Minute, batch))
	must(0, Recall(t.Context(), time.Minute, p.history, func(records machine.Records) { records.Get(serialKey(1)) }))
	day := must(p.loaded().Day(p.loaded().Past[0], p.fetch(t.Context())))
	if p.fetcher.hasAtHand(batch) || p.fetcher.hasAtHand(day.Serial[0].Hash) {
		t.Error("archived history was copied into the data folder")
	}
}

// hangUpPeers has the peers never answer, and returns a channel that is closed when one is first asked.
func (p past) hangUpPeers() <-chan struct{} {
	asked := make(chan struct{})
	tell := sync.OnceFunc(func() { close(asked) })
	p.peers.serve = func(ctx context.Context, _ []byte) ([]byte, error) {
		tell()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return asked
}

func TestAReaderOfArchivedHistoryHoldsUpNoRestore(t *testing.T) {
	p := newPast(t)
	asked := p.hangUpPeers()
	ctx, hangUp := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- Recall(ctx, time.Hour, p.history, func(records machine.Records) { records.Get(serialKey(1)) })
	}()
	<-asked
	if !p.history.restoring.TryLock() {
		t.Error("a restore would wait for the reader")
	}
	hangUp()
	<-ended
}

func TestAPeersMessageAboutAnArchivedSlotHoldsUpNoLane(t *testing.T) {
	p := newPast(t)
	asked := p.hangUpPeers()
	at, answered := &Attester{Self: p.self}, 0
	began := time.Now()
	for range 2 * recallsPerPeer {
		at.forMessage(1, 1, p.history, func(records machine.Records) { records.Get(serialKey(1)) })
		at.forMessage(1, 1, p.history, func(records machine.Records) {
			records.Get(serialKey(2))
			answered++
		})
	}
	<-asked
	if waiting := at.recalls[1].underWay.Load(); answered != 2*recallsPerPeer || waiting > recallsPerPeer || time.Since(began) > recallsPerPeer*ArchivePatience {
		t.Errorf("%d messages about recent slots were answered in %v, and %d others are waiting", answered, time.Since(began), waiting)
	}
}

// The peers never answer and the archive folder is away, so whoever reads the first day waits for ever.
func TestNeitherALaneNorARestoreWaitsForAnArchivedSlot(t *testing.T) {
	c, peer := cast.New(), protocol.ReserveLedger.Node(0)
	share := machine.Entry{Attestation: c.Attest(receipt(1).Claim, peer.Index())}
	for name, handle := range map[string]func(in *Inbox){
		"a request for a share": func(in *Inbox) {
			in.attester.onWant(int(peer), wire.AppendUint(instructionOfDay(1).Append(nil), 1))
		},
		"a late share": func(in *Inbox) {
			in.Taken(3)
			in.attester.onShare(int(peer), share.Encode())
		},
		"a restore after a share": func(in *Inbox) {
			in.attester.onShare(int(peer), share.Encode())
			in.Taken(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, in := newPast(t), lonely(t, c)
			in.records = p.history
			in.attester.Publishes(protocol.Instruction, int(protocol.ReserveLedger), p.history)
			handled, asked := make(chan struct{}), make(chan struct{})
			tell := sync.OnceFunc(func() { close(asked) })
			p.peers.serve = func(context.Context, []byte) ([]byte, error) {
				tell()
				select {} // It outlasts any patience.
			}
			go func() {
				handle(in.Inbox)
				close(handled)
			}()
			for step, done := range map[string]chan struct{}{"the archived day was never asked for": asked, "it waits for the archived day": handled} {
				select {
				case <-done:
				case <-time.After(30 * time.Second):
					t.Error(step)
				}
			}
		})
	}
}

func TestOnePeerCanHaveOnlySoManyArchivedSlotsSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r recalls
		slots := 0
		for range 1000 {
			if r.begin(window) {
				slots += window
				r.end()
			}
		}
		if slots != recallsPerSecond {
			t.Errorf("%d were allowed at once", slots)
		}
	})
}

func TestWhatWasKnownOfALostArchiveFolderIsVoid(t *testing.T) {
	p := newPast(t)
	cold := p.fetcher.coldStorage
	missingAfter := func(change error) uint32 {
		must(0, errors.Join(change, cold.look()))
		p.followFolder()
		return p.MissingDays()
	}
	p.inventory.set(1, true)
	before := missingAfter(p.saveInventory())
	away := missingAfter(os.Rename(cold.dir, cold.dir+".away"))
	back := missingAfter(os.Rename(cold.dir+".away", cold.dir))
	defer cold.folder.Load().store.Close()
	if before != 0 || away != 1 || back != 0 {
		t.Errorf("%d days were missing at first, %d while the folder was away, and %d once it was back", before, away, back)
	}
}

// A full folder cannot rebuild its index, and only its latest segments are read in place of that.
func TestNoDayIsClaimedWhileAFullArchiveFolderLacksItsIndex(t *testing.T) {
	p := newPast(t)
	cold, batch := p.fetcher.coldStorage, protocol.Hash(sha256.Sum256(batchOfDay(1)))
	for number := range 100 {
		must(0, os.WriteFile(filepath.Join(cold.dir, "segments", fmt.Sprintf("%010d-%016x.seg", 10+number, 0)), nil, 0o600))
	}
	must(0, cold.look())
	defer func() { must(0, cold.folder.Load().store.Close()) }()
	p.followFolder()
	p.inventory.set(1, true)
	must(0, p.saveInventory())
	want := func(held bool, when string) {
		t.Helper()
		_, found := cold.get(t.Context(), batch)
		if claimed := p.MissingDays() == 0; found != held || claimed != held {
			t.Errorf("%s, the day's batch is found: %v, and the node says that it has the day: %v", when, found, claimed)
		}
	}

	must(0, cold.open(blob.OpenReadOnly))
	want(true, "with the index")
	must(0, errors.Join(os.RemoveAll(filepath.Join(cold.dir, "index")), cold.open(blob.OpenReadOnly)))
	want(false, "without the index")
	must(0, cold.put([]byte("the next day")))
	want(true, "once there is room")
}

// A move that has waited for the archive folder may be the first to find it back, and the list is read from it only afterwards.
func TestAListFromBeforeALossIsNotReadBack(t *testing.T) {
	p := newPast(t)
	cold := p.fetcher.coldStorage
	must(0, cold.look())
	p.followFolder()
	p.inventory.set(1, true)
	must(0, errors.Join(p.saveInventory(), os.Rename(cold.dir, cold.dir+".away"), cold.look()))
	p.followFolder()

	must(0, errors.Join(os.Rename(cold.dir+".away", cold.dir), cold.look()))
	defer cold.folder.Load().store.Close()
	must(0, p.followers.doubtArchivedDays())
	if p.followFolder(); p.MissingDays() == 0 {
		t.Fatal("a blob was given up, and the node says that it has every day")
	}
	must(0, p.saveInventory())
	if p.loadInventory(); p.MissingDays() == 0 {
		t.Error("the lists on the disks still name the day")
	}
}

func TestALossOutlastsACrashBeforeTheListIsSaved(t *testing.T) {
	p := newPast(t)
	cold := p.fetcher.coldStorage
	must(0, cold.look())
	defer func() { must(0, cold.folder.Load().store.Close()) }()
	missingAfterCrash := p.missingAtStart
	p.inventory.set(1, true)
	if must(0, p.saveInventory()); missingAfterCrash() != 0 {
		t.Fatal("a day is missing before any loss")
	}

	garbled := filepath.Join(p.self.Config.DataDir, "blobs", "large", fmt.Sprintf("%x", sha256.Sum256(nil)))
	must(0, os.WriteFile(garbled, []byte("garbled"), 0o600))
	must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour)))
	if missingAfterCrash() == 0 {
		t.Error("a blob was given up, and after a crash the node says that it has every day")
	}
}

// The scrub is refilling a day, and has put its volume in the archive folder. Before it has the day's batch, that volume is lost.
func TestADayIsNotClaimedIfPartOfItIsLostWhileItIsScrubbed(t *testing.T) {
	for name, lose := range map[string]func(p past){
		"another folder takes the path": func(p past) {
			cold := p.fetcher.coldStorage
			must(0, errors.Join(os.Rename(cold.dir, cold.dir+".hidden"), os.Mkdir(cold.dir, 0o700), cold.look()))
			p.followFolder()
		},
		"a move gives a blob up": func(p past) { must(0, p.followers.doubtArchivedDays()) },
	} {
		t.Run(name, func(t *testing.T) {
			p, peer := newPast(t), newPast(t)
			cold := p.fetcher.coldStorage
			must(0, errors.Join(os.RemoveAll(cold.dir), os.Mkdir(cold.dir, 0o700), cold.look(), peer.fetcher.coldStorage.look()))
			defer peer.fetcher.coldStorage.folder.Load().store.Close()
			defer func() { must(0, cold.folder.Load().store.Close()) }()
			p.followFolder()
			<-p.scrubSoon

			batch, loseOnce := sha256.Sum256(batchOfDay(1)), sync.OnceFunc(func() { lose(p) })
			p.peers.serve = func(_ context.Context, request []byte) ([]byte, error) {
				if bytes.Contains(request, batch[:]) {
					loseOnce()
				}
				return peer.fetcher.ServeBlobs(request)
			}
			if must(0, p.scrubArchivedDays(t.Context())); p.MissingDays() == 0 {
				t.Fatal("the node says that it has the whole day")
			}
			<-p.scrubSoon
			if must(0, p.scrubArchivedDays(t.Context())); p.MissingDays() != 0 {
				t.Error("the next round does not bring the day back")
			}
		})
	}
}

// missingAtStart returns what the node would report if it were started now.
func (p past) missingAtStart() uint32 {
	next := &checkpoints{self: p.self, fetcher: p.fetcher, name: p.name, dir: p.dir, contents: p.loaded()}
	next.inventory.departures.Store(p.fetcher.coldStorage.departures.Load())
	next.loadInventory()
	return next.MissingDays()
}

// A day is on the lists from the moment that it is archived, and its blobs may leave the data folder much later.
func TestAListFromBeforeAMoveNamesNoDay(t *testing.T) {
	for name, setAside := range map[string]func(dir string) error{
		"the mount point that the storage hid": func(dir string) error { return errors.Join(os.Rename(dir, dir+".earlier"), os.Mkdir(dir, 0o700)) },
		"a backup of the archive folder":       func(dir string) error { return os.CopyFS(dir+".earlier", os.DirFS(dir)) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newUnmovedPast(t, filepath.Join(t.TempDir(), "archive"))
			cold := p.fetcher.coldStorage
			defer func() { must(0, cold.folder.Load().store.Close()) }()
			after := func(change error) {
				must(0, errors.Join(change, cold.look()))
				p.followFolder()
			}
			after(os.Mkdir(cold.dir, 0o700))
			p.inventory.set(1, true)
			must(0, p.saveInventory())

			after(setAside(cold.dir))
			must(0, os.WriteFile(filepath.Join(cold.dir, archiveMark), nil, 0o600))
			must(0, errors.Join(p.scrubArchivedDaysNow(t), p.saveInventory()))
			must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour)))
			if p.missingAtStart() != 0 {
				t.Error("the day is missing after its move")
			}

			after(errors.Join(os.Rename(cold.dir, cold.dir+".away"), os.Rename(cold.dir+".earlier", cold.dir)))
			if p.MissingDays() == 0 || p.missingAtStart() == 0 {
				t.Error("the node says that it has a day that was moved to another folder")
			}
			// A list that one state machine saves there must not revive another's.
			other := &checkpoints{self: p.self, fetcher: p.fetcher, name: "other", dir: filepath.Join(p.self.Config.DataDir, "other", "checkpoints")}
			other.inventory.departures.Store(cold.departures.Load()) // A list that is behind is not saved at all.
			other.inventory.set(1, true)
			if must(0, other.saveInventory()); p.missingAtStart() == 0 {
				t.Error("the old list counts again")
			}

			after(errors.Join(os.Rename(cold.dir, cold.dir+".earlier"), os.Rename(cold.dir+".away", cold.dir)))
			if p.MissingDays() != 0 {
				t.Error("the day is missing though its folder is back")
			}
		})
	}
}

// scrubArchivedDaysNow makes a whole round, in place of any that has been asked for.
func (p past) scrubArchivedDaysNow(t *testing.T) error {
	select {
	case <-p.scrubSoon:
	default:
	}
	return p.scrubArchivedDays(t.Context())
}

func TestADayThatIsArchivedBeforeAKnownLossIsRepairedIsNotClaimed(t *testing.T) {
	// Each loses a blob that may be of the second day, and has that day archived before the loss is made good.
	for name, lose := range map[string]func(t *testing.T, p, peer past, archive func()){
		"the scrub waits for the peers": func(t *testing.T, p, peer past, archive func()) {
			archiveOnce := sync.OnceFunc(archive)
			p.garble(batchOfDay(2))
			p.peers.serve = func(_ context.Context, request []byte) ([]byte, error) {
				archiveOnce()
				return peer.fetcher.ServeBlobs(request)
			}
			must(0, p.scrubRecentDays(t.Context()))
		},
		"a move has given a blob up": func(_ *testing.T, p, _ past, archive func()) {
			must(0, p.followers.doubtArchivedDays())
			<-p.scrubSoon
			archive()
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, peer := newUnmovedPast(t, ""), newUnmovedPast(t, "")
			p.followers.siblings = Alone{}
			archiveBefore := func(today protocol.Date) {
				const pastAll = 2027_01_01
				must(0, p.save(t.Context(), checkpoint{height: uint64(today)}, p.archive.Seal(), days{today: today, retentionCutoff: pastAll}))
			}
			lose(t, p, peer, func() {
				if archiveBefore(3); p.inventory.has(2) {
					t.Error("the node says that it has the whole day")
				}
			})
			if p.loaded().From != 3 || len(p.scrubSoon) == 0 {
				t.Fatalf("the days before %d are archived, and %d scrubs are asked for", p.loaded().From, len(p.scrubSoon))
			}
			if must(0, p.scrubArchivedDaysNow(t)); p.MissingDays() != 0 {
				t.Error("the next round does not bring the day back")
			}

			must(0, p.scrubRecentDays(t.Context()))
			if archiveBefore(4); p.MissingDays() != 0 {
				t.Error("a day is not claimed though the scrub has read it since the loss")
			}
		})
	}
}

// A node that starts after midnight archives a day as it catches up, before the scrub has begun.
func TestAKnownLossInARecentDayOutlastsARestart(t *testing.T) {
	for name, lose := range map[string]func(t *testing.T, p past){
		"the scrub waits for the peers": func(t *testing.T, p past) {
			p.garble(batchOfDay(2))
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			p.peers.serve = func(context.Context, []byte) ([]byte, error) {
				stop()
				return nil, nil
			}
			if p.scrubRecentDays(ctx) == nil {
				t.Fatal("the scrub found no loss")
			}
		},
		"a move has given a blob up": func(_ *testing.T, p past) { must(0, p.followers.doubtArchivedDays()) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newUnmovedPast(t, "")
			restartAndArchive := func() *checkpoints {
				must(0, p.archive.Close())
				next := must(openCheckpoints(p.self, p.fetcher, p.followers, p.name))
				p.archive = next.archive
				next.contents = p.loaded()
				after := p.loaded()
				after.From = 3
				next.noteArchived(p.loaded(), after)
				return next
			}
			lose(t, p)
			next := restartAndArchive()
			if next.inventory.has(2) {
				t.Error("the node says that it has the whole day")
			}
			must(p.fetcher.Blobs.Put(batchOfDay(2)))
			if must(0, next.scrubRecentDays(t.Context())); !restartAndArchive().inventory.has(2) {
				t.Error("a day is not claimed though the scrub has read it since the loss")
			}
		})
	}
}

// restarted returns the state machine as a start finds it, before it has restored its checkpoint.
func (p past) restarted() *checkpoints {
	must(0, p.archive.Close())
	next := must(openCheckpoints(p.self, p.fetcher, p.followers, p.name))
	next.archive.Series = p.archive.Series
	p.archive = next.archive
	return next
}

// A node does not wait for a standby, and so may be ready while that is still rebuilding its index.
func TestAKnownLossOutlastsAStandbysSlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newUnmovedPast(t, "")
		must(0, p.followers.doubtArchivedDays())
		standby := p.restarted()
		var scrubbing sync.WaitGroup
		defer scrubbing.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		scrubbing.Go(func() { must(0, standby.scrub(ctx)) })
		claimsSecondDay := func() bool {
			after := p.loaded()
			after.From = 3
			standby.noteArchived(p.loaded(), after)
			return standby.inventory.has(2)
		}

		time.Sleep(time.Minute + time.Second)
		if claimsSecondDay() {
			t.Error("the node says that it has a day that it has not read since the loss")
		}
		must(0, standby.load(ctx, p.loaded()))
		time.Sleep(time.Minute)
		if !claimsSecondDay() {
			t.Error("the day is not claimed, though the scrub has had time to read it")
		}
	})
}

// A warningLog passes on what is logged, a line at a time.
type warningLog chan string

func (l warningLog) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

// Nothing else tells of a standby that cannot start, since its node is ready without it.
func TestARestoreNamesTheBlobThatItIsWaitingFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newUnmovedPast(t, "")
		lines := make(warningLog, 16)
		p.self.Log = slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelWarn}))
		var lost protocol.Hash
		p.archive.Put(serialKey(4), []byte("serial"))
		contents := must(p.loaded().Extend(p.archive.Seal(), 3, 2, func(blobs ...[]byte) (hashes []protocol.Hash, _ error) {
			for _, blob := range blobs {
				lost = sha256.Sum256(blob)
				hashes = append(hashes, lost)
			}
			return hashes, nil
		}))
		ctx, cancel := context.WithTimeout(t.Context(), stalledAfter+time.Second)
		defer cancel()
		if err := p.restarted().load(ctx, contents); err == nil {
			t.Fatal("the contents were loaded without their last volume")
		}
		if len(lines) != 1 {
			t.Fatalf("the restore has logged %d warnings, want 1", len(lines))
		}
		if line := <-lines; !strings.Contains(line, fmt.Sprintf("state_machine=machine blob=%x", lost[:])) {
			t.Errorf("the warning is %s", line)
		}
	})
}

func TestNothingIsMovedUntilAStandbyKnowsWhatItNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newUnmovedPast(t, "")
		standby := p.restarted()
		moved := make(chan error)
		go func() { moved <- p.followers.move(t.Context(), p.fetcher, time.Now().AddDate(1000, 0, 0)) }() // The files have the host's time.
		time.Sleep(time.Minute + time.Second)
		must(0, errors.Join(standby.load(t.Context(), p.loaded()), <-moved))
		defer func() { must(0, p.fetcher.coldStorage.folder.Load().store.Close()) }()
		for day := uint64(1); day <= 3; day++ {
			if stayed := p.fetcher.hasAtHand(sha256.Sum256(batchOfDay(day))); stayed != (day > 1) {
				t.Errorf("the batch of day %d has stayed: %v", day, stayed)
			}
		}
	})
}

// A state sync may take hours, and another state machine of the process may archive a day meanwhile.
func TestWhatAStateSyncHasGatheredIsNotMoved(t *testing.T) {
	p := newUnmovedPast(t, "")
	standby := p.restarted()
	must(0, standby.load(t.Context(), archive.Contents{})) // It has no checkpoint of its own.
	must(0, standby.gatherHistory(t.Context(), p.loaded()))
	move := func() { must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour))) }
	move()
	defer func() { must(0, p.fetcher.coldStorage.folder.Load().store.Close()) }()
	must(0, standby.load(t.Context(), p.loaded()))
	hasStayed := func(day uint64) bool { return p.fetcher.hasAtHand(sha256.Sum256(batchOfDay(day))) }
	for day := uint64(2); day <= 3; day++ {
		if !hasStayed(day) {
			t.Errorf("the batch of day %d has left the data folder, though that day is not archived", day)
		}
	}

	later := p.loaded()
	later.From = 3
	must(0, standby.load(t.Context(), later))
	move()
	if hasStayed(2) {
		t.Error("the batch of day 2 has stayed, though that day is now archived")
	}
}

// garble damages a blob in the data folder.
func (p past) garble(data []byte) {
	for _, path := range must(filepath.Glob(filepath.Join(p.self.Config.DataDir, "blobs", "segments", "*"))) {
		must(0, os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), data, make([]byte, len(data))), 0o600))
	}
	p.fetcher.Blobs.ForgetRecent()
}

// The storage may hang for long, and be unmounted, between the look at the folder and the saving of the list.
func TestOneArchiveFoldersListIsNotSavedInAnother(t *testing.T) {
	p := newPast(t)
	cold := p.fetcher.coldStorage
	must(0, cold.look())
	defer func() { must(0, cold.folder.Load().store.Close()) }()
	p.followFolder()
	p.inventory.set(1, true)

	must(0, errors.Join(os.Rename(cold.dir, cold.dir+".away"), os.Mkdir(cold.dir, 0o700)))
	must(0, errors.Join(p.saveInventory(), cold.look()))
	if p.followFolder(); p.MissingDays() == 0 || p.missingAtStart() == 0 {
		t.Error("the node says that it has a day that is on the lost storage")
	}
}

// The mount point has a list and the present token from before the first move. The storage takes a file's blobs, and is lost before it gets the next token.
func TestAMoveGivesTheNextTokenOnlyToTheFolderThatTookTheBlobs(t *testing.T) {
	p := newUnmovedPast(t, filepath.Join(t.TempDir(), "archive"))
	cold := p.fetcher.coldStorage
	p.inventory.set(1, true)
	must(0, errors.Join(p.saveInventory(), os.Rename(cold.dir, cold.dir+".mount-point"), os.Mkdir(cold.dir, 0o700)))
	must(0, os.WriteFile(filepath.Join(cold.dir, archiveMark), nil, 0o600))

	p.fetcher.pairing.Lock()
	moved := make(chan error)
	go func() { moved <- p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour)) }()
	for !blob.HasAny(cold.dir) {
		time.Sleep(time.Millisecond)
	}
	cold.changing.Lock() // The write has ended.
	must(0, errors.Join(os.Rename(cold.dir, cold.dir+".away"), os.Rename(cold.dir+".mount-point", cold.dir)))
	cold.changing.Unlock()
	p.fetcher.pairing.Unlock()
	if err := <-moved; err == nil {
		t.Error("the move did not fail")
	}
	must(0, cold.look())
	defer func() { must(0, cold.folder.Load().store.Close()) }()
	if p.missingAtStart() == 0 && !p.fetcher.hasAtHand(sha256.Sum256(batchOfDay(1))) {
		t.Error("the node says that it has a day that is on the lost storage")
	}
}

// Whoever keeps the list looks once a second, and less often while it cannot save it.
func TestAnArchiveFolderThatTakesAMoveAndGoesBetweenTwoLooksVoidsTheList(t *testing.T) {
	p := newUnmovedPast(t, filepath.Join(t.TempDir(), "archive"))
	cold := p.fetcher.coldStorage
	must(0, errors.Join(os.Mkdir(cold.dir, 0o700), cold.look()))
	defer func() { must(0, cold.folder.Load().store.Close()) }()
	p.followFolder()
	p.inventory.set(1, true)
	must(0, errors.Join(p.saveInventory(), os.Rename(cold.dir, cold.dir+".mount-point"), os.Mkdir(cold.dir, 0o700)))
	must(0, os.WriteFile(filepath.Join(cold.dir, archiveMark), nil, 0o600))

	must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour)))
	must(0, errors.Join(os.Rename(cold.dir, cold.dir+".away"), os.Rename(cold.dir+".mount-point", cold.dir), cold.look()))
	if p.followFolder(); p.MissingDays() == 0 {
		t.Error("the node says that it has a day that is on the lost storage")
	}
}

// Whoever saves the list may be held up, by the data folder's disk for example, after it has looked which folder is there.
func TestAListThatAMoveHasOvertakenIsNotSaved(t *testing.T) {
	for name, hasMountPoint := range map[string]bool{"a mount point": true, "no folder": false} {
		t.Run(name, func(t *testing.T) {
			p := newUnmovedPast(t, filepath.Join(t.TempDir(), "archive"))
			cold := p.fetcher.coldStorage
			if hasMountPoint {
				must(0, errors.Join(os.Mkdir(cold.dir, 0o700), cold.look(), os.Rename(cold.dir, cold.dir+".mount-point")))
			} else {
				must(0, os.Mkdir(cold.dir+".mount-point", 0o700))
			}
			p.followFolder()
			p.inventory.set(1, true)

			must(0, errors.Join(os.Mkdir(cold.dir, 0o700), os.WriteFile(filepath.Join(cold.dir, archiveMark), nil, 0o600)))
			must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour)))
			must(0, errors.Join(os.Rename(cold.dir, cold.dir+".away"), os.Rename(cold.dir+".mount-point", cold.dir)))
			must(0, errors.Join(p.saveInventory(), cold.look()))
			defer func() { must(0, cold.folder.Load().store.Close()) }()
			if p.followFolder(); p.MissingDays() == 0 || p.missingAtStart() == 0 {
				t.Error("the node says that it has a day that is on the lost storage")
			}
		})
	}
}
