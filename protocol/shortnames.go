package protocol

import (
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/wire"
)

// A shortName is a name after its length, as rows spell it, or zero if that does not fit.
type shortName [16]byte

// shortNames has the genesis' names by number. Spelling a row from the lists would wait for memory twice for each name.
type shortNames struct{ members, assets []shortName }

func shortNameOf(name string) (short shortName) {
	if len(name) < len(short) {
		short[0] = byte(copy(short[1:], name))
	}
	return short
}

func (n *Network) indexShortNames() {
	members, securities := n.Members, n.Securities // No name is ever withdrawn or changed.
	n.shortNames = sync.OnceValue(func() *shortNames {
		names := &shortNames{members: make([]shortName, len(members)), assets: make([]shortName, 1+len(securities))}
		for i := range members {
			names.members[i] = shortNameOf(members[i].Name)
		}
		for i, isin := range securities {
			names.assets[1+i] = shortNameOf(isin)
		}
		return names
	})
}

func (name *shortName) append(b []byte) []byte {
	b = slices.Grow(b, len(name))
	*(*shortName)(b[len(b):][:len(name)]) = *name
	return b[:len(b)+1+int(name[0])]
}

func (h *PlainHead) appendMember(b []byte, m Member) []byte {
	if names := h.names.members; int(m) < len(names) && names[m][0] != 0 {
		return names[m].append(b)
	}
	return wire.AppendBytes(b, h.net.MemberName(m))
}

func (h *PlainHead) appendAsset(b []byte, a Asset) []byte {
	if names := h.names.assets; int(a) < len(names) && names[a][0] != 0 {
		return names[a].append(b)
	}
	return wire.AppendBytes(b, h.net.AssetName(a))
}
