package client

import (
	"slices"
	"sync"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// maxPetitions is the most that an honest authority keeps.
const maxPetitions = 16 * protocol.Authorities

// petitionLists has what each authority has said of the motions to switch the protocol version. Those are not in the log
// until every node is ready, so authorities need not agree on them. But each approval proves itself, and any five
// authorities include an honest one of the five that have kept it.
type petitionLists struct {
	mu          sync.Mutex
	byAuthority [protocol.Authorities][]*pb.Petition
}

func (l *petitionLists) note(from protocol.NodeID, petitions []*pb.Petition) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.byAuthority[from] = petitions[:min(len(petitions), maxPetitions)]
}

// A petitionTally is a petition, and the state that each authority gives it.
type petitionTally struct {
	MotionStatus
	states [protocol.Authorities]State
}

// judge sets the state, and reports whether the petition is to be shown. Unless more authorities
// give it a state than could be lying, it goes by the motion itself, which its mover must have signed.
func (t *petitionTally) judge(net *protocol.Network, now time.Time) bool {
	moved := slices.Contains(t.Approvers, int(t.Motion.Mover))
	for _, state := range []State{Enacted, Void, Lapsed, Open} {
		if len(slices.DeleteFunc(slices.Clone(t.states[:]), func(s State) bool { return s != state })) >= believed(protocol.Council) {
			t.State = state
			return state != Enacted && (state != Open || moved)
		}
	}
	if net.Allows(t.Motion) != nil {
		t.State = Void
	} else if t.Motion.Lapses <= now.UnixMilli() {
		t.State = Lapsed
	}
	return moved
}

// any reports whether some authority has told of a petition.
func (l *petitionLists) any() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.byAuthority[:], func(list []*pb.Petition) bool { return len(list) > 0 })
}

// besides returns the petitions that are neither among the logged motions nor enacted.
func (l *petitionLists) besides(net *protocol.Network, logged []MotionStatus, now time.Time) (statuses []MotionStatus) {
	for _, t := range l.tally(net) {
		if t.judge(net, now) && !net.Enacted(t.Digest) && !slices.ContainsFunc(logged, func(d MotionStatus) bool { return d.Digest == t.Digest }) {
			slices.Sort(t.Approvers)
			statuses = append(statuses, t.MotionStatus)
		}
	}
	return statuses
}

func (l *petitionLists) tally(net *protocol.Network) (tallies []*petitionTally) {
	l.mu.Lock()
	defer l.mu.Unlock()
	byDigest := map[protocol.Hash]*petitionTally{}
	for authority, list := range l.byAuthority {
		for _, m := range list {
			p, err := wire.Parse(m.GetPetition(), protocol.ReadPetition)
			if err != nil {
				break
			}
			digest := net.MotionDigest(p.Motion)
			t := byDigest[digest]
			if t == nil {
				t = &petitionTally{MotionStatus: MotionStatus{Digest: digest, Motion: p.Motion, State: Open}}
				byDigest[digest] = t
				tallies = append(tallies, t)
			}
			t.states[authority] = stateOf(pb.Docket_State_name, int32(m.GetState()))
			for _, approval := range p.Approvals {
				if !slices.Contains(t.Approvers, int(approval.Signer)) && net.Approves(digest, approval) {
					t.Approvers = append(t.Approvers, int(approval.Signer))
				}
			}
		}
	}
	return tallies
}
