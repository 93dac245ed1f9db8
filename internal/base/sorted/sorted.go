// Package sorted searches and merges sorted lists.
package sorted

import (
	"cmp"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
)

// Gallop returns the first index from low up to high at which reached is true, or else high. It is quick if that is near low.
func Gallop(low, high int, reached func(int) bool) int {
	step := 1
	for low+step <= high && !reached(low+step-1) {
		low += step
		step *= 2
	}
	for step /= 2; step > 0; step /= 2 {
		if low+step <= high && !reached(low+step-1) {
			low += step
		}
	}
	return low
}

// Overlay merges two sorted lists. Of two items that compare as equal it keeps the newer.
func Overlay[T any](older, newer []T, compare func(a, b T) int) []T {
	if len(newer) == 0 {
		return older
	}
	merged := make([]T, 0, len(older)+len(newer))
	for _, item := range newer {
		at := Gallop(0, len(older), func(i int) bool { return compare(older[i], item) >= 0 })
		merged = append(append(merged, older[:at]...), item)
		older = older[at:]
		if len(older) > 0 && compare(older[0], item) == 0 {
			older = older[1:]
		}
	}
	return append(merged, older...)
}

// OverlayAll merges one or more sorted lists, in pairs that run side by side. Of items that compare as equal it keeps any one. It uses up the list of lists.
func OverlayAll[T any](lists [][]T, compare func(a, b T) int) []T {
	for len(lists) > 1 {
		half := len(lists) / 2
		parallel.GuardedEach(half, func(i int) { lists[i] = Overlay(lists[i], lists[len(lists)-1-i], compare) })
		lists = lists[:len(lists)-half]
	}
	return lists[0]
}

// LastOfEach sorts a list, and keeps only the last of the items that compare as equal.
func LastOfEach[T any](list []T, compare func(a, b T) int) []T {
	slices.Reverse(list)
	slices.SortStableFunc(list, compare)
	return slices.CompactFunc(list, func(a, b T) bool { return compare(a, b) == 0 })
}

// Union merges two sorted lists. The result may be one of them.
func Union[T cmp.Ordered](a, b []T) []T {
	if len(a) == 0 {
		return b
	}
	if len(b) == 0 {
		return a
	}
	both := make([]T, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		least := min(a[0], b[0])
		both = append(both, least)
		if a[0] == least {
			a = a[1:]
		}
		if b[0] == least {
			b = b[1:]
		}
	}
	return append(append(both, a...), b...)
}

// Without returns the items of a sorted list that another lacks. The result may be the first list.
func Without[T cmp.Ordered](list, others []T) (rest []T) {
	if len(others) == 0 {
		return list
	}
	for _, item := range list {
		for len(others) > 0 && others[0] < item {
			others = others[1:]
		}
		if len(others) == 0 || others[0] != item {
			rest = append(rest, item)
		}
	}
	return rest
}
