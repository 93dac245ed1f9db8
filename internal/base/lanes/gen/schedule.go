package main

import (
	"slices"
	"strings"
)

// schedule moves instructions forward whose sources are ready, past a few that would wait for theirs.
func schedule(program []instruction) (ordered []instruction) {
	ready := map[*value]int{}
	for now := 0; len(program) > 0; now++ {
		best, bestAt := 0, 0
		for i, in := range program[:min(len(program), 12)] {
			if in.text != "" || in.to == "K1" {
				break
			}
			at := now
			for _, v := range in.reads() {
				if _, done := ready[v]; !done && v.home == "" {
					at = 1 << 40
				}
				at = max(at, ready[v])
			}
			if i == 0 || at < bestAt && in.result != nil {
				best = i
				bestAt = at
			}
		}
		in := program[best]
		latency := 1
		if strings.Contains(in.op, "M") || strings.HasSuffix(in.op, "PD") || strings.Contains(in.op, "SHUFI") {
			latency = 4
		}
		now = max(now, bestAt)
		ready[in.result] = now + 3*latency
		ordered = append(ordered, in)
		program = slices.Delete(program, best, best+1)
	}
	return ordered
}
