package client

import (
	"context"
	"time"

	"korvane.example/korvane/protocol"
)

// MandateCameAfter reports whether the member's last mandate for a venue is sure to be later than a time on this host's clock.
// That goes by the time which the mandate signs, or without one by when its cycle opened. It does not depend on how this host's clock is set.
func (h *Handle) MandateCameAfter(ctx context.Context, venue string, t time.Time) (bool, error) {
	return h.cameAfter(ctx, venue, t, func(MandateStatus) bool { return true })
}

// RevokedAfter is [Handle.MandateCameAfter], but only for a revocation. A mandate that was decided on at that time must yield to it.
func (h *Handle) RevokedAfter(ctx context.Context, venue string, t time.Time) (bool, error) {
	return h.cameAfter(ctx, venue, t, func(last MandateStatus) bool { return last.Revoke })
}

func (h *Handle) cameAfter(ctx context.Context, venue string, t time.Time, counts func(last MandateStatus) bool) (bool, error) {
	if venue == "" || !carriable(venue) {
		return false, &RefusedError{Reason: protocol.UnknownVenue}
	}
	return inOneEpoch(h.client, func() (later bool, _ error) {
		_, err := h.hearOfMandates(ctx, mandateQuery{counterparty: venue, termsOnly: true}, func(agreed mandatePage, said []mandatePage) bool {
			if !counts(agreed.first()) {
				return true
			}
			lacked := 0
			for _, page := range said {
				if page.sameTerms(agreed) && page.firstLackedAt.After(t) {
					lacked++
				}
			}
			later = lacked >= protocol.Council.Quorum()
			return later || lacked+protocol.Authorities-len(said) < protocol.Council.Quorum()
		})
		return later, err
	})
}
