package recovery

import (
	"log/slog"
	"testing"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

func (s scene) rehearse() error {
	taken := map[protocol.Group]uint64{bonds: s.Ledgers[bonds].Taken(), cash: s.Ledgers[cash].Taken()}
	_, err := RehearseDismissal(s.t.Context(), s.Net, s.dir, nil, nil, taken, slog.New(slog.DiscardHandler))
	return err
}

func TestACouncilIsRecoveredFromEveryMomentOfADraftedCycle(t *testing.T) {
	s := newScene(t)
	trade := func() { s.Trade("ada", "bob", "GILT", 1, 60) }
	instruct, report := func() { s.Instruct(bonds, cash) }, func() { s.Report(bonds, cash) }
	for i, step := range []func(){
		trade, func() { s.VoteForDraft(0) }, s.Run, func() { s.VoteForDraft(1) }, s.Run, trade, s.Draft,
		s.CheckBalances, s.Run, s.Cut, instruct, report, s.Run,
	} {
		step()
		s.export(protocol.Groups[:]...)
		if err := s.rehearse(); err != nil {
			t.Fatalf("after step %d: %v", i, err)
		}
	}
}

type withoutSearch struct{}

func (withoutSearch) Choose(book netting.Book, request netting.Request) netting.Fit {
	request.WithoutSearch = true
	return book.Fit(request)
}

func TestACouncilThatOnceGaveUpTheSearchIsRecovered(t *testing.T) {
	s := newScene(t)
	s.SetChooser(withoutSearch{})
	for _, price := range []uint64{60, 50, 50} {
		s.Trade("ada", "bob", "GILT", 1, price)
	}
	s.Settle()
	s.export(protocol.Groups[:]...)
	must(t, s.rehearse())
}

func TestNoDismissalIsRehearsedOnAHistoryThatLeadsNowhere(t *testing.T) {
	s := newScene(t)
	s.Trade("ada", "bob", "GILT", 1, 10)
	s.export(protocol.Council)
	s.Settle()
	s.export(bonds, cash)
	wantError(t, s.rehearse(), "Export a disk that had come further")
}

func TestNoDismissalIsRehearsedOnOldExportsOfTheLedgers(t *testing.T) {
	s := newScene(t)
	s.export(protocol.Groups[:]...)
	s.Settle()
	wantError(t, s.rehearse(), "export it again")
}

func TestANetworkThatBeganWithVersionOneIsRestored(t *testing.T) {
	s := newScene(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	s.Enact(protocol.SetVersion{Version: 2})
	s.Run()
	s.export(protocol.Groups[:]...)
	must(t, s.rehearse())
}
