package tradefile

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// The errors in this file are to follow the text that was read.

func orZero(text string) string { return cmp.Or(text, "0") }

// parseAmount takes only digits. A point or a comma may mark thousands, or an amount in major units.
func parseAmount(text, unit string) (uint64, error) {
	amount, err := strconv.ParseUint(text, 10, 64)
	if textfile.Rounded(text) {
		return 0, errors.New("may have been rounded by a spreadsheet: save the column with all its digits")
	} else if err != nil {
		return 0, fmt.Errorf("is not a whole number of %s, in at most 19 digits and nothing else", unit)
	}
	return amount, nil
}

func parseShape(text string) (uint8, error) {
	count, err := strconv.ParseUint(orZero(text), 10, 8)
	if err != nil {
		return 0, errors.New("is not a number of parts from 2 to 16, or else 0 or nothing")
	}
	return uint8(count), nil
}

func parseSignature(text string) (signature edsig.Signature, _ error) {
	text, _ = textfile.Literal(text)
	decoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil || text != "" && len(decoded) != len(signature) {
		return signature, errors.New("is not a signature: 64 bytes in base64")
	}
	copy(signature[:], decoded)
	return signature, nil
}

// dateLayouts has the ways to write a day. A text must mean the same day in all that fit it.
var dateLayouts = []string{
	"2006-1-2", "2006/1/2", "2006.1.2", "2.1.2006", "2/1/2006", "1/2/2006", "2-1-2006", "1-2-2006",
	"2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006",
}

// ParseDate reads a date as people write it. An error completes a sentence about the text.
func ParseDate(text string) (date protocol.Date, _ error) {
	if number, err := strconv.ParseUint(text, 10, 32); err == nil && (text == "0" || len(text) == len("20270104") && text[0] != '0') {
		return protocol.Date(number), nil // Whether there is such a day is checked with the other terms.
	}
	for _, midnight := range []string{" 00:00:00", "T00:00:00", "T00:00:00Z", " 00:00"} {
		text = strings.TrimSuffix(text, midnight)
	}
	for _, layout := range dateLayouts {
		t, err := time.Parse(layout, text)
		if err != nil {
			continue
		}
		if date != 0 && date != protocol.DateOf(t) {
			return 0, fmt.Errorf("may be %d or %d: write the year first", date, protocol.DateOf(t))
		}
		date = protocol.DateOf(t)
	}
	if date == 0 {
		return 0, errors.New("is not a date such as 20270104 or 2027-01-04")
	}
	return date, nil
}

func parseTime(text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04Z07:00"} {
		if t, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil && t.UnixMilli() > 0 {
			return uint64(t.UnixMilli()), nil
		}
	}
	return 0, errors.New("is not a time with its zone, such as 2027-01-04T17:00:00Z")
}

// ParseTime returns the Unix milliseconds of a time that is written as in a file, or 0 for an empty text.
func ParseTime(text string) (uint64, error) {
	ms, err := parseTime(text)
	if err != nil {
		return 0, fmt.Errorf("%.80q %w", text, err)
	}
	return ms, nil
}
