package ordering

import (
	"fmt"
	"testing"
)

func TestOrders(t *testing.T) {
	for _, n := range []int{1, 4, 7} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			c := newCluster(t, n).startAll()
			for _, n := range c.nodes {
				n.order(3, 100)
			}
			c.nodes[0].order(2, MaxEntry)
			c.converge()
			for _, n := range c.nodes {
				n.stop()
			}
			c.startAll().nodes[0].order(10, 100)
			c.converge()
		})
	}
}
