package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// A value is a vector that is written once.
type value struct {
	max       uint64 // No lane exceeds it. Only field arithmetic keeps track.
	home      string // Its place in memory, if it has one.
	broadcast bool   // The home is one word, for all lanes.
	spilled   bool   // The home is on the stack.
	uses      []int  // The instructions that have yet to read it.
}

type instruction struct {
	text        string // A line that names no vector register.
	op, imm     string
	sources     []*value // In Go's order, so only the first may be in memory.
	tied        *value   // What the destination holds beforehand.
	mask, to    string   // The mask register, and where the result goes if that is no vector register.
	result      *value
	narrow      bool // Only the register's lower half is loaded or stored.
	inRegisters bool // Not even the first source may be in memory.
}

var (
	program   []instruction
	labels    int
	constants []uint64
	known     = map[string]*value{}
)

func text(format string, args ...any) {
	program = append(program, instruction{text: fmt.Sprintf(format, args...)})
}

func emit(in instruction) *value {
	in.result = &value{max: math.MaxUint64}
	program = append(program, in)
	return in.result
}

func op(name string, sources ...*value) *value { return emit(instruction{op: name, sources: sources}) }

func opImm(name string, imm int, sources ...*value) *value {
	return emit(instruction{op: name, imm: fmt.Sprint("$", imm), sources: sources, inRegisters: !on.avx512 && len(sources) == 1})
}

func at(base string, offset int) string { return fmt.Sprintf("%d(%s)", offset, base) }

func memory(home string) *value { return &value{home: home, max: math.MaxUint64} }

func broadcast(home string) *value { return &value{home: home, max: math.MaxUint64, broadcast: true} }

func store(to string, v *value) {
	program = append(program, instruction{op: "VMOVDQU64", sources: []*value{v}, to: to})
}

// table returns a vector that repeats the words.
func table(words ...uint64) *value {
	name := fmt.Sprint(words)
	if known[name] == nil {
		v := &value{home: fmt.Sprintf("constants<>+%d(SB)", 8*len(constants)), max: slices.Max(words), broadcast: on.avx512 && len(words) == 1}
		if !v.broadcast {
			words = slices.Repeat(words, on.lanes/len(words))
		}
		constants = append(constants, words...)
		known[name] = v
	}
	return known[name]
}

func constant(word uint64) *value { return table(word) }

func writeConstants() {
	for i, word := range constants {
		fmt.Fprintf(&assembly, "DATA constants<>+%d(SB)/8, $%#x\n", 8*i, word)
	}
	fmt.Fprintf(&assembly, "GLOBL constants<>(SB), RODATA|NOPTR, $%d\n", 8*len(constants))
	constants = nil
	clear(known)
}

// kernel writes one routine, which begins with its parameters in the registers.
func kernel(name, parameters, registers string, body func()) {
	d := declaration{name: name, parameters: parameters}
	kernels = append(kernels, d)
	program = nil
	labels = 0
	clear(doubles)
	for i, register := range strings.Fields(registers) {
		text("MOVQ %s+%d(FP), %s", d.names()[i], 8*i, register)
	}
	body()
	lines, frame := allocate(program)
	fmt.Fprintf(&assembly, "TEXT ·%s%s(SB), 0, $%d-%d\n\t%s\n\tVZEROUPPER\n\tRET\n\n", name, on.name, frame, 8*len(d.names()), strings.Join(lines, "\n\t"))
}

// steps says by how many bytes some registers advance.
type steps map[string]int

func (s steps) take(times int) {
	for _, register := range strings.Fields("BX DX SI DI") {
		if s[register] != 0 {
			text("ADDQ $%d, %s", times*s[register], register)
		}
	}
}

// repeat counts a register down to zero. It must begin above that.
func repeat(counter string, body func()) {
	labels++
	label := fmt.Sprint("again", labels)
	text("%s:", label)
	body()
	text("DECQ %s", counter)
	text("JNZ %s", label)
}

// eight runs the body for eight lanes, in two turns if a register has only four. The steps are those of one lane.
func eight(lane steps, body func()) {
	if on.lanes == 8 {
		body()
		return
	}
	text("MOVQ $2, R13")
	repeat("R13", func() {
		body()
		lane.take(4)
	})
	lane.take(-8)
}

// eights does that CX times, and takes the next steps after each.
func eights(lane, next steps, body func()) {
	repeat("CX", func() {
		eight(lane, body)
		next.take(1)
	})
}

// zip interleaves independent pieces of code, so that each fills the others' waits.
func zip(pieces ...func()) {
	before, longest := program, 0
	var lists [][]instruction
	for _, piece := range pieces {
		program = nil
		piece()
		lists = append(lists, program)
		longest = max(longest, len(program))
	}
	program = before
	for i := range longest {
		for _, l := range lists {
			program = append(program, l[i*len(l)/longest:(i+1)*len(l)/longest]...)
		}
	}
}
