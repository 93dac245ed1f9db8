package apiserver

import (
	"fmt"
	"slices"
	"testing"
)

func TestAnEvictionPoolPushesOutTheOldestOfTheHeaviest(t *testing.T) {
	c := newEvictionPool(10)
	var evicted []string
	join := func(owner string, number, weight int) *place {
		p := &place{evict: func() { evicted = append(evicted, fmt.Sprint(owner, number)) }}
		c.join(p, owner, weight)
		return p
	}
	modest := join("modest", 0, 2)
	for i := range 6 {
		join("greedy", i, 2)
	}
	late := join("late", 0, 1)
	c.join(late, "late", 3) // It turns out to be larger.
	if want := []string{"greedy0", "greedy1", "greedy2", "greedy3"}; !slices.Equal(evicted, want) {
		t.Errorf("%v were pushed out, want %v", evicted, want)
	}
	c.leave(modest)
	c.leave(late)
	c.leave(late)
	if c.weight != 4 || len(c.owners) != 1 {
		t.Errorf("%d owners are left, who weigh %d", len(c.owners), c.weight)
	}
}
