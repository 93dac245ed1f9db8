package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/tools/status"
	"korvane.example/korvane/protocol"
)

func mayDestroyCommand() *cobra.Command {
	var (
		configFile   string
		timeout      time.Duration
		wait, asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "may-destroy key|disk",
		Short: "Say whether a node's retired key, or its disk, may be destroyed",
		Long: `May-destroy asks the present holders of the node's group, over TLS pinned to their keys,
and says yes only if a quorum of nodes agrees. It destroys nothing. Give it the node.toml of
the node or worker that is being given up, and not its successor's.

A key may be destroyed once its seat has gone to other keys, and a quorum of the group has
a log that is past that handover. Until then the log may need its vote, and without that
vote the group can be stopped for good.

A disk, with its archive folder, may be destroyed or wiped once its process has stopped, and
a quorum of the other nodes is ready and has all history, which they read again for the occasion.
Give --wait unless that is short. An authority's disk must
also wait until every batch that it stored is ordered or has expired. That takes about three
cycles, or about two minutes if they are short.
The answer is for one disk: ask again after each.

It exits with 0 for yes, and with 3 for not yet.`,
		Example: `  korvane may-destroy key --config old/authority-3/node.toml --wait && shred -u old/authority-3/node.key
  korvane may-destroy disk --config /etc/korvane/authority-3/node.toml`,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"key", "disk"},
		RunE: func(cmd *cobra.Command, args []string) error {
			load := config.Load
			if args[0] == "disk" {
				load = config.LoadWithoutKeys // A retired key is destroyed before its disk.
			}
			node, err := load(configFile)
			if err != nil {
				return err
			}
			ctx, c := cmd.Context(), client.New(node.Network, client.FailFast())
			defer c.Close()
			var answer status.Clearance
			for asked := time.Now(); ; {
				if args[0] == "key" {
					answer = status.MayDestroyKey(ctx, c, timeout, node)
				} else if answer, err = mayDestroyDisk(ctx, c, timeout, node, asked); err != nil {
					return err
				}
				if answer.Yes || !wait || idle.For(ctx, time.Second) != nil {
					break
				}
			}
			if err := errors.Join(ctx.Err(), tell(cmd.OutOrStdout(), asJSON, answer, answer.String())); err != nil {
				return err
			}
			if !answer.Yes {
				return reported{error: exitError{error: fmt.Errorf("the %s may not be destroyed yet", args[0]), code: exitNo}}
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&configFile, "config", "", "the node.toml `file` of the node or worker that is being given up")
	flags.DurationVar(&timeout, "timeout", 5*time.Second, "how long to wait for a node that is silent")
	flags.BoolVar(&wait, "wait", false, "ask again every second until the answer is yes")
	flags.BoolVar(&asJSON, "json", false, "print the answer as JSON")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	return cmd
}

func mayDestroyDisk(ctx context.Context, c *client.Client, timeout time.Duration, node *config.Node, asked time.Time) (status.Clearance, error) {
	lock, err := disk.Lock(node.DataDir)
	if errors.Is(err, disk.ErrLocked) {
		return status.Clearance{Reasons: []string{fmt.Sprintf("A process is running on %s. Stop it, and ask again.", node.DataDir)}}, nil
	}
	if err != nil {
		return status.Clearance{}, fmt.Errorf("%w; run this on the host that has the disk", err)
	}
	if err := lock.Close(); err != nil {
		return status.Clearance{}, err
	}
	if err := replica.CheckOwner(node); err != nil {
		return status.Clearance{}, fmt.Errorf("%w; mount the disk, and ask again", err)
	}
	vouchedAfter, err := shards.LastVouchedAfter(node.DataDir)
	if err != nil {
		return status.Clearance{}, err
	}
	answer := status.MayDestroyDisk(ctx, c, timeout, node, vouchedAfter, asked, func() protocol.Mark { return replica.LastBlock(node) })
	gap, err := replica.GapSince(node) // The nodes have now told of any recovery.
	if gap != nil {
		return status.Clearance{Reasons: []string{fmt.Sprintf("This disk is from before a recovery that lost the history after %s, and may have the only copy of some. "+
			"Keep it, or at least what 'korvane export --disk' makes of it.", gap.Kept)}}, err
	}
	return answer, err
}
