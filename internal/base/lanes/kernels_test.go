package lanes

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

// onEachPath runs a test on each path with kernels that this processor can run.
func onEachPath(t *testing.T, test func(*testing.T, *Verifier, *rand.Rand)) {
	for _, path := range []Path{AVX2, IFMA} {
		t.Run(path.String(), func(t *testing.T) {
			if path > Best() {
				t.Skip("this processor cannot run the path")
			}
			test(t, NewVerifier(path), rand.New(rand.NewPCG(1, 2)))
		})
	}
}

var (
	prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	twoD  = times(big.NewInt(-2*121665), new(big.Int).ModInverse(big.NewInt(121666), prime))
)

func modular(n *big.Int) *big.Int  { return n.Mod(n, prime) }
func plus(a, b *big.Int) *big.Int  { return modular(new(big.Int).Add(a, b)) }
func minus(a, b *big.Int) *big.Int { return modular(new(big.Int).Sub(a, b)) }
func times(a, b *big.Int) *big.Int { return modular(new(big.Int).Mul(a, b)) }

// The bounds that gen assumes of what a kernel reads, and proves of what it writes.
const tight, loose = 1<<51 + 1<<18, 267 << 52

func number(e *element, lane int) *big.Int {
	n := new(big.Int)
	for i := 4; i >= 0; i-- {
		n.Lsh(n, 51).Add(n, new(big.Int).SetUint64(e[i][lane]))
	}
	return modular(n)
}

// extreme returns elements with words at their bound and about p's, which no real signature is likely to reach.
func extreme(random *rand.Rand, bound uint64) (e element) {
	edges := []uint64{0, 1, 1 << 25, 1 << 50, 3 << 49, 1<<51 - 20, 1<<51 - 19, 1<<51 - 18, 1<<51 - 1, 1 << 51, random.Uint64N(bound), bound - 1, bound, bound}
	for lane := range 8 {
		usual := edges[random.IntN(len(edges))]
		for i := range e {
			e[i][lane] = usual
			if random.IntN(2+2*i) == 0 {
				e[i][lane] = edges[random.IntN(len(edges))]
			}
		}
	}
	return e
}

func extremePoints(random *rand.Rand) points {
	e := func() element { return extreme(random, loose) }
	return points{e(), e(), e(), e()}
}

func expect(t *testing.T, what string, e *element, lane int, bound uint64, want *big.Int) {
	t.Helper()
	if got := number(e, lane); got.Cmp(want) != 0 {
		t.Fatalf("%s is %x in lane %d, want %x", what, got, lane, want)
	}
	for _, words := range e {
		if word := words[lane]; word > bound {
			t.Fatalf("%s has the word %x, which is over its bound", what, word)
		}
	}
}

func TestFieldKernelsAtTheirBounds(t *testing.T) {
	onEachPath(t, func(t *testing.T, v *Verifier, random *rand.Rand) {
		bound, zeros := uint64(tight), 0
		for range 1000 {
			a, wide := [2]element{extreme(random, bound), extreme(random, bound)}, extreme(random, loose)
			var squares [2]element
			var product, carried element
			var trace vector
			v.mulAll(&product, &a[0], &a[1], 1)
			v.squareAll(&squares[0], &a[0], 2, 1)
			v.carry(&carried, &wide)
			v.trace(&trace, &wide)
			for lane := range 8 {
				x, y, w := number(&a[0], lane), number(&a[1], lane), number(&wide, lane)
				expect(t, "a product", &product, lane, bound, times(x, y))
				expect(t, "a square", &squares[0], lane, bound, times(x, x))
				expect(t, "a square", &squares[1], lane, bound, times(y, y))
				expect(t, "a carry", &carried, lane, bound, w)
				if (trace[lane] == 0) != (w.Sign() == 0) {
					t.Fatalf("%x leaves the trace %x", w, trace[lane])
				}
				if w.Sign() == 0 && wide[4][lane] != 0 {
					zeros++
				}
			}
		}
		if zeros == 0 {
			t.Error("no multiple of p was tried")
		}
	})
}

// The formulas are polynomials, so they can be checked off the curve, where the words can be anything.
func TestPointKernelsAtTheirBounds(t *testing.T) {
	onEachPath(t, func(t *testing.T, v *Verifier, random *rand.Rand) {
		for range 300 {
			p, q := extremePoints(random), extremePoints(random)
			r := addends{extreme(random, tight), extreme(random, tight), extreme(random, tight)}
			var chosen [2]picks
			var choices [2]choice
			var b buckets
			for lane := range 8 {
				chosen[0].addends[lane], chosen[0].signs[lane] = new(r.lane(lane)), random.Int64N(3)-1
				choices[0][1][lane] = uint64(chosen[0].signs[lane])
				for i := range b[lane] {
					b[lane][i] = []element{p.x, p.y, p.z, p.t}[i/5][i%5][lane]
				}
			}
			var sum, fromLanes, fromAddends points
			twice, picked, negated := p, p, p
			v.addPoints(&sum, &p, &q)
			v.double(&twice, 1)
			v.addPicks(&picked, &chosen[0], 1)
			v.negate(&negated)
			other, third := b, r.lane(3)
			v.fillFromLanes(&b, &[]term{{point: &r[0][0][3]}, {}}[0], &choices[0], 1)
			v.fillFromAddends(&other, &[]term{{point: &third[0]}, {}}[0], &choices[0], 1)
			v.readBuckets(&fromLanes, &b)
			v.readBuckets(&fromAddends, &other)

			for lane := range 8 {
				n := func(e element) *big.Int { return number(&e, lane) }
				finish := func(what string, got *points, e, f, g, h *big.Int) {
					expect(t, what+"'s x", &got.x, lane, loose, times(e, f))
					expect(t, what+"'s y", &got.y, lane, loose, times(g, h))
					expect(t, what+"'s z", &got.z, lane, loose, times(f, g))
					expect(t, what+"'s t", &got.t, lane, loose, times(e, h))
				}
				x, y, zz := n(p.x), n(p.y), plus(n(p.z), n(p.z))
				added := func(what string, got *points, difference, sum, t2d, z *big.Int) {
					a, b, c, d := times(minus(y, x), difference), times(plus(y, x), sum), times(n(p.t), t2d), times(zz, z)
					finish(what, got, minus(b, a), minus(d, c), plus(d, c), plus(b, a))
				}
				signed := func(what string, got *points, from int) {
					difference, sum, t2d := number(&r[0], from), number(&r[1], from), number(&r[2], from)
					if chosen[0].signs[lane] < 0 {
						difference, sum, t2d = sum, difference, minus(prime, t2d)
					}
					added(what, got, difference, sum, t2d, big.NewInt(1))
				}
				added("a sum", &sum, minus(n(q.y), n(q.x)), plus(n(q.y), n(q.x)), times(n(q.t), twoD), n(q.z))
				signed("a pick", &picked, lane)
				signed("a bucket", &fromLanes, 3)
				signed("a key's bucket", &fromAddends, 3)
				g, h := minus(times(x, x), times(y, y)), plus(times(x, x), times(y, y))
				finish("a double", &twice, times(big.NewInt(-2), times(x, y)), plus(g, times(zz, n(p.z))), g, h)
				expect(t, "a negative's x", &negated.x, lane, loose, minus(prime, x))
				expect(t, "a negative's t", &negated.t, lane, loose, minus(prime, n(p.t)))
			}
		}
	})
}
