//go:build long

package office

import "testing"

func TestABondsLife(t *testing.T) {
	// A loaded host may need longer than a person would wait.
	const patient = `korvane() { case $1 in up) exec korvane "$@";; *) command korvane "$@" --timeout 2m;; esac; }`
	followPage(t, "../../docs/members/BONDS.md", patient, "")
}
