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
func takeBack[Row interface{ Void() Row }](ctx context.Context, c *caller, group protocol.Group, id string, order Row, check func(*protocol.Network) protocol.Reason,
	sign func(*Row) error, place func(context.Context, ...Row) ([]client.Result, error)) error {
	if check(c.network).Dated() { // That may hide another fault.
		if err := c.refresh(ctx); err != nil {
			return beforeWriting(err)
		}
	}
	if fault := check(c.network); fault != protocol.OK && !fault.Dated() {
		return fmt.Errorf("nothing was taken back, since no order can have these terms: %w", refusalOf(id, fault))
	}
	c.repeat = "repeat the command"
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
	if results[1].Reason != protocol.TakenBack {
		if err := c.checkNamesakes(ctx, group, id); err != nil {
			return err
		}
	}
	return c.print(map[string]any{"id": id, "taken_back": true, "at": group.String()}, func(w io.Writer) {
		fmt.Fprintf(w, "the order %s, %s, will never be carried out\n", id, c.orderAt(group))
	})
}

// orderAt says which of the caller's orders have their ids at a group.
func (c *caller) orderAt(g protocol.Group) string {
	switch {
	case g == protocol.Council:
		return "a reservation"
	case c.issues != nil:
		return "a burn on " + g.String()
	}
	return "a transfer on " + g.String()
}

// checkNamesakes fails if another group has an order with an id, which the user may have meant. Each ledger has its own issuer.
func (c *caller) checkNamesakes(ctx context.Context, ended protocol.Group, id string) error {
	for _, g := range protocol.Groups {
		if g == ended || c.issues != nil {
			continue
		}
		switch fate, err := c.liveFate(ctx, g, id); {
		case err != nil:
			c.warn("it could not be checked whether %s is also the id of %s, which this does NOT end: %v", id, c.orderAt(g), err)
		case fate != "":
			return exitError{code: exitNo, error: fmt.Errorf("these terms will never be carried out, but the id %s is also that of %s, which %s", id, c.orderAt(g), fate)}
		}
	}
	return nil
}

// liveFate describes a group's order with an id, unless there is none or it was refused.
func (c *caller) liveFate(ctx context.Context, g protocol.Group, id string) (_ string, err error) {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	var waits, done bool
	if g == protocol.Council {
		var r client.Reservation
		r, err = c.Reservation(ctx, c.member, id)
		waits = r.State == client.Locking
		done = r.State != client.Unknown && r.State != client.Refused
	} else {
		var statuses []client.TransactionStatus
		statuses, err = c.Transactions(ctx, g, id)
		waits = statuses[0].State == client.Waiting
		done = statuses[0].Result.Applied()
	}
	switch {
	case waits:
		return "still waits: take it back with its own terms", err
	case done:
		return "has been carried out", err
	}
	return "", err
}
