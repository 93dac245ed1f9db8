package client

import (
	"context"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A SealedFolder is what the council keeps of a gateway's folder.
type SealedFolder struct {
	// Folder is the one that was asked about, unless the firm has no room for that among its [protocol.MaxSealedFolders].
	// It is then the one that has gone longest without a seal, which loses its place to a seal that names its change.
	Folder protocol.FolderID
	// Latest is zero if the folder has no seal.
	Latest protocol.FolderChange
}

// SealedFolder reads the last seal of one of the firm's gateway folders, from five authorities. It needs protocol version 4.
func (h *Handle) SealedFolder(ctx context.Context, folder protocol.FolderID) (SealedFolder, error) {
	return h.pollSeal(ctx, false, func(ctx context.Context, n *node, authToken *pb.Pass) (*pb.SealedFolder, error) {
		response, err := n.seals.GetSeal(ctx, &pb.GetSealRequest{Pass: authToken, Folder: folder[:]})
		return response.GetSealed(), err
	})
}

// SealFolder has the council replace a folder's seal, if that is still the one that it names. It returns a seal that the
// council has had, which is the new one if that was taken. It is safe to repeat.
func (h *Handle) SealFolder(ctx context.Context, folder protocol.FolderID, replaces, latest protocol.FolderChange) (SealedFolder, error) {
	s := protocol.GatewaySeal{Firm: h.name, Folder: folder, Replaces: replaces, Latest: latest}
	if err := h.sign(h.client.Network().GatewaySealDigest(&s), &s.Signature); err != nil {
		return SealedFolder{}, err
	}
	return h.pollSeal(ctx, true, func(ctx context.Context, n *node, authToken *pb.Pass) (*pb.SealedFolder, error) {
		response, err := n.seals.SubmitSeal(ctx, &pb.SubmitSealRequest{
			Pass: authToken, Folder: folder[:], Replaces: api.FromFolderChange(replaces), Latest: api.FromFolderChange(latest), Signature: s.Signature[:],
		})
		return response.GetSealed(), err
	})
}

func (h *Handle) pollSeal(ctx context.Context, write bool, call func(context.Context, *node, *pb.Pass) (*pb.SealedFolder, error)) (SealedFolder, error) {
	need, pace := protocol.Council.Quorum(), &h.client.readPace
	if write {
		need = believed(protocol.Council)
		pace = &h.client.sealPace
	}
	ask := func(ctx context.Context, n *node, _ []int) ([]ballot[SealedFolder], error) {
		authToken, err := h.authToken(n)
		if err != nil {
			return nil, err
		}
		m, err := call(ctx, n, authToken)
		if err != nil {
			return nil, err
		}
		folder, goodFolder := api.ToFolderID(m.GetFolder())
		latest, goodLatest := api.ToFolderChange(m.GetLatest())
		if !goodFolder || !goodLatest {
			return nil, falsify("a seal is malformed")
		}
		// Honest nodes differ for a moment, while one has taken the folder's next seal and another has not.
		return []ballot[SealedFolder]{{value: SealedFolder{Folder: folder, Latest: latest}, need: need, fleeting: true}}, nil
	}
	ctx = context.WithValue(ctx, readersKey{}, (*readers)(nil)) // Seals have no points.
	p := poll[SealedFolder]{client: h.client, group: protocol.Council, pace: pace, rows: 1, need: need, write: write, same: equal[SealedFolder], ask: ask}
	got, err := p.run(ctx)
	if err != nil {
		return SealedFolder{}, err
	}
	return got[0], nil
}
