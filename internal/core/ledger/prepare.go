package ledger

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Half of the work on a long lock needs no books, so a replica can do it while the instruction is being stored and ordered.

// An instruction has all that follows from its items alone.
type instruction struct {
	steps     []protocol.Step
	surveys   []survey // by step, for each Stage and Lock
	malformed bool
}

// A survey is a part, with what a ledger of so many members and securities makes of it.
type survey struct {
	protocol.Part
	members, securities  int
	wellFormed, balanced bool
	byMember             spread // its legs, if it is well formed
}

// Prepare returns the [machine.Entry.Prepared] of an instruction with these items. Any configuration version will do, but another than the ledger's saves less.
func Prepare(net *protocol.Network, group protocol.Group, items [][]byte) any {
	return readInstruction(net, group, items)
}

func readInstruction(net *protocol.Network, group protocol.Group, items [][]byte) instruction {
	in := instruction{steps: make([]protocol.Step, len(items)), surveys: make([]survey, len(items))}
	for i, item := range items {
		var err error
		in.steps[i], err = wire.Parse(item, protocol.ReadStep)
		if err != nil {
			return instruction{malformed: true}
		}
		switch step := in.steps[i].(type) {
		case protocol.Stage:
			in.surveys[i] = surveyOf(net, group, step.Part)
		case protocol.Lock:
			if step.PartIn(item).Root() != step.Proposal.Root(group) {
				return instruction{malformed: true}
			}
			in.surveys[i] = surveyOf(net, group, step.Part)
		}
	}
	return in
}

func surveyOf(net *protocol.Network, group protocol.Group, part protocol.Part) survey {
	s := survey{Part: part, members: len(net.Members), securities: len(net.Securities), wellFormed: wellFormed(net, group, part), balanced: balanced(part.Legs)}
	if s.wellFormed {
		s.byMember = spreadOut(part.Legs, s.members)
	}
	return s
}

// current makes a survey again, if an amendment has come between.
func (l *Ledger) current(s survey) survey {
	if s.members == len(l.net.Members) && s.securities == len(l.net.Securities) {
		return s
	}
	return surveyOf(l.net, l.group, s.Part)
}
