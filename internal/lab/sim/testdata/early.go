package sim

import "korvane.example/korvane/internal/core/machine"

// signEarly is a planted bug: each voter works out what a proposed block would
// have it say, and signs that before the log has decided.
func (l *log) signEarly(block [][]byte, voters []*node) {
	guess := &log{world: l.world, group: l.group, blocks: append(l.blocks[:l.height():l.height()], block)}
	guess.epochs = append(l.epochs[:l.height():l.height()], l.epoch)
	for _, n := range voters {
		var now []checkpoint
		for _, f := range n.followers {
			now = append(now, f.checkpoint())
		}
		var said []machine.Bulletin
		for _, f := range newReplica(l.world, l.group, now).followers {
			if f.height != l.height() {
				break
			}
			out, _, ok := f.step(guess, n.fetch)
			if !ok {
				break
			}
			said = out.bulletins
		}
		n.emit(output{bulletins: said})
	}
}
