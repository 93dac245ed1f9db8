package intake

// A Fill says how much of the common part of each total is used in a shard, in percent. From 100, each holder has
// only its own share left. The members and the venues have a total each, and the fuller one counts.
type Fill struct{ Obligations, Dated, Sides uint32 }

// Fill returns that of this moment.
func (s *Shard) Fill() Fill {
	percent := func(used, common int64) uint32 { return uint32(min(100*used/max(1, common), 1000)) }
	return Fill{
		Obligations: percent(max(s.usage.signed.all, s.usage.bundled), s.commonIntake()+s.catchUp.rows),
		Dated:       percent(max(s.places.all(0), s.places.bundled()), s.net.Portions(s.net.DatedTotal, s.net.Shards).Common),
		Sides:       percent(int64(s.UnmatchedSides()), s.net.SideDivision(0).Common),
	}
}
