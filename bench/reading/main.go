// Reading measures what the largest member can read through its gateway, on a cluster of this host. It checks every answer.
//
//	go build -o korvane ./cmd/korvane && go run ./bench/reading -trades 2300000
//
// A venue books the trades for tomorrow, with one member a party to them all. A few counterparties and securities have most of them.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

var (
	program = flag.String("korvane", "./korvane", "the `program` to measure")
	trades  = flag.Int("trades", 2_300_000, "the member's open trades")
	rate    = flag.Int("rate", 50_000, "trades a second while they are booked")
	cycle   = flag.Duration("cycle", 5*time.Second, "time between cut-offs")
	shards  = flag.Int("shards", 1, "shards of intake")
	rest    = flag.Duration("rest", 30*time.Second, "the pause between the last trade and the first read")
	only    = flag.String("only", "", "the `names` of the figures to measure, with commas between; all by default")
	linger  = flag.Duration("linger", 0, "how long to keep the cluster and the gateway running at the end")
)

const (
	members, securities = 40, 3000
	firm, venue         = "M0", "XKRV"
	// One trade in so many is held by the counterparty, and as many others it asks to cancel.
	oneIn = 2000
)

// A day is a cluster with the member's trades, and what is known of those.
type day struct {
	cluster     *localnet.Cluster
	connections *client.Client
	gateway     *gateway
	// pays is the cash that the member is to pay.
	pays            uint64
	held, requested []protocol.Identity
	// feed is how far the member has read that.
	feed string
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "reading-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	*program, err = filepath.Abs(*program)
	if err != nil {
		return err
	}
	d := new(day)
	d.cluster, err = localnet.Create(filepath.Join(dir, "korvane-data"), genesis(), localnet.Options{Binary: *program})
	if err != nil {
		return err
	}
	defer d.cluster.Close()
	if err := d.cluster.Start(ctx, time.Now()); err != nil {
		return err
	}
	d.connections = client.New(d.cluster.Network(), client.ProofsOnDemand())
	d.gateway, err = startGateway(dir)
	if err != nil {
		return err
	}
	defer d.gateway.stop()
	if err := d.book(ctx); err != nil {
		return err
	}
	time.Sleep(*rest)
	var failures []error
	for _, f := range figures {
		if *only == "" || slices.Contains(strings.Split(*only, ","), f.name) {
			failures = append(failures, f.measure(ctx, d))
		}
	}
	if *linger > 0 {
		fmt.Println(dir, d.gateway.url, d.gateway.token)
		time.Sleep(*linger)
	}
	return errors.Join(failures...)
}

func genesis() protocol.Genesis {
	g := protocol.DefaultGenesis("bench")
	g.RaiseLimits(10_000_000)
	g.CycleMS = cycle.Milliseconds()
	g.Shards = *shards
	g.Venues = []protocol.VenueInfo{{Name: venue, Limit: 10_000_000}}
	for i := range members {
		g.Members = append(g.Members, protocol.MemberInfo{Name: fmt.Sprint("M", i)})
	}
	for i := range securities {
		g.Securities = append(g.Securities, generate.ISIN(i))
	}
	return g
}

func (d *day) as(name string) *client.Handle {
	path := d.cluster.MemberKeyPath(name)
	if name == venue {
		path = d.cluster.VenueKeyPath(name)
	}
	key, err := client.LoadKey(path)
	if err != nil {
		panic(err) // The cluster has just written it.
	}
	return d.connections.As(name, key)
}

// book has all the trades saved, and then some held and some asked to be cancelled.
func (d *day) book(ctx context.Context) error {
	for i := range members {
		if _, err := d.as(fmt.Sprint("M", i)).SetMandate(ctx, venue, protocol.Limits{Cash: 1e17, Face: 1e17}); err != nil {
			return err
		}
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	counterparties, bonds := rand.NewZipf(random, 1.2, 1, members-2), rand.NewZipf(random, 1.1, 1, securities-1)
	began, sender, today := time.Now(), d.as(venue), protocol.DateOf(time.Now())
	calls, sending := errgroup.WithContext(ctx)
	calls.SetLimit(8)
	for n := 0; n < *trades && sending.Err() == nil; {
		bundle := make([]protocol.Obligation, min(protocol.MaxBundle, *trades-n))
		for i := range bundle {
			units := 1 + random.Uint64N(1e6)
			o := protocol.Obligation{
				Identity: protocol.Identity{TradeDate: today, Buyer: firm, Seller: fmt.Sprint("M", 1+counterparties.Uint64()), TradeID: fmt.Sprint("T", n), Venue: venue},
				Terms:    protocol.Terms{ISIN: generate.ISIN(int(bonds.Uint64())), Quantity: units, Cash: 99 * units, Timing: protocol.Timing{SettlementDate: today.AddDays(1), MayHold: true}},
			}
			if random.IntN(2) == 0 {
				o.Buyer, o.Seller = o.Seller, o.Buyer
			} else {
				d.pays += o.Cash
			}
			switch n % oneIn {
			case 1:
				d.held = append(d.held, o.Identity)
			case 2:
				d.requested = append(d.requested, o.Identity)
			}
			bundle[i] = o
			n++
		}
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(*rate))))
		calls.Go(func() error { return send(sending, sender, bundle) })
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	fmt.Printf("%d trades were booked in %.0f s\n", *trades, time.Since(began).Seconds())
	for i := 1; i < members; i++ {
		other := d.as(fmt.Sprint("M", i))
		theirs := func(all []protocol.Identity) []protocol.Identity {
			return slices.DeleteFunc(slices.Clone(all), func(id protocol.Identity) bool { return id.PartyOf(other.Name()) == 0 })
		}
		_, notHeld := other.Hold(ctx, theirs(d.held)...)
		_, notAsked := other.RequestCancellation(ctx, theirs(d.requested)...)
		if err := errors.Join(notHeld, notAsked); err != nil {
			return err
		}
	}
	return nil
}

func send(ctx context.Context, sender *client.Handle, trades []protocol.Obligation) error {
	bundle, err := sender.SignBundle(trades)
	if err != nil {
		return err
	}
	answers, err := sender.SubmitBundle(ctx, bundle, trades)
	if i := slices.IndexFunc(answers, func(a client.Answer) bool { return a.Reason != protocol.OK }); i >= 0 && err == nil {
		return fmt.Errorf("the venue was told %s", answers[i].Reason)
	}
	return err
}
