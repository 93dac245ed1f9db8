package client

import (
	"context"

	"korvane.example/korvane/protocol"
)

// A FirmMember is a firm, or one of its client accounts. To act for an account, give its name and its own key to [Client.As].
type FirmMember struct {
	Name string `json:"name"`
	// Owner is empty for the firm itself.
	Owner string `json:"owner,omitzero"`
	// Suspended is true for an account also while its owner is suspended.
	Suspended bool         `json:"suspended"`
	Key       protocol.Key `json:"key"`
}

// Firm returns the firm that the member is or belongs to, and then that firm's client accounts, as the latest amendment has left them.
func (h *Handle) Firm(ctx context.Context) ([]FirmMember, error) {
	if err := h.client.Refresh(ctx); err != nil {
		return nil, err
	}
	net := h.client.Network()
	member, ok := net.Member(h.name)
	if !ok {
		return nil, &RefusedError{Reason: protocol.UnknownMember}
	}
	describe := func(m protocol.Member, owner string) FirmMember {
		return FirmMember{Name: net.MemberName(m), Owner: owner, Suspended: net.Suspended(m), Key: net.Members[m].Key}
	}
	firm := net.Firm(member)
	all := []FirmMember{describe(firm, "")}
	for _, account := range net.AccountsOf(firm) {
		all = append(all, describe(account, net.MemberName(firm)))
	}
	return all, nil
}
