//go:build long

package office

import "testing"

func TestTheGatewaysGuide(t *testing.T) {
	need(t, "curl")
	need(t, "openssl")
	// A loaded host may need longer than a person would wait.
	const patient = `korvane() { case "$1 $2" in up*) exec korvane "$@";; "gateway --"*) exec korvane "$@" --timeout 2m;; mint*) command korvane "$@" --timeout 2m;; *) command korvane "$@";; esac; }`
	followPage(t, "../../docs/members/GATEWAY.md", patient, "")
}
