package client

import (
	"fmt"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestTwoAuthoritiesCannotMisstateAPetition(t *testing.T) {
	c := cast.New(func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	now := c.Net.Cutoff(1)
	live := protocol.Motion{Lapses: now.UnixMilli() + 1, Changes: []protocol.Change{protocol.SetVersion{Version: 2}}}
	old, premature := live, live
	old.Lapses = now.UnixMilli()
	premature.Changes = []protocol.Change{protocol.SetVersion{Version: 3}}
	says := func(m protocol.Motion, state pb.Docket_State, approvers ...int) []*pb.Petition {
		p := protocol.Petition{Motion: m}
		for _, a := range approvers {
			approval := c.Ballot(m, a%protocol.Authorities).Approval
			approval.Signature[0] += byte(a / protocol.Authorities) // Above 6 it is forged.
			p.Approvals = append(p.Approvals, approval)
		}
		return []*pb.Petition{{Petition: p.Append(nil), State: state}}
	}
	const open, lapsed, void, enacted = pb.Docket_STATE_OPEN, pb.Docket_STATE_LAPSED, pb.Docket_STATE_VOID, pb.Docket_STATE_ENACTED
	honest := says(live, open, 0, 1)
	for name, test := range map[string]struct {
		lie    []*pb.Petition
		honest [3][]*pb.Petition
		want   string
	}{
		"they hide it":                          {nil, [3][]*pb.Petition{honest}, "[open [0 1]]"},
		"the honest have different approvals":   {nil, [3][]*pb.Petition{says(live, open, 0, 5), honest}, "[open [0 1 5]]"},
		"they forge and repeat approvals":       {says(live, open, 8, 9, 10, 0, 0), [3][]*pb.Petition{honest}, "[open [0 1]]"},
		"they call it void":                     {says(live, void), [3][]*pb.Petition{honest}, "[open [0 1]]"},
		"they call it enacted":                  {says(live, enacted), [3][]*pb.Petition{honest}, "[open [0 1]]"},
		"they send nonsense":                    {[]*pb.Petition{nil, {Petition: []byte{1}}}, [3][]*pb.Petition{honest}, "[open [0 1]]"},
		"they make one up":                      {says(live, open, 7, 1), [3][]*pb.Petition{}, "[]"},
		"they make up one that has ended":       {says(old, lapsed, 7), [3][]*pb.Petition{}, "[]"},
		"they call open one that has lapsed":    {says(old, open, 0), [3][]*pb.Petition{says(old, lapsed, 0)}, "[lapsed [0]]"},
		"they bring back one that is long gone": {says(old, open, 0, 1), [3][]*pb.Petition{}, "[lapsed [0 1]]"},
		"it lapses at the next cut":             {nil, [3][]*pb.Petition{says(old, open, 0), says(old, open, 0), says(old, open, 0)}, "[open [0]]"},
		"they call open one that is void":       {says(premature, open, 0), [3][]*pb.Petition{says(premature, void, 0)}, "[void [0]]"},
	} {
		var lists petitionLists
		for from, list := range append([][]*pb.Petition{test.lie, test.lie}, test.honest[:]...) {
			lists.note(protocol.NodeID(from), list)
		}
		var got []any
		for _, d := range lists.besides(c.Net, nil, now) {
			got = append(got, d.State, d.Approvers)
		}
		if fmt.Sprint(got) != test.want {
			t.Errorf("when %s, the operator is shown %v, and not %s", name, got, test.want)
		}
	}
}

// The client has only the genesis. The authorities may long have forgotten the motion that replaced the operator.
func TestAPetitionsApprovalsAreCheckedAgainstThePresentOperators(t *testing.T) {
	change := protocol.ReplaceOperator{Authority: 0, Key: key("successor").Public()}
	for name, listed := range map[string]protocol.Change{"the replacement is listed": change, "it is forgotten": nil} {
		w := newWorld(t)
		w.tell(1, w.amendment(9, change, 5), 0, 1, 2, 3, 4, 5, 6)
		docket := &pb.Docket{Motion: protocol.Motion{Lapses: 1, Changes: []protocol.Change{protocol.Halt{}}}.Append(nil), State: pb.Docket_STATE_LAPSED}
		if listed != nil {
			docket = &pb.Docket{Motion: protocol.Motion{Lapses: 1, Changes: []protocol.Change{listed}}.Append(nil), State: pb.Docket_STATE_ENACTED}
		}
		p := protocol.Petition{Motion: protocol.Motion{Lapses: 1, Changes: []protocol.Change{protocol.SetVersion{Version: protocol.Version + 1}}}}
		signature, err := key("successor").Sign(w.Network().MotionDigest(p.Motion))
		w.must(err)
		p.Approvals = []protocol.SignatureShare{{Signer: 0, Signature: signature}}
		for _, f := range w.fakes[:protocol.Authorities] {
			f.governance.motion.Store(docket)
			f.governance.petition.Store(&pb.Petition{Petition: p.Append(nil), State: pb.Docket_STATE_OPEN})
		}
		got, err := (&Operator{handle: w.alice}).Motions(w.ctx)
		if w.must(err); len(got) != 2 || fmt.Sprint(got[1].State, got[1].Approvers) != "open[0]" {
			t.Errorf("when %s, the operator is shown %+v", name, got)
		}
	}
}
