// Package lanes checks Ed25519 signatures and works out SHA-256 hashes, many at once, in the lanes of a
// processor's vectors. It is for packages edsig and hashes. Its time depends on its input, so it is not for secrets.
//
// The code in Go is the same for all processors, and works on eight lanes. Package gen writes the kernels
// under it for each [Path], and proves as it does so that no limb can overflow. journal/63-lanes.md has the figures.
package lanes

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

//go:generate go run ./gen

// A Path is a set of kernels. A processor that can run one can run those before it.
type Path uint8

const (
	Portable Path = iota // No kernels: the caller uses a library.
	AVX2                 // With FMA.
	IFMA                 // AVX-512 with the 52-bit multiplier.
)

func (path Path) String() string { return [...]string{"portable", "avx2", "ifma"}[path] }

// Best returns the quickest path that this processor can run. GODEBUG=cpu.avx512f=off
// makes that AVX2 at most, and GODEBUG=cpu.avx2=off makes it Portable.
func Best() Path {
	switch has := &cpu.X86; {
	case unsafe.Sizeof(uintptr(0)) < 8 || !has.HasAVX || !has.HasAVX2 || !has.HasFMA:
		return Portable
	case has.HasAVX512F && has.HasAVX512IFMA && has.HasAVX512DQ && has.HasAVX512BW && has.HasAVX512VL:
		return IFMA
	}
	return AVX2
}

// aligned allocates n of a type that has no pointers, from the start of a cache line. That is only for speed.
func aligned[T any](n int) []T {
	b := make([]byte, n*int(unsafe.Sizeof(*new(T)))+64)
	return unsafe.Slice((*T)(unsafe.Pointer(&b[-uintptr(unsafe.Pointer(&b[0]))&63])), n)
}
