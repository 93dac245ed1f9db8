package gateway

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/statement"
	"korvane.example/korvane/protocol"
)

const maxStatement = 64 << 20

// GetCycle implements the API.
func (g *Gateway) GetCycle(ctx context.Context, request *gw.GetCycleRequest) (_ *gw.GetCycleResponse, err error) {
	number := request.Cycle
	if number == 0 {
		number, err = g.client.LastCommitted(ctx)
		if err != nil {
			return nil, err
		}
	}
	c, err := g.firm.Cycle(ctx, max(number, 1))
	return &gw.GetCycleResponse{Cycle: c.Number, State: string(c.State), Cutoff: timeText(c.Cutoff)}, err
}

// GetProof implements the API.
func (g *Gateway) GetProof(ctx context.Context, request *gw.GetProofRequest) (*gw.GetProofResponse, error) {
	f := g.form()
	t := g.target(f, request.Target)
	f.require(request.Part <= protocol.MaxParts, "part", "must be at most 16")
	if f.err != nil {
		return nil, f.err
	}
	found, _, err := g.find(ctx, t)
	if err == nil && !found.saved() {
		err = found.whyNoTrade()
	}
	if err != nil {
		return nil, err
	}
	proof, err := g.firm.ProvePart(ctx, found.id, uint8(request.Part))
	if _, open := errors.AsType[*client.NoOutcomeError](err); open {
		return nil, refuse(notSettled, "%v", err)
	} else if err != nil {
		return nil, err
	}
	return &gw.GetProofResponse{Proof: proof.Encode()}, nil
}

// RenewProof implements the API.
func (g *Gateway) RenewProof(ctx context.Context, request *gw.RenewProofRequest) (*gw.RenewProofResponse, error) {
	proof, err := protocol.ParseOutcomeProof(request.Proof)
	if err != nil {
		return nil, refuse(badProof, "%v", err)
	}
	proof, err = g.firm.Renew(ctx, proof)
	_, lost := errors.AsType[*client.LostHistoryError](err)
	if _, untrue := errors.AsType[*client.FalseProofError](err); untrue || lost {
		return nil, refuse(badProof, "%v", err)
	} else if err != nil {
		return nil, err
	}
	return &gw.RenewProofResponse{Proof: proof.Encode()}, nil
}

// GetStatement implements the API.
func (g *Gateway) GetStatement(ctx context.Context, request *gw.GetStatementRequest) (*gw.GetStatementResponse, error) {
	f := g.form()
	day := f.date("day", request.GetDay())
	f.require(slices.Contains(statement.Formats, request.Format), "format", "must be one of "+strings.Join(statement.Formats, ", "))
	f.require(day != 0 || request.GetCycle() != 0, "A statement", "needs a day or a cycle")
	f.require(!g.isVenue(), "A venue", "has no accounts, and so no statement")
	if f.err != nil {
		return nil, f.err
	}
	period, err := g.period(ctx, day, request.GetCycle())
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "korvane-statement-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	s, _, err := g.statement(ctx)
	if err != nil {
		return nil, err
	}
	s.Period = period
	s.Dir = dir
	s.Name = g.nameOutcomes
	if err := s.Write(ctx, request.Format); err != nil {
		return nil, err
	}
	response, files := &gw.GetStatementResponse{Files: map[string]string{}, Interim: period.Interim}, os.DirFS(dir)
	var size int64
	return response, fs.WalkDir(files, ".", func(name string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		info, err := file.Info()
		if err != nil {
			return err
		}
		size += info.Size()
		if size > maxStatement {
			return refuse(protocol.TooLarge, "The statement is over 64 MiB. Ask for one cycle at a time, or use korvane statement.")
		}
		text, err := fs.ReadFile(files, name)
		response.Files[name] = string(text)
		return err
	})
}

// period returns the settled cycles of a day, or else one cycle.
func (g *Gateway) period(ctx context.Context, day protocol.Date, cycle uint64) (statement.Period, error) {
	period := statement.Period{First: cycle, Last: cycle}
	committed, err := g.client.LastCommitted(ctx)
	if err == nil {
		err = g.client.Refresh(ctx) // It comes second, so that no amendment of a committed cycle is missed.
	}
	if err != nil {
		return period, err
	}
	net := g.client.Network()
	ok := cycle <= max(committed, net.Due(time.Now()))
	if day != 0 {
		period, ok = statement.Day(net, day, committed)
	}
	if day != 0 && ok {
		early, err := period.MayMove(ctx, g.firm, net, committed, time.Now())
		if err != nil {
			return period, err
		}
		if early {
			return period, refuse(notSettled, "A cycle was cut before its time, so cycles may yet move between days. Ask by cycle, or later.")
		}
	}
	if !ok {
		return period, refuse(notSettled, "Nothing of that has settled. The last cycle that has is %d.", committed)
	}
	return period, nil
}
