package localnet

import (
	"context"
	"fmt"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// Operator returns an authority's operator, with the key that the cluster's folder has for it.
func (c *Cluster) Operator(connections *client.Client, authority int) (*client.Operator, error) {
	key, err := config.ReadKey(c.OperatorKeyPath(authority))
	if err != nil {
		return nil, err
	}
	return connections.AsOperator(authority, key), nil
}

// Approve has these authorities' operators approve a motion, one after another.
func (c *Cluster) Approve(ctx context.Context, connections *client.Client, m protocol.Motion, authorities ...int) error {
	for _, authority := range authorities {
		operator, err := c.Operator(connections, authority)
		if err == nil {
			err = operator.Approve(ctx, m)
		}
		if err != nil {
			return fmt.Errorf("the operator of %s: %w", protocol.Council.Node(authority), err)
		}
	}
	return nil
}

// Enact has the first five operators approve the changes, and waits for the cut that enacts them. The
// client then has the new configuration version.
func (c *Cluster) Enact(ctx context.Context, connections *client.Client, changes ...protocol.Change) error {
	m := protocol.Motion{Lapses: time.Now().Add(time.Hour).UnixMilli(), Repairs: connections.Network().Repairs, Changes: changes}
	if err := c.Approve(ctx, connections, m, 0, 1, 2, 3, 4); err != nil {
		return err
	}
	mover, err := c.Operator(connections, 0)
	if err != nil {
		return err
	}
	motionStatus, err := mover.Await(ctx, c.network.MotionDigest(m))
	if err == nil && motionStatus.State != client.Enacted {
		err = fmt.Errorf("the motion is %s: %v", motionStatus.State, connections.Network().Allows(m))
	}
	return err
}
