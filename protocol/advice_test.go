package protocol

import (
	"regexp"
	"strings"
	"testing"
)

// A refusal that can end leaves a signed row that can still be saved, and a rejection may be of one part of a trade.
func TestNoAdviceCanHaveATradeBookedTwice(t *testing.T) {
	secondBooking := regexp.MustCompile(`new trade id|sign the trade themselves|settle the trade elsewhere|current date and sign`)
	for reason, text := range advice {
		if found := secondBooking.FindString(strings.Replace(text, rebooking, "", 1)); found != "" {
			t.Errorf("%s advises %q, whatever has become of the trade", reason, found)
		}
		if reason.Provisional() && strings.Contains(text, rebooking) && !strings.Contains(text, revivable) {
			t.Errorf("%s does not say that a refused trade can still be saved", reason)
		}
	}
}
