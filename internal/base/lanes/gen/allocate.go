package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// allocate gives the values registers. When those run out, the value that is needed last goes to the stack, which R15 points to.
func allocate(program []instruction) (lines []string, frame int) {
	for i, in := range program {
		for _, v := range in.reads() {
			v.uses = append(v.uses, i)
		}
	}
	a := allocator{registers: make([]*value, on.registers)}
	for _, in := range program {
		if in.text != "" {
			a.plain(in.text)
		} else {
			a.place(in)
		}
	}
	if a.slots == 0 {
		return a.lines, 0
	}
	return append([]string{"LEAQ 63(SP), R15", "ANDQ $-64, R15"}, a.lines...), 8*on.lanes*a.slots + 64
}

func (in instruction) reads() []*value {
	if in.tied == nil {
		return slices.Clone(in.sources)
	}
	return append(slices.Clone(in.sources), in.tied)
}

type allocator struct {
	registers []*value
	lines     []string
	slots     int
	freeSlots []string
}

// inAVX2 has the instructions that AVX2 spells differently.
var inAVX2 = map[string]string{"VMOVDQU64": "VMOVDQU", "VMOVDQA64": "VMOVDQA", "VPANDQ": "VPAND", "VPORQ": "VPOR", "VPXORQ": "VPXOR"}

func (a *allocator) line(op string, operands ...string) {
	if !on.avx512 {
		op = cmp.Or(inAVX2[op], op)
	}
	a.lines = append(a.lines, op+" "+strings.Join(slices.DeleteFunc(operands, func(s string) bool { return s == "" }), ", "))
}

// plain copies a line. A label has two ways in, so nothing is known of the registers there.
func (a *allocator) plain(line string) {
	if strings.HasSuffix(line, ":") {
		homeless := slices.ContainsFunc(a.registers, func(v *value) bool { return v != nil && v.home == "" })
		require(!homeless && len(a.freeSlots) == a.slots, "a value lives across a label")
		clear(a.registers)
	}
	a.lines = append(a.lines, line)
}

func register(r int, narrow bool) string {
	lanes := on.lanes
	if narrow {
		lanes /= 2
	}
	return fmt.Sprint(map[int]string{2: "X", 4: "Y", 8: "Z"}[lanes], r)
}

func (a *allocator) find(v *value) int { return slices.Index(a.registers, v) }

// take returns an empty register.
func (a *allocator) take(keep []*value) int {
	best := a.find(nil)
	if best >= 0 {
		return best
	}
	for r, v := range a.registers {
		if !slices.Contains(keep, v) && (best < 0 || v.uses[0] > a.registers[best].uses[0]) {
			best = r
		}
	}
	a.evict(best)
	return best
}

func (a *allocator) evict(r int) {
	if v := a.registers[r]; v.home == "" {
		if len(a.freeSlots) == 0 {
			a.freeSlots = append(a.freeSlots, at("R15", 8*on.lanes*a.slots))
			a.slots++
		}
		v.home = a.freeSlots[0]
		v.spilled = true
		a.freeSlots = a.freeSlots[1:]
		a.line("VMOVDQU64", register(r, false), v.home)
	}
	a.registers[r] = nil
}

// release notes that a value has been read once more, and frees its places after the last time.
func (a *allocator) release(v *value) {
	v.uses = v.uses[1:]
	if len(v.uses) > 0 {
		return
	}
	if r := a.find(v); r >= 0 {
		a.registers[r] = nil
	}
	if v.spilled {
		a.freeSlots = append(a.freeSlots, v.home)
	}
}

func (a *allocator) move(v *value, r int) {
	switch from := a.find(v); {
	case from >= 0:
		a.line("VMOVDQA64", register(from, false), register(r, false))
	case v.broadcast:
		a.line("VPBROADCASTQ", v.home, register(r, false))
	default:
		a.line("VMOVDQU64", v.home, register(r, false))
	}
}

// readsMemory says whether the instruction should read its first source where it lies. AVX-512 has
// registers to spare for what is needed again, and only it can broadcast an operand.
func (in instruction) readsMemory() bool {
	if in.to != "" || in.inRegisters {
		return false
	}
	if on.avx512 {
		return len(in.sources[0].uses) == 1
	}
	return !in.sources[0].broadcast
}

func (a *allocator) place(in instruction) {
	commutes := slices.Contains([]string{"VFMADD231PD", "VPADDQ", "VPADDD"}, in.op)
	if commutes && a.find(in.sources[0]) >= 0 && a.find(in.sources[1]) < 0 {
		in.sources = []*value{in.sources[1], in.sources[0]}
	}
	keep, operands := in.reads(), []string{in.imm}
	for i, v := range in.sources {
		r := a.find(v)
		if r < 0 && i == 0 && in.readsMemory() {
			if v.broadcast {
				in.op += ".BCST"
			}
			operands = append(operands, v.home)
			continue
		}
		if r < 0 {
			r = a.take(keep)
			a.move(v, r)
			a.registers[r] = v
		}
		operands = append(operands, register(r, in.narrow))
	}
	to := -1
	if in.tied != nil {
		to = a.find(in.tied)
		if to < 0 || len(in.tied.uses) > 1 {
			to = a.take(keep)
			a.move(in.tied, to)
		}
	}
	for _, v := range keep {
		a.release(v)
	}
	if in.result != nil {
		if to < 0 {
			to = a.take(keep)
		}
		if len(in.result.uses) > 0 {
			a.registers[to] = in.result
		}
		in.to = register(to, in.narrow)
	}
	if in.op == "zero" {
		a.line("VPXORQ", in.to, in.to, in.to)
		return
	}
	a.line(in.op, append(operands, in.mask, in.to)...)
}
