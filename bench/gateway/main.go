// Gateway measures korvane gateway on a cluster of this host: the rate that it carries, what each instruction costs it,
// and what it adds to the time that the same sides take through the SDK. It checks that every side is saved.
//
//	go build -o korvane ./cmd/korvane && taskset -c 4-31 go run ./bench/gateway -cores 0-3
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

var (
	program = flag.String("korvane", "./korvane", "the `program` to measure")
	cores   = flag.String("cores", "0-3", "the gateway's `cores`, as taskset takes them")
	span    = flag.Duration("for", 5*time.Second, "the length of each run")
	loads   = flag.String("loads", "200x1,20000x100,20000x1,40000x100", "each is instructions a second, and how many go in one call")
	twins   = flag.Bool("twins", false, "send half the calls to a second gateway on a copy of the folder")
	repeats = flag.Int("repeats", 1, "how often to run each load")
)

const (
	members, firm = 20, "M0"
	bond          = "XS0000000009"
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// A route has some sides saved.
type route func(context.Context, []protocol.Obligation) error

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "gateway-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	*program, err = filepath.Abs(*program)
	if err != nil {
		return err
	}
	g := protocol.DefaultGenesis("bench")
	g.RaiseLimits(100_000_000)
	g.SideTotal, g.Shards, g.Securities = 100_000_000, 4, []string{bond}
	for i := range members {
		g.Members = append(g.Members, protocol.MemberInfo{Name: fmt.Sprint("M", i)})
	}
	cluster, err := localnet.Create(filepath.Join(dir, "korvane-data"), g, localnet.Options{Binary: *program})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.Start(ctx, time.Now()); err != nil {
		return err
	}
	key, err := client.LoadKey(cluster.MemberKeyPath(firm))
	if err != nil {
		return err
	}
	direct := throughSDK(client.New(cluster.Network(), client.ProofsOnDemand()).As(firm, key))
	gateways, through, err := startGateways(dir)
	for _, gateway := range gateways {
		defer gateway.Kill() //nolint:errcheck // It may have ended.
	}
	if err != nil {
		return err
	}
	for _, warm := range []route{direct, through} {
		if _, _, err := offer(ctx, warm, 100, 1, 2*time.Second); err != nil {
			return err
		}
	}
	for _, load := range slices.Repeat(strings.Split(*loads, ","), *repeats) {
		var rate, size int
		if _, err := fmt.Sscanf(load, "%dx%d", &rate, &size); err != nil {
			return err
		}
		base, _, err := offer(ctx, direct, rate, size, *span)
		if err != nil {
			return err
		}
		before := processorTime(gateways)
		times, carried, err := offer(ctx, through, rate, size, *span)
		if err != nil {
			return err
		}
		at := func(times []time.Duration, percent int) float64 {
			return times[len(times)*percent/100].Seconds() * 1000
		}
		fmt.Printf("%s: %.0f/s, %.0f us each; p50 %.1f ms (SDK %.1f), p99 %.1f (%.1f)\n", load, carried,
			(processorTime(gateways)-before)*1e6/float64(len(times)*size), at(times, 50), at(base, 50), at(times, 99), at(base, 99))
	}
	return nil
}

func processorTime(gateways []*os.Process) (seconds float64) {
	for _, gateway := range gateways {
		process, _ := procfs.NewProc(gateway.Pid) // If it has ended, its calls have failed.
		stat, _ := process.Stat()
		seconds += stat.CPUTime()
	}
	return seconds
}

