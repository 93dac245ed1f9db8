package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/wary"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// With each confirmation a node gives a [protocol.Counterfoil]. The client keeps each group's latest, and shows it to a
// node before it believes that node again. A group cannot go back without a restart, so once for each connection is enough.

// counterfoilsSince is the first protocol version that has them.
const counterfoilsSince = 3

// counterfoilsSavedEvery bounds how often a running client writes its counterfoils.
const counterfoilsSavedEvery = time.Second

// KeepCounterfoilsIn has the client save the evidence of its confirmations, and start from what an earlier one saved. So a
// group that has lost a confirmed write is found out even after the program has restarted. It uses the first folder that
// it can write. Processes may share one. Call [Client.Close] before the program ends.
func KeepCounterfoilsIn(folders ...string) Option {
	return func(c *Client) { c.foilFolders = append(c.foilFolders, folders...) }
}

// CounterfoilsOf lets clients of several copies of one network share a folder, as in a drill. Each names its copy, say by the path of
// its genesis file. What was saved under another name counts only if its group was then at one of the same addresses.
func CounterfoilsOf(name string) Option {
	hash := sha256.Sum256([]byte(name))
	return func(c *Client) { c.foilSuffix = fmt.Sprintf("-%x", hash[:6]) }
}

// OnWarning has the client report what fails no call: a [GapError], or that it cannot save a counterfoil. The function must not call the client.
func OnWarning(warn func(error)) Option { return func(c *Client) { c.warn = warn } }

// A GapError says that a group has been recovered from a history that may lack one of this client's confirmations. Even one below
// the height that was kept may have been a fork's.
type GapError struct {
	Recovery protocol.Recovery
	// Confirmed is the block at which that confirmation was given.
	Confirmed uint64
}

func (e *GapError) Error() string {
	if e.Confirmed <= e.Recovery.Kept.Height {
		return fmt.Sprintf("may be lost: send again. The %s nodes have been recovered since they confirmed your last write. It is kept, unless nodes on old backups confirmed it. To send the same again, under the same id, is safe", e.Recovery.Group)
	}
	return fmt.Sprintf("lost: send again. The %s nodes were recovered from block %d, and had confirmed a write of yours at block %d. To send the same again, under the same id, is safe",
		e.Recovery.Group, e.Recovery.Kept.Height, e.Confirmed)
}

// AcceptLoss lets calls go on after a refusal with LOST_HISTORY. It forgets what a group has confirmed, so first keep the evidence, and then send the lost writes again.
func (c *Client) AcceptLoss(g protocol.Group) error {
	f := &c.foils[g]
	f.mu.Lock()
	defer f.mu.Unlock()
	f.kept = protocol.Counterfoil{}
	clear(f.given[:])
	_, files := c.savedCounterfoil(g)
	for _, file := range files {
		if err := os.Remove(file); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// counterfoils is what a client has of one group's.
type counterfoils struct {
	// breaks counts the connections to the group that have ended.
	breaks atomic.Uint64
	// firstAt has the group's addresses from before the client had learnt of any others.
	firstAt []string

	saving sync.Mutex
	mu     sync.Mutex
	kept   protocol.Counterfoil // It has been verified.
	// given has each node's highest. They are verified only when one is needed, and a false one displaces no other node's.
	given   [protocol.Authorities]protocol.Counterfoil
	unsaved *time.Timer // nil unless one has been given since the last save
}

// counterfoil returns a group's latest, whose height is 0 if there is none.
func (c *Client) counterfoil(g protocol.Group) protocol.Counterfoil {
	f, network := &c.foils[g], c.Network()
	f.mu.Lock()
	defer f.mu.Unlock()
	var gap *GapError
	outlived := func(foil protocol.Counterfoil) bool {
		r := network.RecoveryAfter(g, foil)
		if r != nil && (gap == nil || foil.Height > gap.Confirmed) {
			gap = &GapError{Recovery: *r, Confirmed: foil.Height}
		}
		return r != nil
	}
	if outlived(f.kept) {
		f.kept = protocol.Counterfoil{}
		c.saveSoon(g)
	}
	slices.SortFunc(f.given[:], func(a, b protocol.Counterfoil) int { return cmp.Compare(b.Height, a.Height) })
	for _, foil := range f.given {
		if foil.Height <= f.kept.Height && network.RecoveryAfter(g, foil) == nil {
			continue
		}
		err := network.VerifyCounterfoil(g, foil)
		if (err == nil || errors.Is(err, protocol.ErrRetiredSigners)) && !outlived(foil) && err == nil {
			f.kept = foil
		}
	}
	clear(f.given[:])
	if gap != nil && c.warn != nil {
		c.warn(gap)
	}
	return f.kept
}

// operatorsServices must answer, but for a ballot, however much a group has lost. They say nothing of a member's business.
var operatorsServices = []string{
	rpc.NodeServiceName, rpc.RosterServiceName, rpc.RouteServiceName, rpc.RecoveryServiceName, rpc.HistoryServiceName, rpc.GovernanceServiceName,
}

func needsCounterfoil(procedure string) bool {
	return procedure == rpc.GovernanceServiceCastBallotProcedure || !slices.Contains(operatorsServices, path.Base(path.Dir(procedure)))
}

// exchangeCounterfoils sends a request with the counterfoil that a node has yet to see, and notes any in its response.
func (c *Client) exchangeCounterfoils(n *node, r *http.Request, send func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	if c == nil {
		return send(r)
	}
	g := n.id.Group()
	f := &c.foils[g]
	turn := f.breaks.Load() + 1
	shows := n.shownIn.Load() != turn && needsCounterfoil(r.URL.Path)
	if shows {
		if foil := c.counterfoil(g); foil.Height > 0 {
			if err := n.examinesCounterfoils(r.Context(), turn); err != nil {
				if r.Body != nil {
					r.Body.Close()
				}
				return nil, err
			}
			r.Header.Set(api.CounterfoilHeader, api.FormatCounterfoil(foil))
		}
	}
	response, err := send(r)
	if err != nil {
		return nil, err
	}
	if shows && response.StatusCode == http.StatusOK && !wary.IsStream(r) { // A stream's refusal is in its body.
		n.shownIn.Store(turn)
	}
	if foil, err := api.ParseCounterfoil(response.Header.Get(api.CounterfoilHeader)); err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		if given := &f.given[n.id.Index()]; foil.Height > given.Height {
			*given = foil
			c.saveSoon(g)
		}
	}
	return response, nil
}

// examinesCounterfoils fails for a node of an earlier release, which would ignore one and do as it is asked. Only version 3 gives them,
// so such a node lacks that block.
func (n *node) examinesCounterfoils(ctx context.Context, turn uint64) error {
	if n.askedIn.Load() == turn {
		return nil
	}
	switch info, err := n.about.GetInfo(context.WithValue(ctx, pointExchangeKey{}, nil), &pb.GetInfoRequest{}); {
	case err != nil:
		return err
	case max(info.ProtocolVersion, info.LatestVersion) >= counterfoilsSince:
		n.askedIn.Store(turn)
		return nil
	case info.Signing:
		return api.Error(protocol.LostHistory)
	}
	return api.Error(protocol.NotReady)
}

// countingBreaks returns the client's dialer, for one group's nodes.
func (c *Client) countingBreaks(g protocol.Group) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := c.dialer(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return countedConn{Conn: conn, breaks: &c.foils[g].breaks}, nil
	}
}

