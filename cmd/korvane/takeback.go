package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

func takeBackFlag(cmd *cobra.Command, wanted *bool) {
	cmd.Flags().BoolVar(wanted, "take-back", false, "end the order with this --id, if it has not arrived, or waits for a cycle's lock")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *wanted && !cmd.Flags().Changed("id") {
			return usageErrorf("give the --id of the order that is to be taken back")
		}
		return nil
	}
}

// takeBack uses up an order's id with its void row. Only then does it send the order, which can do nothing more than get its result.
func takeBack[Row interface{ Void() Row }](ctx context.Context, c *caller, group protocol.Group, id string, order Row,
	sign func(*Row) error, place func(context.Context, ...Row) ([]client.Result, error)) error {
	var results []client.Result
	for _, row := range []Row{order.Void(), order} {
		if err := sign(&row); err != nil {
			return err
		}
		err := c.send(ctx, group, func(ctx context.Context) error {
			got, err := place(ctx, row)
			results = append(results, got...)
			return err
		})
		if err != nil {
			return err
		}
		if r := results[0]; r.Fate() == client.FateProvisional {
			c.provisional = true
			return fmt.Errorf("it could not be taken back: %w", refusalOf(id, r.Reason))
		}
	}
	switch void, own := results[0], results[1]; {
	case own.Applied():
		return exitError{error: fmt.Errorf("too late: the order %s has been carried out", id), code: exitNo}
	case void.Reason == protocol.IDReused && (own.Reason == protocol.IDReused || own.Fate() == client.FateProvisional):
		return exitError{error: fmt.Errorf("these are not the terms of the order %s. If it was waiting for a lock, it has been taken back all the same; repeat this with its own terms to learn its result", id), code: exitNo}
	}
	return c.print(map[string]any{"id": id, "taken_back": true}, func(w io.Writer) { fmt.Fprintf(w, "the order %s will never be carried out\n", id) })
}
