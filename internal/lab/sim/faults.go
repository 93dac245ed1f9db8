package sim

import "korvane.example/korvane/protocol"

// weather is the state of the network.
type weather struct {
	loss, duplication, stragglers int // in percent
	latency                       millis
	oneWay                        bool // whether a partition lets side 1 be heard
}

var fair = weather{latency: 8}

// reaches reports whether a message from one node can get to another just now.
func (w *world) reaches(from, to *node) bool {
	return from.up && to.up && (from.side == to.side || w.weather.oneWay && from.side == 1)
}

// carry has something arrive late, twice or never.
func (w *world) carry(arrive func()) {
	if w.chance(w.weather.loss) {
		return
	}
	if w.chance(w.weather.duplication) {
		w.after(w.between(1, cycleTime), arrive)
	}
	if w.chance(w.weather.stragglers) {
		w.after(w.between(1, cycleTime), arrive)
	} else {
		w.after(w.between(1, w.weather.latency), arrive)
	}
}

// send carries a message between nodes.
func (w *world) send(from, to *node, arrive func()) {
	if w.reaches(from, to) {
		w.carry(func() {
			if to.up {
				arrive()
			}
		})
	}
}

// planFaults spends the fault budget, and schedules the trouble and its end.
// Each seed has its own few kinds of fault, for a steady mix of all would
// mostly stall, and never go deep.
func (w *world) planFaults() {
	for _, g := range protocol.Groups {
		for _, i := range w.Perm(g.Size())[:g.Faults()] {
			n := w.group(g)[i]
			n.byzantine = w.chance(50)
			if n.byzantine {
				w.note("Byzantine node", n.id)
			}
			n.forgetful = !n.byzantine
		}
	}

	kinds := []func(){w.crashOne, w.crashOne, w.crashMany, w.forget, w.partition, w.cutOffLedger, w.skewClocks, w.changeWeather}
	w.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:1+w.IntN(len(kinds))]
	w.changeWeather()
	for range w.IntN(12) {
		w.after(w.between(0, w.healsAt-1), pick(w, kinds...))
	}
	if w.chance(10) {
		w.after(w.between(0, w.healsAt-1), func() { w.corrupt(pick(w, protocol.Ledgers[:]...)) })
	}
	w.after(w.healsAt, w.heal)
}

func (w *world) changeWeather() {
	w.weather = weather{
		loss: pick(w, 0, 0, 5, 30), duplication: pick(w, 0, 5, 20), stragglers: pick(w, 0, 3, 15),
		latency: pick[millis](w, 3, 15, 60), oneWay: w.weather.oneWay,
	}
	w.note("weather", w.weather)
}

func (w *world) crashOne() { pick(w, w.nodes[:]...).crash(w.between(1, cycleTime)) }

// crashMany cuts the power of a group, or of everything.
func (w *world) crashMany() {
	w.note("power cut")
	for _, n := range pick(w, w.nodes[:], w.group(pick(w, protocol.Groups[:]...))) {
		n.crash(w.between(1, cycleTime/2))
	}
}

// forget brings back, with an empty or an old disk, nodes that the budget allows.
func (w *world) forget() {
	for _, n := range w.nodes {
		if n.forgetful && w.chance(60) {
			n.crash(w.between(1, cycleTime/2))
			n.forget()
		}
	}
}

func (w *world) partition() {
	for _, n := range w.nodes {
		n.side = w.IntN(2)
	}
	w.weather.oneWay = w.chance(30)
	w.note("partition")
	w.after(w.between(50, 3*cycleTime/2), w.rejoin)
}

func (w *world) cutOffLedger() {
	g := pick(w, protocol.Ledgers[:]...)
	for _, n := range w.group(g) {
		n.side = 1
	}
	w.weather.oneWay = w.chance(30)
	w.note("ledger cut off", g)
	w.after(w.between(50, 3*cycleTime), w.rejoin)
}

func (w *world) rejoin() {
	for _, n := range w.nodes {
		n.side = 0
	}
}

func (w *world) skewClocks() {
	w.note("skewed clocks")
	for _, n := range w.group(protocol.Council) {
		n.skew = w.between(-2*cycleTime, 2*cycleTime)
	}
}

// heal ends all faults but the Byzantine ones. Nodes that are down return by themselves.
func (w *world) heal() {
	w.note("healing")
	w.healed = true
	w.weather = fair
	w.rejoin()
	for _, n := range w.nodes {
		n.skew /= 50
	}
}
