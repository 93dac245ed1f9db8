// Package watch tests what an operator watches a network with, on real clusters: korvane status, the
// console in a real browser, and the alert rules in a real Prometheus. It also follows a rolling upgrade, which goes by what these say.
//
// It needs chromium, prometheus and promtool, and skips what it lacks them for, except in CI.
// With -screenshots DIR it saves what the browser showed.
package watch
