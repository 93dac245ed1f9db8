package protocol

import (
	"fmt"
	"math/big"
	"strings"

	"github.com/bojanz/currency"
)

// A Currency is what a network's cash is. Every amount of cash is a whole number of its minor
// unit: cents for EUR, yen for JPY, and fils for KWD.
type Currency struct {
	// Code is from ISO 4217.
	Code string `json:"code"`
	// MinorDigits is the number of decimal places of the minor unit. The genesis states it,
	// so that no later revision of the standard changes what an amount means.
	MinorDigits uint8 `json:"minor_digits"`
}

// CurrencyOf looks up a currency by its ISO 4217 code.
func CurrencyOf(code string) (Currency, error) {
	digits, known := currency.GetDigits(code)
	if !known || code == "" {
		return Currency{}, fmt.Errorf("%+q is not the ISO 4217 code of a currency, as EUR and JPY are", code)
	}
	return Currency{Code: code, MinorDigits: digits}, nil
}

// check accepts only what ISO 4217 lists. If the standard withdraws or changes the currency of a
// running network, keep that network's entry by registering it with the currency package.
func (c Currency) check() error {
	listed, err := CurrencyOf(c.Code)
	if err != nil {
		return fmt.Errorf("currency: %w", err)
	}
	if c != listed {
		return fmt.Errorf("currency: minor_digits must be %d for %s", listed.MinorDigits, c.Code)
	}
	return nil
}

// Decimal writes a number of minor units in major units, exactly: 1234 is 12.34 in EUR, and 1234 in JPY.
func (c Currency) Decimal(minorUnits *big.Int) string {
	scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(c.MinorDigits)), nil)
	return new(big.Rat).SetFrac(minorUnits, scale).FloatString(int(c.MinorDigits))
}

// Format writes a number of minor units for people to read, as in "12.34 EUR".
func (c Currency) Format(minorUnits uint64) string {
	return c.Decimal(new(big.Int).SetUint64(minorUnits)) + " " + c.Code
}

// Parse undoes Decimal for an amount from one minor unit to 2^63-1. It never rounds.
func (c Currency) Parse(decimal string) (minorUnits uint64, _ error) {
	whole, fraction, _ := strings.Cut(decimal, ".")
	padding := int(c.MinorDigits) - len(fraction)
	if padding >= 0 && whole != "" && strings.Trim(whole+fraction, "0123456789") == "" {
		amount, ok := new(big.Int).SetString(whole+fraction+strings.Repeat("0", padding), 10)
		if ok && amount.IsInt64() && amount.Sign() > 0 {
			return amount.Uint64(), nil
		}
	}
	return 0, fmt.Errorf("%+q is not a positive amount of %s with at most %d decimal places", decimal, c.Code, c.MinorDigits)
}

// MajorUnit returns the number of minor units in a major one.
func (c Currency) MajorUnit() uint64 {
	unit := uint64(1)
	for range c.MinorDigits {
		unit *= 10
	}
	return unit
}