// offer makes calls on a schedule, whether or not earlier ones have been answered. It returns how long each took from
// when it was due, in order of size, and the rate that was carried. References are random, and a few counterparties have most trades.
func offer(ctx context.Context, send route, rate, size int, span time.Duration) ([]time.Duration, float64, error) {
	times := make([]time.Duration, int(span.Seconds()*float64(rate))/size)
	calls, ctx := errgroup.WithContext(ctx)
	busiest := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(mathrand.Uint64(), 0)), 1.2, 1, members-2)
	began := time.Now()
	for i := range times {
		sides := make([]protocol.Obligation, size)
		for j := range sides {
			units := 1 + mathrand.Uint64N(1e6)
			sides[j] = protocol.Obligation{
				Identity: protocol.Identity{TradeDate: protocol.DateOf(began), Buyer: firm, Seller: fmt.Sprint("M", 1+busiest.Uint64())},
				Terms:    protocol.Terms{ISIN: bond, Quantity: units, Cash: units * 100}, Side: protocol.Side{Reference: rand.Text()},
			}
		}
		due := began.Add(span * time.Duration(i) / time.Duration(len(times)))
		time.Sleep(time.Until(due))
		calls.Go(func() error {
			err := send(ctx, sides)
			times[i] = time.Since(due)
			return err
		})
	}
	err := calls.Wait()
	carried := float64(len(times)*size) / time.Since(began).Seconds()
	slices.Sort(times)
	return times, carried, err
}

func throughSDK(h *client.Handle) route {
	return func(ctx context.Context, sides []protocol.Obligation) error {
		answers, err := h.SendSides(ctx, sides...)
		for _, a := range answers {
			if !a.Kept() {
				return errors.Join(err, fmt.Errorf("the SDK was told %q", a.Reason))
			}
		}
		return err
	}
}

// startGateways returns a route of JSON over HTTP/2 and TLS.
func startGateways(dir string) (gateways []*os.Process, _ route, _ error) {
	steps := []string{`
		openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=bench -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.pem 2> tls.log
		"$0" gateway caller bench --may instruct --json
		"$0" gateway sums --cash unlimited --face unlimited > sums.log
		folder=korvane-gateway`}
	if *twins {
		steps = append(steps, `folder=twin; "$0" backup --gateway korvane-gateway $folder > backup.log`)
	}
	var told struct{ Token, URL string }
	var urls []string
	for _, step := range steps {
		cmd := exec.Command("sh", "-ec", step+`
			exec taskset -c "$1" "$0" gateway --dir $folder --member "$2" --listen 127.0.0.1:0 --tls-cert tls.pem --tls-key tls.key --timeout 1m --json`, *program, *cores, firm)
		cmd.Dir, cmd.Stderr = dir, os.Stderr
		out, err := cmd.StdoutPipe()
		if err != nil {
			return gateways, nil, err
		}
		if err := cmd.Start(); err != nil {
			return gateways, nil, err
		}
		gateways = append(gateways, cmd.Process)
		told.URL = ""
		for lines := json.NewDecoder(bufio.NewReader(out)); told.URL == ""; {
			if err := lines.Decode(&told); err != nil {
				return gateways, nil, err
			}
		}
		urls = append(urls, told.URL)
	}
	certificate, err := os.ReadFile(filepath.Join(dir, "tls.pem"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	var connections [4]http.Client
	for i := range connections {
		connections[i].Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	}
	return gateways, func(ctx context.Context, sides []protocol.Obligation) error {
		rows := make([]string, len(sides))
		for i, o := range sides {
			rows[i] = fmt.Sprintf(`{"reference":%q,"side":{"tradeDate":"%d","buyer":%q,"seller":%q,"isin":%q,"quantity":%d,"cash":"%d.00"}}`,
				o.Side.Reference, o.TradeDate, o.Buyer, o.Seller, o.ISIN, o.Quantity, o.Cash/100)
		}
		body := strings.NewReader(`{"instructions":[` + strings.Join(rows, ",") + `]}`)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, urls[mathrand.N(len(urls))]+"/korvane.gateway.v1.GatewayService/Instruct", body)
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Authorization", "Bearer "+told.Token)
		response, err := connections[mathrand.N(len(connections))].Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if bytes.Count(text, []byte(`"saved"`)) != len(sides) {
			return errors.Join(err, fmt.Errorf("the gateway answered %.300s", text))
		}
		return nil
	}, err
}
