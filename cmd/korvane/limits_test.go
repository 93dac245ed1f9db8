package main

import (
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"korvane.example/korvane/protocol"
)

func TestTheRunbooksMotionBringsTheDefaultLimits(t *testing.T) {
	runbook, err := os.ReadFile("../../spec/history/operating.md")
	if err != nil {
		t.Fatal(err)
	}
	g := protocol.DefaultGenesis("defaults")
	want := []protocol.Change{
		protocol.SetObligationLimit{Obligations: g.ObligationLimit}, protocol.SetTotal{Total: protocol.ObligationTotal, Count: g.ObligationTotal},
		protocol.SetDatedLimit{Obligations: g.DatedLimit}, protocol.SetTotal{Total: protocol.DatedTotal, Count: g.DatedTotal},
		protocol.SetTotal{Total: protocol.SideTotal, Count: g.SideTotal}, protocol.SetTotal{Total: protocol.BookTotal, Count: g.BookLimit()},
	}
	motion := regexp.MustCompile("obligation-limit [^`]*book-total [^`]*").Find(runbook)
	if got, err := parseChanges(strings.Fields(string(motion))); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the motion is %v (%v), and the defaults are %v", got, err, want)
	}
}
