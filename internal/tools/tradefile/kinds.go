package tradefile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
)

// kindNamed has the folded names of the kinds, and what markets call them.
var kindNamed = map[string]protocol.TradeKind{
	"": protocol.Sale, "sale": protocol.Sale, "dvp": protocol.Sale,
	"free": protocol.FreeDelivery, "fop": protocol.FreeDelivery, "payment": protocol.PaymentAlone, "pfod": protocol.PaymentAlone,
	"repo": protocol.Repo, "repoopen": protocol.RepoOpen, "repoclose": protocol.RepoClose,
}

// ParseKind reads a kind of trade. Its error is to follow the text.
func ParseKind(text string) (protocol.TradeKind, error) {
	kind, known := kindNamed[textfile.Fold(text)]
	if !known {
		return 0, errors.New("is not sale, free, payment or repo")
	}
	return kind, nil
}

var timeOfDay = regexp.MustCompile(`^(?:([0-9]{1,2}):([0-9]{2})(?::00)?Z?|([0-9]{0,4}))$`)

// ParseTimeOfDay reads a minute in UTC. An empty text is midnight. Its error is to follow the text.
func ParseTimeOfDay(text string) (protocol.TimeOfDay, error) {
	if parts := timeOfDay.FindStringSubmatch(text); parts != nil {
		number, _ := strconv.Atoi(parts[1] + parts[2] + parts[3]) // No digits give 0.
		// One or two digits could be an hour or a minute.
		if t := protocol.TimeOfDay(number); t.Valid() && (t == 0 || len(text) > 2) {
			return t, nil
		}
	}
	return 0, errors.New("is not a minute in UTC, such as 16:30")
}

// FormatTimeOfDay undoes ParseTimeOfDay.
func FormatTimeOfDay(t protocol.TimeOfDay) string {
	if t == 0 {
		return ""
	}
	return fmt.Sprintf("%02d:%02d", t/100, t%100)
}
