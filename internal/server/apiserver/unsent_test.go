package apiserver

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

// A slowReader takes nothing of its response until a channel is closed.
type slowReader struct {
	http.ResponseWriter
	reads <-chan struct{}
	got   int
	sum   uint32
	lost  bool
}

func (r *slowReader) Write(data []byte) (int, error) {
	<-r.reads
	r.got += len(data)
	r.sum = crc32.Update(r.sum, crc32.IEEETable, data)
	return len(data), nil
}

// SetWriteDeadline is how a call is evicted.
func (r *slowReader) SetWriteDeadline(time.Time) error {
	r.lost = true
	return nil
}

// slowReaders calls a filter, whose handler gives every call a response of one length.
type slowReaders struct {
	port   *serving.Port
	filter *admissionFilter
	reads  chan struct{}
	calls  sync.WaitGroup
	sum    uint32 // of the response
}

func newSlowReaders(t *testing.T, responseBytes int) *slowReaders {
	response := make([]byte, responseBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(response)
	respond := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(response) })
	ample := newScheduler(nil, 1<<16) // No call waits for the readers' share.
	filter := newAdmissionFilter(respond, func(*pb.Pass) protocol.Reason { return protocol.OK }, ample, t.TempDir())
	filter.unsent.shelf.reserve = 0
	return &slowReaders{port: serving.NewPort(nil, portLimits), reads: make(chan struct{}), filter: filter, sum: crc32.ChecksumIEEE(response)}
}

// call returns once the response is made.
func (s *slowReaders) call(member string, requestBytes int) *slowReader {
	head, _ := proto.Marshal(&pb.SubmitRequest{Pass: &pb.Pass{Member: member}})
	socket, _ := net.Pipe()
	ctx := withConnection(context.Background(), &secureConnection{below: s.port.Admit(socket)})
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(append(head, make([]byte, headSize)...)))
	request.ContentLength = int64(requestBytes)
	reader := &slowReader{ResponseWriter: httptest.NewRecorder(), reads: s.reads}
	s.calls.Go(func() {
		defer func() { reader.lost = recover() != nil || reader.lost }()
		serving.Counted(s.filter).ServeHTTP(reader, request)
	})
	synctest.Wait()
	return reader
}

func (s *slowReaders) readAll() {
	close(s.reads)
	s.calls.Wait()
}

// Ada's response is still on its way while a league has more calls answered. Together they overfill both the memory for
// responses and that for requests, and each of their requests is a little shorter than hers.
func TestABusyLeagueCannotPushOutAResponseThatIsOnItsWay(t *testing.T) {
	const requestBytes, responseBytes, calls = 2 << 20, assuredBytes + 1, allUnsentBytes/assuredBytes + 16
	for _, league := range []int{25, 599} {
		synctest.Test(t, func(t *testing.T) {
			s := newSlowReaders(t, responseBytes)
			for i := range calls {
				s.call(fmt.Sprint("league", i%league), requestBytes-1)
			}
			ada := s.call("ada", requestBytes)
			for i := range calls {
				s.call(fmt.Sprint("league", (calls+i)%league), requestBytes-1)
			}
			s.readAll()
			if ada.lost || ada.got != responseBytes {
				t.Errorf("beside a league of %d, Ada has lost her response", league)
			}
		})
	}
}

func TestUnreadResponsesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseBytes, league = 1 << 20, 8
		s := newSlowReaders(t, responseBytes)
		for i := range 4 * allUnsentBytes / responseBytes {
			s.call(fmt.Sprint("league", i%league), 2*headSize)
		}
		if kept := s.filter.unsent.bytes; kept < allUnsentBytes || kept > allUnsentBytes+league*responseBytes {
			t.Errorf("%d bytes are kept", kept)
		}
		s.readAll()
		if kept := s.filter.unsent.bytes; kept != 0 {
			t.Errorf("%d bytes still count when all have been read", kept)
		}
	})
}

func TestUnreadResponsesAreBoundedHoweverLargeTheLeague(t *testing.T) {
	const responseBytes = 2 << 20
	for name, c := range map[string]struct {
		between  time.Duration
		adaBytes int
		adaReads bool
	}{
		"a longer response that is being read":        {between: 10 * time.Millisecond, adaBytes: 5 * responseBytes, adaReads: true},
		"a shorter one, before anybody's has stalled": {adaBytes: responseBytes - 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			u, kept := newUnsent(t.TempDir()), c.adaBytes
			ada := &unsentResponse{member: "ada", bytes: c.adaBytes, evict: func() { t.Errorf("%s is lost", name) }}
			u.take(ada)
			for member := range 6000 {
				if u.take(&unsentResponse{member: fmt.Sprint(member), bytes: responseBytes, evict: func() { kept -= responseBytes }}) {
					kept += responseBytes
				}
				if kept > mostUnsentBytes || kept != u.bytes {
					t.Fatalf("%d bytes are kept, and %d counted", kept, u.bytes)
				}
				if time.Sleep(c.between); c.adaReads && member%50 == 0 {
					u.move(ada)
				}
			}
			if !u.take(&unsentResponse{member: "bob", bytes: c.adaBytes}) {
				t.Errorf("%s finds no room", name)
			}
		})
	}
}

