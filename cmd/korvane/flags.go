package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// These annotations relax or tighten what a strictValue takes.
const (
	// mayBeEmpty marks a flag for which an empty text means something.
	mayBeEmpty = "may-be-empty"
	// aboveZero marks a number whose zero stands for the flag's absence.
	aboveZero = "above-zero"
)

var (
	wholeNumber   = regexp.MustCompile(`^0*([0-9]+)$`)
	decimalNumber = regexp.MustCompile(`^([0-9]+\.?[0-9]*|\.[0-9]+)([eE][-+]?[0-9]+)?$`)
)

func annotate(cmd *cobra.Command, annotation string, flags ...string) {
	for _, name := range flags {
		cobra.CheckErr(cmd.Flags().SetAnnotation(name, annotation, nil))
	}
}

func hasAnnotation(flag *pflag.Flag, annotation string) bool {
	_, ok := flag.Annotations[annotation]
	return ok
}

func usageErrorf(format string, args ...any) error {
	return exitError{error: fmt.Errorf(format, args...), code: exitUsage}
}

// makeFlagsStrict gives a strictValue to every flag of a command, and of those beneath it.
func makeFlagsStrict(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); isList && flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = "" // The help leaves out such defaults only for the library's own types.
		}
		flag.Value = strictValue{Value: flag.Value, flag: flag}
	})
	for _, sub := range cmd.Commands() {
		makeFlagsStrict(sub)
	}
}

// A strictValue takes a flag's text as it was meant, or refuses it. Left to itself, the library reads 0100 as octal,
// keeps the last of two values, and lets an unset shell variable pass for the default.
type strictValue struct {
	pflag.Value
	flag *pflag.Flag
}

// Set implements pflag.Value.
func (v strictValue) Set(text string) error {
	text, err := v.normalize(text)
	if err != nil {
		return err
	}
	before := v.String()
	if err := v.Value.Set(text); err != nil {
		return err
	}
	if _, isList := v.Value.(pflag.SliceValue); v.flag.Changed && !isList && v.String() != before {
		return fmt.Errorf("it is given twice, and was %q before", before)
	}
	return nil
}

func (v strictValue) normalize(text string) (string, error) {
	switch kind := v.Type(); {
	case text == "" && !hasAnnotation(v.flag, mayBeEmpty):
		return "", errors.New("it is empty")
	case strings.HasPrefix(kind, "int"), strings.HasPrefix(kind, "uint"):
		digits := wholeNumber.FindStringSubmatch(text)
		if digits == nil {
			return "", errors.New("write a whole number, in decimal digits and nothing else")
		}
		if digits[1] == "0" && hasAnnotation(v.flag, aboveZero) {
			return "", errors.New("it must be above 0")
		}
		return digits[1], nil
	case strings.HasPrefix(kind, "float") && !decimalNumber.MatchString(text):
		return "", errors.New("write a decimal number, such as 0.25")
	case kind == "duration":
		ms, err := parseMilliseconds(text)
		if err == nil && ms <= 0 && v.flag.Name == "timeout" {
			err = fmt.Errorf("it must be at least %v", time.Millisecond)
		}
		return text, err
	}
	return text, nil
}

// refuseFlags fails if any of these flags is given, since it would have no effect.
func refuseFlags(cmd *cobra.Command, why string, names ...string) error {
	for _, name := range names {
		if cmd.Flags().Changed(name) {
			return usageErrorf("--%s has no effect %s", name, why)
		}
	}
	return nil
}
