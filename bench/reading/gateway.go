package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"

	"github.com/prometheus/procfs"
)

// A gateway is the member's, on loopback.
type gateway struct {
	process    *os.Process
	url, token string
	calls      http.Client
}

func startGateway(dir string) (*gateway, error) {
	cmd := exec.Command("sh", "-ec", `
		"$0" gateway caller bench --may read,instruct --json
		"$0" gateway sums --cash unlimited --face unlimited > sums.log
		exec "$0" gateway --member "$1" --listen 127.0.0.1:0 --json`, *program, firm)
	cmd.Dir = dir
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	var told struct{ Token, URL string }
	lines := json.NewDecoder(out)
	if err := errors.Join(lines.Decode(&told), lines.Decode(&told)); err != nil {
		return nil, errors.Join(err, cmd.Process.Kill())
	}
	return &gateway{process: cmd.Process, url: told.URL, token: told.Token, calls: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}}, nil
}

func (g *gateway) stop() { _ = g.process.Kill() } // It may have ended.

// usage returns the gateway's processor time so far, and the most memory that it has had.
func (g *gateway) usage() (seconds float64, peakMB uint64) {
	process, _ := procfs.NewProc(g.process.Pid) // If it has ended, its calls have failed.
	stat, _ := process.Stat()
	status, _ := process.NewStatus()
	return stat.CPUTime(), status.VmHWM >> 20
}

// do makes a request, and hands the body of a good answer to read.
func (g *gateway) do(ctx context.Context, method, path, kind, body string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, g.url+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", kind)
	request.Header.Set("Authorization", "Bearer "+g.token)
	response, err := g.calls.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 2000))
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	return read(response.Body)
}

// An answer has the fields of all the calls that are measured.
type answer struct {
	Needs, Later                          []struct{ Asset, Out string }
	Held, AtRisk, Trades, Outcomes, Sides []json.RawMessage
	Events                                []struct{ Kind string }
	Next, NextHeld                        string
	More                                  bool
}

func (g *gateway) call(ctx context.Context, procedure, request string) (a answer, _ error) {
	return a, g.do(ctx, http.MethodPost, "/korvane.gateway.v1.GatewayService/"+procedure, "application/json", request, func(r io.Reader) error {
		return json.NewDecoder(r).Decode(&a)
	})
}
