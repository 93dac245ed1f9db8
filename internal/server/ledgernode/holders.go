package ledgernode

import (
	"context"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

// GetHolders reads members' own journals, so the ledger keeps nothing for it.
func (s *statements) GetHolders(ctx context.Context, request *pb.GetHoldersRequest) (*pb.GetHoldersResponse, error) {
	leave, err := s.holders.Enter(ctx, request.Pass, 0, 0)
	if err != nil {
		return nil, err
	}
	defer leave()
	known := s.node.Net()
	if request.Isin == protocol.CashName {
		return nil, api.Error(protocol.BadISIN)
	}
	if reason := known.CheckAsset(s.node.Group, request.Isin); reason != protocol.OK {
		return nil, api.Error(apiserver.Sure(known, request.Pass, reason))
	}
	asset, _ := known.Asset(request.Isin)
	response := new(pb.GetHoldersResponse)
	return response, s.readJournal(ctx, request.Pass.Member, request.Cycle, s.filed, func(records machine.Records, net *protocol.Network) {
		response.Reset()
		first, members := uint64(request.Page)*api.MembersPerPage, uint64(len(net.Members))
		response.More = first+api.MembersPerPage < members
		for m := first; m < min(first+api.MembersPerPage, members); m++ {
			for _, b := range ledger.Balances(records, protocol.Member(m), request.Cycle) {
				if b.Asset == asset {
					response.Holders = append(response.Holders, &pb.Holder{Member: net.Members[m].Name, Quantity: uint64(b.Amount), Pledged: uint64(b.Pledged)})
				}
			}
		}
	})
}
