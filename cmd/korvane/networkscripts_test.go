//go:build long

package main

import "testing"

func TestScriptsOnANetwork(t *testing.T) { runScripts(t, true) }