type countedConn struct {
	net.Conn
	breaks *atomic.Uint64
}

func (c countedConn) Close() error {
	c.breaks.Add(1)
	return c.Conn.Close()
}

func (c *Client) foilPrefix(g protocol.Group) string {
	return fmt.Sprintf("%x-%s", c.Network().ID[:8], g)
}

// savedCounterfoil returns the highest in the client's folders, and all the files that are of its copy of the group.
// Each was verified before it was saved, perhaps by a later roster than is known yet.
func (c *Client) savedCounterfoil(g protocol.Group) (highest protocol.Counterfoil, files []string) {
	for _, folder := range c.foilFolders {
		entries, _ := os.ReadDir(folder) // A folder that cannot be used is reported when it is written.
		for _, entry := range entries {
			suffix, ofGroup := strings.CutPrefix(entry.Name(), c.foilPrefix(g))
			if !ofGroup {
				continue
			}
			file := filepath.Join(folder, entry.Name())
			text, _ := os.ReadFile(file) // Nothing does not parse.
			lines := strings.Split(string(text), "\n")
			if suffix != c.foilSuffix && !c.Network().IsAtAny(g, lines[1:]) {
				continue
			}
			files = append(files, file)
			foil, err := api.ParseCounterfoil(lines[0])
			if err == nil {
				err = c.Network().VerifyCounterfoil(g, foil)
			}
			if foil.Height > highest.Height && (err == nil || errors.Is(err, protocol.ErrUnknownEpoch) || errors.Is(err, protocol.ErrRetiredSigners)) {
				highest = foil
			}
		}
	}
	return highest, files
}

// saveSoon needs the lock of the group's counterfoils.
func (c *Client) saveSoon(g protocol.Group) {
	if f := &c.foils[g]; f.unsaved == nil {
		f.unsaved = time.AfterFunc(counterfoilsSavedEvery, func() { c.saveCounterfoil(g) })
	}
}

// saveCounterfoil also serves a client without a folder, which must verify a counterfoil while its signers have their seats.
func (c *Client) saveCounterfoil(g protocol.Group) {
	f := &c.foils[g]
	f.saving.Lock()
	defer f.saving.Unlock()
	f.mu.Lock()
	due := f.unsaved
	f.unsaved = nil
	f.mu.Unlock()
	if due == nil {
		return
	}
	due.Stop()
	foil := c.counterfoil(g)
	saved, files := c.savedCounterfoil(g)
	if foil.Height <= saved.Height && c.Network().RecoveryAfter(g, saved) == nil {
		return
	}
	text := strings.Join(slices.Concat([]string{api.FormatCounterfoil(foil)}, f.firstAt, c.Network().APIAddresses(g)), "\n")
	if c.Network().RecoveryAfter(g, saved) != nil {
		for _, file := range files {
			_ = os.Remove(file) // If it stays, the warning is only given again.
		}
	}
	var err error
	for _, folder := range c.foilFolders {
		if err = replaceFile(filepath.Join(folder, c.foilPrefix(g)+c.foilSuffix), text); err == nil {
			return
		}
	}
	if err != nil && c.warn != nil {
		c.warn(fmt.Errorf("the evidence of a confirmation is not saved: %w", err))
	}
}

// replaceFile outlasts a power cut, and may run in several processes at once.
func replaceFile(name, text string) error {
	if err := disk.MkdirAll(filepath.Dir(name)); err != nil {
		return err
	}
	return disk.WriteOutput(name, []byte(text))
}
