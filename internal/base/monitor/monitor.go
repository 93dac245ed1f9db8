// Package monitor is what a process shows to Prometheus and to whatever supervises it.
// Nothing in it names a member or an amount, so it needs no key.
package monitor

import (
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// A Monitor holds one process's metrics. It serves /metrics, /healthz and /readyz.
type Monitor struct {
	promauto.Factory
	http.Handler
	// Intake stays empty at a ledger's replica.
	Intake IntakeMeter

	readiness atomic.Pointer[func() error]
}

// New returns a monitor that has only the metrics of the Go runtime, and is not ready.
func New() *Monitor {
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m := &Monitor{Factory: promauto.With(prometheus.WrapRegistererWithPrefix("korvane_", registry)), Handler: mux}
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", m.ServeReadiness)
	return m
}

// ServeReadiness answers 200 if the process is ready, and otherwise 503 with the reason.
func (m *Monitor) ServeReadiness(w http.ResponseWriter, _ *http.Request) {
	err := errors.New("it is starting, or waits for its seat")
	if readiness := m.readiness.Load(); readiness != nil {
		err = (*readiness)()
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// ReadyWhen takes a function that returns nil while the process is ready, and otherwise the reason.
func (m *Monitor) ReadyWhen(readiness func() error) {
	m.readiness.Store(&readiness)
	m.Gauge("ready", "1 while the node is caught up with its peers, and its log is past every handover.", func() float64 { return Bit(readiness() == nil) })
}

// Gauge exports a value that is read at each scrape. Read must never wait for a state machine, which
// may be busy for seconds. Labels are pairs of a name and a value.
func (m *Monitor) Gauge(name, help string, read func() float64, labels ...string) {
	opts := prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{}}
	for i := 0; i < len(labels); i += 2 {
		opts.ConstLabels[labels[i]] = labels[i+1]
	}
	m.NewGaugeFunc(opts, read)
}

// Bit returns 1 for true and 0 for false.
func Bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
