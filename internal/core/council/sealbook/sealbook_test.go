package sealbook_test

import (
	"testing"

	"korvane.example/korvane/internal/core/council/sealbook"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A world also restores the council from its snapshot before each block, and replays what the audit log has of that block.
type world struct{ *story.World }

func change(number uint64, name byte) protocol.FolderChange {
	return protocol.FolderChange{Number: number, Name: protocol.Hash{name}}
}

var none protocol.FolderChange

func (w world) sealBy(key, firm string, folder byte, replaces, latest protocol.FolderChange) []byte {
	s := protocol.GatewaySeal{Firm: firm, Folder: protocol.FolderID{folder}, Replaces: replaces, Latest: latest}
	s.Signature = w.SignAs(key, w.Net.GatewaySealDigest(&s))
	return machine.GatewaySealsEntry(s).Encode()
}

func (w world) seal(firm string, folder byte, replaces, latest protocol.FolderChange) []byte {
	return w.sealBy(firm, firm, folder, replaces, latest)
}

func (w world) find(firm string, folder byte) sealbook.Folder {
	return w.Council.GatewaySeals().Find(w.Council.Network(), firm, protocol.FolderID{folder})
}

func (w world) latest(firm string, folder byte) protocol.FolderChange {
	return w.find(firm, folder).Latest
}

func TestASealIsReplacedOnlyByWhoeverNamesIt(t *testing.T) {
	for _, firm := range []string{"ada", cast.Venues[0]} {
		w := world{story.New(t, cast.WithVenues)}
		first := w.seal(firm, 1, none, change(3, 'a'))
		w.Block(protocol.Council, first, w.seal(firm, 1, none, change(3, 'b')))
		story.Want(t, "the first of two rivals", w.latest(firm, 1), change(3, 'a'))
		w.Block(protocol.Council, w.seal(firm, 1, change(3, 'b'), change(4, 'b')), w.seal(firm, 1, change(2, 'a'), change(9, 'b')))
		story.Want(t, "after seals with the wrong name, and the wrong number", w.latest(firm, 1), change(3, 'a'))
		w.Block(protocol.Council, w.seal(firm, 1, change(3, 'a'), change(7, 'c')))
		w.Block(protocol.Council, first)
		story.Want(t, "after the next, and a replay", w.latest(firm, 1), change(7, 'c'))
		story.Want(t, "another folder", w.latest(firm, 2), none)
		story.Want(t, "another firm", w.latest("bob", 1), none)
		story.Want(t, "junk", len(w.Junk), 0)
	}
}

func TestBadSealsAreJunk(t *testing.T) {
	w := world{story.New(t)}
	w.Block(protocol.Council, w.seal("ada", 1, none, change(5, 'a')))
	for i, bad := range [][]byte{
		w.sealBy("bob", "ada", 1, change(5, 'a'), change(6, 'b')),
		w.seal("ada", 1, change(5, 'a'), change(5, 'b')),
		w.seal("ada", 1, change(5, 'a'), change(4, 'b')),
		w.seal("ada", 1, change(5, 'a'), change(6+protocol.MaxSealStep, 'b')),
		w.seal("nobody", 1, none, change(1, 'b')),
	} {
		w.Block(protocol.Council, bad)
		story.Want(t, "the seal", w.latest("ada", 1), change(5, 'a'))
		story.Want(t, "junk", len(w.Junk), i+1)
	}
}

func TestASealOutlastsItsKey(t *testing.T) {
	w := world{story.New(t)}
	w.Block(protocol.Council, w.seal("ada", 1, none, change(1, 'a')))
	w.Enact(protocol.ReplaceKey{Member: "ada", Key: cast.Key("new")})
	w.Block(protocol.Council, w.seal("ada", 1, change(1, 'a'), change(2, 'b')))
	story.Want(t, "after a seal by the old key", w.latest("ada", 1), change(1, 'a'))
	story.Want(t, "junk", len(w.Junk), 0)
	w.Block(protocol.Council, w.sealBy("new", "ada", 1, change(1, 'a'), change(2, 'c')))
	story.Want(t, "after one by the new key", w.latest("ada", 1), change(2, 'c'))
}

func TestAFirmsSealsHaveBounds(t *testing.T) {
	w := world{story.New(t)}
	var flood [][]byte
	for folder := range byte(protocol.MaxSealedFolders + 1) {
		flood = append(flood, w.seal("ada", folder, none, change(1, 'a')))
	}
	w.Block(protocol.Council, append(flood[:len(flood):len(flood)], w.seal("bob", 0, none, change(1, 'b')))...)
	story.Want(t, "the last that fits the block", w.latest("ada", protocol.MaxSealsPerBlock-1), change(1, 'a'))
	story.Want(t, "the first that does not", w.latest("ada", protocol.MaxSealsPerBlock), none)
	story.Want(t, "another firm's", w.latest("bob", 0), change(1, 'b'))
	for range flood {
		w.Block(protocol.Council, flood...)
	}
	w.Block(protocol.Council, w.seal("ada", 0, change(1, 'a'), change(2, 'a')))
	const extra = protocol.MaxSealedFolders
	story.Want(t, "what one folder too many must name", w.find("ada", extra), sealbook.Folder{ID: protocol.FolderID{1}, Latest: change(1, 'a')})
	w.Block(protocol.Council, w.seal("ada", extra, change(1, 'a'), change(2, 'x')))
	w.Block(protocol.Council, flood...)
	story.Want(t, "its seal", w.latest("ada", extra), change(2, 'x'))
	story.Want(t, "what the dropped folder must name, after a replay of its first seal", w.find("ada", 1).ID, protocol.FolderID{2})
}

func TestVersionThreeTakesNoSeal(t *testing.T) {
	w := world{story.New(t, func(g *protocol.Genesis) { g.Version = 3 })}
	w.Block(protocol.Council, w.seal("ada", 1, none, change(1, 'a')))
	story.Want(t, "the seal", w.latest("ada", 1), none)
	story.Want(t, "junk", w.Junk, []machine.Junk{machine.Malformed})
}

func TestALookaheadTakesSealsAndLeavesTheCouncilAlone(t *testing.T) {
	w := world{story.New(t)}
	w.Block(protocol.Council, w.seal("ada", 1, none, change(1, 'a')))
	ahead := w.Council.Lookahead()
	loaded, _ := machine.Load(w.Net, protocol.Council, 0, [][]byte{w.seal("ada", 1, change(1, 'a'), change(2, 'b'))}, machine.Streams(ahead.Reads), w.Blob)
	ahead.Apply(2, loaded.Entries)
	latest := ahead.GatewaySeals().Find(w.Net, "ada", protocol.FolderID{1}).Latest
	story.Want(t, "the lookahead's", latest, change(2, 'b'))
	story.Want(t, "the council's", w.latest("ada", 1), change(1, 'a'))
}
