// Package hugepages allocates large tables that are read at random. With small pages nearly every such read also misses the
// processor's cache of addresses, which is dear on a virtual machine. Many hosts give huge pages only to those who ask.
package hugepages

import "unsafe"

const pageSize = 2 << 20

// Make returns so many zero items. It asks for huge pages for them if they would fill some, and does without if there are none.
func Make[T any](count int) []T {
	items := make([]T, count)
	if size := uintptr(count) * unsafe.Sizeof(*new(T)); size >= 2*pageSize {
		memory := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), size)
		skipped := -uintptr(unsafe.Pointer(&memory[0])) % pageSize
		advise(memory[skipped:][:(size-skipped)/pageSize*pageSize])
	}
	return items
}