func TestALeaguesUnreadRowsPushNoResponseOutOfALimiter(t *testing.T) {
	g := roomOf(maxWindow, maxWindow)
	answer := func(member string, rows int, evict func()) {
		leave, err := g.enter(t.Context(), &visit{evict: evict}, member, rows)
		if err != nil {
			t.Fatal(err)
		}
		leave()
	}
	for i := range 16 {
		answer(fmt.Sprint("before", i), api.MaxRows-1, func() {})
	}
	answer("ada", api.MaxRows, func() { t.Error("Ada has lost her response") })
	for i := range 9 {
		answer(fmt.Sprint("after", i), api.MaxRows-1, func() {})
	}
}

// Ada's response is the oldest, and has stalled. The league's keep moving.
func TestAMemberWithinItsPartLosesNoResponseHoweverSlowlyItReads(t *testing.T) {
	for _, leagueBytes := range []int{assuredBytes + 1, 2 << 20} {
		pauseBesideALeague(t, assuredBytes, leagueBytes)
	}
}

func pauseBesideALeague(t *testing.T, adaBytes, leagueBytes int) {
	synctest.Test(t, func(t *testing.T) {
		u := newUnsent(t.TempDir())
		u.take(&unsentResponse{member: "ada", bytes: adaBytes, evict: func() { t.Error("Ada has lost her response") }})
		time.Sleep(time.Minute)
		for member := range 3000 {
			u.take(&unsentResponse{member: fmt.Sprint(member), bytes: leagueBytes, evict: func() {}})
		}
		if u.bytes > mostUnsentBytes {
			t.Errorf("%d bytes are kept", u.bytes)
		}
	})
}

func TestALongResponseOutlastsItsReadersPause(t *testing.T) {
	pauseBesideALeague(t, 1<<20, 2<<20)
	pauseBesideALeague(t, pausedBytes/600, mostUnsentBytes/599)
}

func TestASmallLeagueCostsNoMemberItsSecondResponse(t *testing.T) {
	u := newUnsent(t.TempDir())
	for i := range 1000 {
		u.take(&unsentResponse{member: fmt.Sprint(i % 8), bytes: 1 << 20})
	}
	for i := range 4 {
		if !u.take(&unsentResponse{member: "ada", bytes: 1 << 20}) {
			t.Fatalf("Ada has lost response %d", i+1)
		}
	}
}

// overfill has a league leave too much unread, once the calls so far have stalled. Its responses have no bodies.
func (s *slowReaders) overfill() {
	time.Sleep(stalledAfter)
	for i := range 200 {
		s.filter.unsent.take(&unsentResponse{member: fmt.Sprint("league", i), bytes: 4 << 20, evict: func() {}})
	}
}

func TestAPausedReaderKeepsOneLongResponseBesideALargeLeague(t *testing.T) {
	const responseBytes = 4<<20 + 5
	synctest.Test(t, func(t *testing.T) {
		s := newSlowReaders(t, responseBytes)
		u := s.filter.unsent
		ada := s.call("ada", 2*headSize)
		if s.overfill(); u.byMember["ada"] > 0 || u.bytes > mostUnsentBytes {
			t.Errorf("%d bytes are in memory, and %d are Ada's", u.bytes, u.byMember["ada"])
		}
		if s.readAll(); ada.lost || ada.got != responseBytes || ada.sum != s.sum {
			t.Errorf("Ada has lost her only response, or part of it: she has %d bytes", ada.got)
		}
		if files, err := os.ReadDir(u.shelf.dir); err != nil || len(files)+len(u.shelf.holds)+u.shelf.writing > 0 {
			t.Errorf("the shelf has %v and %v, or %v", files, u.shelf.holds, err)
		}
	})
}

func TestAPausedReaderKeepsItsResponseWhileOthersAreWrittenToTheShelf(t *testing.T) {
	knownbug.Expect(t, "league-drops-responses", `Ada has lost`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s := newSlowReaders(t, 4<<20)
			s.filter.unsent.shelf.writing = shelvingBytes
			ada := s.call("ada", 2*headSize)
			s.overfill()
			if s.readAll(); ada.lost {
				t.Error("Ada has lost her only response")
			}
		})
	})
}

func TestANearlyFullDiskKeepsNoResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlowReaders(t, 4<<20)
		s.filter.unsent.shelf.reserve = math.MaxUint64
		ada := s.call("ada", 2*headSize)
		s.overfill()
		if s.readAll(); !ada.lost || ada.got > pieceBytes {
			t.Errorf("Ada has %d bytes, and lost is %v", ada.got, ada.lost)
		}
	})
}

func TestAMemberCanNeitherFillTheShelfNorKeepItBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseBytes, lasts = 4 << 20, time.Hour
		s, written := newShelf(""), 0
		response := func() *unsentResponse {
			return &unsentResponse{member: "mallory", bytes: responseBytes, body: &responseBody{size: responseBytes}}
		}
		for range lasts / time.Second {
			if r := response(); s.admit(r) {
				s.writing -= responseBytes
				written += responseBytes
				if s.admit(response()) {
					t.Fatal("it has two responses there")
				}
				s.forget(r)
			}
			time.Sleep(time.Second)
		}
		if earned := int(lasts/stalledAfter) * pieceBytes; written < earned || written > earned+shelvedBytes+responseBytes {
			t.Errorf("%d bytes were written, and it has earned %d", written, earned)
		}
	})
}
