package lanes

// stride is how many elements go through an exponentiation together. They fit the first-level cache.
const stride = 8

// A workspace does arithmetic on the curve. It has no pointers.
type workspace struct {
	base, power, a, b, c [stride]element
	total, other         points
	messages             [8 * stride]message
	offCurve             [stride]vector
	Path
}

var (
	one      = element{{1, 1, 1, 1, 1, 1, 1, 1}}
	identity = points{y: one, z: one}
	noAddend = addend{0: 1, 5: 1}
	noPicks  = pickForAll(&noAddend)
)

func pickForAll(a *addend) picks { return picks{addends: [8]*addend{a, a, a, a, a, a, a, a}} }

// raise sets the first n of power to base^((p-5)/8). That exponent is 4(2^250-1) + 1.
func (w *workspace) raise(n int) {
	x := &w.base[0]
	a, b := &w.a[0], &w.b[0]
	// If from has i ones in its exponent, and by has j, then to gets i+j.
	join := func(to, from, by *element, j int) {
		w.squareAll(&w.c[0], from, n, j)
		w.mulAll(to, &w.c[0], by, n)
	}
	join(a, x, x, 1)
	join(a, a, a, 2)
	join(a, a, x, 1) // 5
	join(b, a, a, 5)
	join(b, b, b, 10)
	join(a, b, a, 5) // 25
	join(b, a, a, 25)
	join(b, b, b, 50)
	join(a, b, a, 25) // 125
	join(a, a, a, 125)
	join(&w.power[0], a, x, 2)
}

// decompress decodes the R of eight messages for each of r. It leaves 0 in offCurve for each that is a point.
func (w *workspace) decompress(r []addends) {
	w.beginRoots(&w.base[:len(r)][0], &w.messages[0], len(r))
	w.raise(len(r))
	w.endRoots(&r[0], &w.offCurve[0], &w.messages[0], &w.power[0], len(r))
}

// affine divides up to stride points by their z.
func (w *workspace) affine(r []addends, p []points) {
	for i := range p {
		w.carry(&w.base[i], &p[i].z)
	}
	w.raise(len(p))
	for i := range p {
		w.toAddends(&r[i], &p[i], &w.power[i])
	}
}

// spread sets every lane of total to a.
func (w *workspace) spread(a *addend) {
	w.total = identity
	q := [2]picks{pickForAll(a)}
	w.addPicks(&w.total, &q[0], 1)
}

// smallOrder says in which lanes [8]p is the identity, the only point of odd order with x = 0. It spoils other.
func (w *workspace) smallOrder(p *points) (small [8]bool) {
	var x, z vector
	w.other = *p
	w.double(&w.other, 3)
	w.trace(&x, &w.other.x)
	w.trace(&z, &w.other.z)
	for lane := range small {
		small[lane] = x[lane] == 0 && z[lane] != 0 // No point has z = 0, so memory that was never set cannot pass.
	}
	return small
}

func (a *addends) lane(lane int) (r addend) {
	for i := range a {
		for j := range a[i] {
			r[5*i+j] = a[i][j][lane]
		}
	}
	return r
}

func (p *points) setLane(to int, q *points, from int) {
	for i := range p.x {
		p.x[i][to] = q.x[i][from]
		p.y[i][to] = q.y[i][from]
		p.z[i][to] = q.z[i][from]
		p.t[i][to] = q.t[i][from]
	}
}
