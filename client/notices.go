package client

import (
	"context"
	"fmt"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Notify returns once a ledger has heard of all the amendments that this client knows, and brings it any that the council has not.
// From then on, no key or member that they stop moves anything there. It needs protocol version 3, and is safe to repeat.
func (c *Client) Notify(ctx context.Context, ledger protocol.Group) error {
	amendments := c.Network().Amendments()
	objection, err := c.askQuorum(ctx, ledger, func(ctx context.Context, n *node) (string, error) {
		// The last goes first, and its answer says which the replica needs next.
		for next, least := len(amendments)-1, 0; 0 <= next && next < len(amendments); least = next + 1 {
			notice := protocol.Notice{Amendment: amendments[next]}
			seal, _ := c.seals.Load(notice.Amendment.Claim())
			notice.Seal, _ = seal.(protocol.Attestation)
			response, err := n.recovery.PutNotice(ctx, &pb.PutNoticeRequest{Notice: notice.Append(nil)})
			if err != nil || response.Objection != "" {
				return response.GetObjection(), err
			}
			next = int(response.Heard)
			if next < least {
				return "", falsify("it has neither taken a notice nor objected")
			}
		}
		return "", nil
	})
	if objection != "" {
		return fmt.Errorf("%s does not take the notice: %s", ledger, objection)
	}
	return err
}
