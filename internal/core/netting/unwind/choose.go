package unwind

import (
	"cmp"
	"slices"
)

const (
	// In the first carefulRounds, each short account looks through all its paths. After that it takes them as they come.
	carefulRounds = 12
	// puttingRounds bounds the passes that put paths back.
	puttingRounds = 6
)

// choose leaves out paths until no account is short, and then puts back those that fit.
func (k *Knot) choose() {
	counts := make([]int, len(k.held))
	for i := range k.paths {
		counts[k.paths[i].from]++
	}
	all := make([]*path, len(k.paths))
	k.starting = make([][]*path, len(k.held))
	for account, count := range counts {
		k.starting[account] = all[:0:count]
		all = all[count:]
	}
	for i := range k.paths {
		p := &k.paths[i]
		k.starting[p.from] = append(k.starting[p.from], p)
	}
	for _, paths := range k.starting {
		slices.SortStableFunc(paths, func(a, b *path) int {
			return cmp.Or(cmp.Compare(len(a.deliveries), len(b.deliveries)), cmp.Compare(b.quantity, a.quantity))
		})
	}
	k.Steps += 2 * int64(len(k.paths))
	k.mend()
	k.putBack()
}

func (k *Knot) flip(p *path) {
	p.out = !p.out
	change := p.quantity
	if !p.out {
		change = -change
	}
	k.levels[p.from] += change
	k.levels[p.to] -= change
	for _, index := range p.deliveries {
		k.Deliveries[index].Out = p.out
	}
}

// mend has the short accounts take turns. One that has left out all its paths has what it holds, so this comes to an end.
func (k *Knot) mend() {
	var short, next []uint32
	for account, level := range k.levels {
		if level < 0 {
			short = append(short, uint32(account))
		}
	}
	drop := func(p *path) {
		if k.levels[p.to] >= 0 && k.levels[p.to] < p.quantity {
			next = append(next, p.to)
		}
		k.flip(p)
	}
	cursors := make([]int, len(k.levels))
	for round := 0; len(short) > 0; round++ {
		// Each takes what harms nobody before any passes its lack on.
		for i := 0; i < len(short) && round < carefulRounds; i++ {
			k.shed(short[i], true, drop)
		}
		for _, account := range short {
			if round < carefulRounds {
				k.shed(account, false, drop)
			}
			for ; k.levels[account] < 0; cursors[account]++ {
				if p := k.starting[account][cursors[account]]; !p.out {
					drop(p)
				}
			}
		}
		short, next = next, short
		next = next[:0]
	}
}

// shed has an account leave out the cheapest paths that its lack has room for, and then the one that is cheapest for the rest.
func (k *Knot) shed(account uint32, harmless bool, drop func(*path)) {
	var last *path
	paths := k.starting[account]
	for _, p := range paths {
		if k.levels[account] >= 0 {
			break
		}
		switch {
		case p.out || harmless && k.levels[p.to] < p.quantity:
		case p.quantity <= -k.levels[account]:
			drop(p)
		case last == nil || p.value < last.value:
			last = p
		}
	}
	if k.levels[account] < 0 && last != nil && (!harmless || k.levels[last.to] >= last.quantity) {
		drop(last)
	}
	k.Steps += 1 + int64(len(paths))/looksPerStep
}

// putBack restores the paths that fit, from the dearest for a unit.
func (k *Knot) putBack() {
	for round, restored := 0, true; restored && round < puttingRounds; round++ {
		restored = false
		for account, paths := range k.starting {
			for i := len(paths) - 1; i >= 0 && k.levels[account] > 0; i-- {
				if p := paths[i]; p.out && p.quantity <= k.levels[account] {
					k.flip(p)
					restored = true
				}
			}
		}
		k.Steps += int64(len(k.paths)+len(k.levels)) / looksPerStep
	}
}
