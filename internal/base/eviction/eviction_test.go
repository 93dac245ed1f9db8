package eviction

import (
	"fmt"
	"slices"
	"testing"
)

func TestAnEvictionPoolPushesOutTheOldestOfTheHeaviest(t *testing.T) {
	c := NewPool(10)
	var evicted []string
	join := func(owner string, number, weight int) *Place {
		p := &Place{Evict: func() { evicted = append(evicted, fmt.Sprint(owner, number)) }}
		c.Join(p, owner, weight)
		return p
	}
	modest := join("modest", 0, 2)
	for i := range 6 {
		join("greedy", i, 2)
	}
	late := join("late", 0, 1)
	c.Join(late, "late", 3) // It turns out to be larger.
	if want := []string{"greedy0", "greedy1", "greedy2", "greedy3"}; !slices.Equal(evicted, want) {
		t.Errorf("%v were pushed out, want %v", evicted, want)
	}
	c.Leave(modest)
	c.Leave(late)
	c.Leave(late)
	if c.weight != 4 || len(c.owners) != 1 {
		t.Errorf("%d owners are left, who weigh %d", len(c.owners), c.weight)
	}
}

// A crowd with one connection from each address must not push out a peer that has only just come.
func TestOfOwnersWithEquallyMuchTheEarliestLoses(t *testing.T) {
	c := NewPool(50)
	var evicted []int
	for i := range 55 {
		c.Join(&Place{Evict: func() { evicted = append(evicted, i) }}, fmt.Sprint(i), 1)
	}
	if want := []int{0, 1, 2, 3, 4}; !slices.Equal(evicted, want) {
		t.Errorf("%v were pushed out, want %v", evicted, want)
	}
}
