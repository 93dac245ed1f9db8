package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func accountsCommand() *cobra.Command {
	var c caller
	cmd := &cobra.Command{
		Use:   "accounts",
		Short: "List your firm and its client accounts",
		Long: `Accounts lists the firm, and the client accounts that motions have given it.
To act for one, give its name as --member to any command, with its own key.`,
		Example: "  korvane accounts --member M0001",
		Args:    cobra.NoArgs,
	}
	return c.bind(cmd, func(ctx context.Context, _ []string) error {
		if err := c.requireAccounts(); err != nil {
			return err
		}
		ctx, cancel := c.limit(ctx)
		defer cancel()
		firm, err := c.Firm(ctx)
		if err != nil {
			return err
		}
		return c.print(map[string]any{"firm": firm[0], "accounts": firm[1:]}, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tOWNER\tSTATE\tKEY")
			for _, m := range firm {
				state := "active"
				if m.Suspended {
					state = "suspended"
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%x\n", m.Name, m.Owner, state, m.Key)
			}
		})
	})
}
