package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
)

func rosterCommand() *cobra.Command {
	var v voter
	var save, certificates string
	cmd := &cobra.Command{
		Use:   "roster",
		Short: "List who holds each seat now",
		Long: `Roster follows the handovers from the genesis, verifies each, and lists the nodes that
hold the seats. It needs no key.

With --save it also writes the genesis with those handovers in it. That file has the same
hash. Whoever starts from it needs none of the first nodes to be alive, and cannot be
misled by keys that were retired before it was written. Keep it up to date.

With --certificates it fetches each node's TLS certificate, checks it against the roster,
and writes it to a file such as authority-0.pem. A stock client that trusts one file alone
reaches that node and no other. Fetch them again after a handover.`,
		Example: "  korvane roster --save genesis.json",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().StringVar(&save, "save", "", "write the genesis with all handovers to this `file`")
	cmd.Flags().StringVar(&certificates, "certificates", "", "write each node's TLS certificate to this `folder`")
	return v.bindReader(cmd, func(ctx context.Context, _ []string) (err error) {
		net, out := v.connections.Network(), tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		if save != "" {
			if err := deploy.SaveGenesis(net, save); err != nil {
				return err
			}
		}
		roster := net.Roster()
		if !v.json {
			fmt.Fprintf(out, "Epoch %d, of the genesis with the hash %x\nSeat\tSince\tPeers\tMembers\tAttest key\n", roster.Epoch, net.ID)
		}
		for id := range protocol.NodeID(protocol.Nodes) {
			if node := net.Located(id); v.json {
				err = errors.Join(err, json.NewEncoder(out).Encode(struct {
					Node  string `json:"node"`
					Since uint32 `json:"since_epoch"`
					protocol.NodeInfo
				}{Node: id.String(), Since: roster.Since(id), NodeInfo: node}))
			} else {
				fmt.Fprintf(out, "%s\t%d\t%s\t%s\t%x\n", id, roster.Since(id), node.PeerAddress, node.APIAddress, node.AttestKey)
			}
		}
		for _, recovered := range audit.Recoveries(net) {
			if v.json {
				err = errors.Join(err, json.NewEncoder(out).Encode(map[string]audit.Recovered{"recovery": recovered}))
			} else {
				fmt.Fprintln(out, "Done:", recovered.Summary)
			}
		}
		if err = errors.Join(err, out.Flush()); err != nil || certificates == "" {
			return err
		}
		return saveCertificates(ctx, net, certificates)
	})
}
