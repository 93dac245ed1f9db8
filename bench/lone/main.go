// Command lone times deposits that are sent one at a time, to a network that korvane up runs.
//
//	go run ./bench/lone korvane-data
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

const deposits = 100

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: lone DIR")
	}
	if err := measure(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func measure(dir string) error {
	network, err := client.LoadNetwork(filepath.Join(dir, "genesis.json"))
	if err != nil {
		return err
	}
	key, err := client.LoadKey(filepath.Join(dir, "issuers", "reserve.key"))
	if err != nil {
		return err
	}
	c := client.New(network)
	defer c.Close()
	issuer := c.As("", key)
	for _, gap := range []time.Duration{0, 50 * time.Millisecond} {
		took := make([]time.Duration, deposits)
		for i := range took {
			if took[i], err = deposit(issuer, network.Members[0].Name); err != nil {
				return err
			}
			time.Sleep(gap)
		}
		slices.Sort(took)
		fmt.Printf("%v apart: p50 %.1f ms, p90 %.1f ms\n", gap, took[deposits/2].Seconds()*1e3, took[deposits*9/10].Seconds()*1e3)
	}
	return nil
}

func deposit(issuer *client.Handle, member string) (time.Duration, error) {
	t := protocol.Transaction{
		Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: rand.Text(),
		Postings: []protocol.Posting{{Member: member, Asset: protocol.CashName, Amount: 5}},
	}
	if err := issuer.SignTransaction(&t); err != nil {
		return 0, err
	}
	began := time.Now()
	results, err := issuer.SubmitTransactions(context.Background(), t.Ledger, t)
	if err == nil && !results[0].Applied() {
		err = fmt.Errorf("a deposit is refused: %s", results[0].Reason)
	}
	return time.Since(began), err
}
