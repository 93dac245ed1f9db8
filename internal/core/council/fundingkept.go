package council

import (
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/wide"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// PassTo makes the sums those of another committed cycle and a later configuration version, and forgets the new obligations whose first
// cycle has thereby been committed. The caller must then add or remove all that the cycles between have decided, and all that was modified or cancelled since the earlier one.
//
// It changes nothing, and reports false, if a motion may have changed how any other obligation counts.
func (f *Funding) PassTo(net *protocol.Network, settled uint64) bool {
	bars := f.bars
	if net != f.net {
		bars, _ = barsIn((*latestConfig)(net), net.Amendments(), 0)
	}
	released := lastRelease(net)
	if net != f.net && (bars.last() != f.bars.last() || released != lastRelease(f.net) || !sameBars(f.net, net)) || settled != f.settled && released > min(settled, f.settled) {
		return false
	}
	f.net = net
	f.bars = bars
	f.settled = settled
	maps.DeleteFunc(f.groups, func(key fundingKey, _ *fundingGroup) bool { return key.first != 0 && key.first <= settled })
	return true
}

func (last lastBars) last() uint64 {
	return slices.Max(slices.Concat([]uint64{0}, last.members, last.assets, last.venues))
}

// sameBars reports whether a later configuration version has the members of another suspended, and its securities delisted, as that one does.
func sameBars(net, later *protocol.Network) bool {
	for member := range protocol.Member(len(net.Members)) {
		if net.Suspended(member) != later.Suspended(member) {
			return false
		}
	}
	for asset := range protocol.Asset(len(net.Securities) + 1) {
		if net.Delisted(asset) != later.Delisted(asset) {
			return false
		}
	}
	return true
}

// lastRelease returns the last cycle from which a motion ends anybody's holds.
func lastRelease(net *protocol.Network) (cycle uint64) {
	for member := range net.Members {
		cycle = max(cycle, net.HoldsReleased(protocol.Member(member)))
	}
	return cycle
}

// FallingDue counts the obligations that were waiting for a date and are tried by a later cycle, and all the obligations.
func (f *Funding) FallingDue(cycle uint64) (due, all uint64) {
	for key, group := range f.groups {
		all += group.obligations
		if key.date > f.net.Day(max(f.settled, 1)) && f.tried(key) <= cycle {
			due += group.obligations
		}
	}
	return due, all
}

// Append appends the sums in no fixed order, for [Funding.Merge].
func (f *Funding) Append(b []byte) []byte {
	b = wire.AppendUint(b, len(f.groups))
	for key, group := range f.groups {
		b = wire.AppendUint(wire.AppendBool(wire.AppendBool(wire.AppendUint(wire.AppendUint(b, key.date), key.first), key.limited), key.dated), key.venue)
		b = wire.AppendUint(b, key.closeMS)
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, group.obligations), group.onHold), len(group.flows))
		for asset, sums := range group.flows {
			b = wire.AppendUint(sums.in.Append(sums.out.Append(wire.AppendUint(b, asset))), sums.obligations)
		}
	}
	return b
}

// Merge adds the same member's sums from another shard, and returns how many obligations they have.
// It fails if they have a name which the configuration version lacks.
func (f *Funding) Merge(encoded []byte) (obligations uint64, _ error) {
	r := wire.NewReader(encoded)
	for range r.Count(8) {
		group := groupAt(f.groups, fundingKey{
			date:    protocol.Date(r.Uint32()),
			first:   r.Uint(),
			limited: r.Bool(),
			dated:   r.Bool(),
			venue:   protocol.Venue(r.UpTo(uint64(len(f.net.Venues)))),
			closeMS: r.Uint(),
		})
		count := r.Uint()
		obligations += count
		group.obligations += count
		group.onHold += r.Uint()
		for range r.Count(6) {
			asset := protocol.Asset(r.UpTo(uint64(len(f.net.Securities))))
			group.flows[asset] = group.flows[asset].plus(flow{
				out:         wide.Read(r),
				in:          wide.Read(r),
				obligations: r.Uint(),
			})
		}
	}
	return obligations, r.Done()
}
