package audit

import (
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
)

// NoteExport writes a file of metrics which says that an export has just succeeded.
func NoteExport(path string) error {
	return noteSuccess(path, prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Namespace: "korvane", Name: "export_timestamp_seconds", Help: "When korvane export last succeeded. It writes this in the file that --metrics names.",
	}, []string{"file"}))
}

// NoteAudit is NoteExport for an audit that has passed.
func NoteAudit(path string) error {
	return noteSuccess(path, prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Namespace: "korvane", Name: "audit_timestamp_seconds", Help: "When korvane audit last passed. It writes this in the file that --metrics names.",
	}, []string{"file"}))
}

// noteSuccess labels the time with the file's name, since one host may export several parts.
func noteSuccess(path string, gauge *prometheus.GaugeVec) error {
	gauge.WithLabelValues(filepath.Base(path)).SetToCurrentTime()
	registry := prometheus.NewRegistry()
	registry.MustRegister(gauge)
	return prometheus.WriteToTextfile(path, registry)
}
