//go:build !linux

package main

import (
	"errors"

	"korvane.example/korvane/internal/lab/localnet"
)

// Only Linux has the means to break a disk, or to make a folder hang.

type disks struct{}

var diskFaults []fault

func mountDisks(*localnet.Cluster, string) (*disks, error) {
	return nil, errors.New("faults of disks need Linux")
}

func (*disks) unmount() error { return nil }

func hang(string) (release func()) { return func() {} }
