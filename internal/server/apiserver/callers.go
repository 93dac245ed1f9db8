package apiserver

import (
	"context"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// check returns what says why an auth token is not of this audience.
func (a audience) check(n *replica.Node) func(*pb.Pass) protocol.Reason {
	if a == watcher {
		return watchAuthToken(n)
	}
	check := memberAuthToken(n)
	return func(authToken *pb.Pass) protocol.Reason {
		fault, caller := check(authToken), authToken.GetMember()
		if fault == protocol.OK && (a == operators && !IsOperator(caller) || a == stewards && !isSteward(caller)) {
			return protocol.NotAParty
		}
		return fault
	}
}

// isSteward reports whether a caller is an operator, or an issuer, who has no name.
func isSteward(caller string) bool { return IsOperator(caller) || caller == "" }

// IsOperator reports whether a caller is an authority's operator.
func IsOperator(caller string) bool {
	_, ok := protocol.OperatorOf(caller)
	return ok
}

// checkCall says why a call is refused whatever room there is. Otherwise it charges the call's memory to its caller.
func checkCall(ctx context.Context, n *replica.Node, check func(*pb.Pass) protocol.Reason, authToken *pb.Pass, rows, maxRows int) error {
	switch fault := check(authToken); {
	case !n.Ready():
		return api.Error(protocol.NotReady)
	case fault != protocol.OK:
		return api.Error(fault)
	case rows > maxRows:
		return api.Error(protocol.TooLarge)
	}
	if v := visitOf(ctx); !v.known { // Its auth token did not come first.
		if !v.identify(n.Net().FirmNamed(authToken.GetMember())) {
			return api.Error(protocol.RetryLater)
		}
		v.giveWay(ctx, v.member)
	}
	return nil
}

func memberAuthToken(n *replica.Node) func(*pb.Pass) protocol.Reason {
	return func(authToken *pb.Pass) protocol.Reason {
		if net := n.Net(); !net.CheckAuthToken(new(api.ToAuthToken(authToken, n.Group)), n.ID, n.Now()) {
			return Sure(net, authToken, protocol.BadPass)
		}
		return protocol.OK
	}
}

func watchAuthToken(n *replica.Node) func(*pb.Pass) protocol.Reason {
	public := n.Config.Keys.Watch(n.ID).Signer().Public()
	key, _ := edsig.ParsePublicKey(public[:]) // one that was just made is good
	return func(authToken *pb.Pass) protocol.Reason {
		if !n.Net().CheckWatchAuthToken(new(api.ToAuthToken(authToken, n.Group)), key, n.ID, n.Now()) {
			return protocol.BadPass
		}
		return protocol.OK
	}
}

// anyAuthToken takes the auth token of anyone whom some room would let in.
func anyAuthToken(n *replica.Node) func(*pb.Pass) protocol.Reason {
	member, watcher := memberAuthToken(n), watchAuthToken(n)
	return func(authToken *pb.Pass) protocol.Reason {
		if authToken.GetMember() == protocol.Watcher {
			return watcher(authToken)
		}
		return member(authToken)
	}
}
